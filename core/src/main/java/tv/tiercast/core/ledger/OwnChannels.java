package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** The channels that viewers return to after an emergency broadcast. Copies share them until one of them writes. */
final class OwnChannels {
    private Long2IntMap byViewer = Long2IntMaps.EMPTY_MAP;
    private boolean shared = true;

    OwnChannels() {}

    OwnChannels(OwnChannels original) {
        byViewer = original.byViewer;
        original.shared = true;
    }

    int of(long viewer) {
        return byViewer.get(viewer);
    }

    boolean isEmpty() {
        return byViewer.isEmpty();
    }

    /** 0 forgets the viewer. */
    void set(long viewer, int channel) {
        if (channel == of(viewer)) {
            return;
        }
        byViewer = shared ? new Long2IntOpenHashMap(byViewer) : byViewer;
        if (channel == 0) {
            byViewer.remove(viewer);
        } else {
            byViewer.put(viewer, channel);
        }
        shared = byViewer.isEmpty();
        byViewer = shared ? Long2IntMaps.EMPTY_MAP : byViewer;
    }

    void addTo(SiteSnapshot.Builder snapshot) {
        for (int row = 0; !byViewer.isEmpty() && row < snapshot.getViewerCount(); row++) {
            snapshot.addOwnChannel(of(snapshot.getViewer(row)));
        }
    }
}
