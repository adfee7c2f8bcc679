package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.List;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Departure;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The request keys of a site's recent leaves, so that any agent can tell whether a retried one was carried out. */
public final class Departures {
    /** As long as an agent remembers a viewer that has left. */
    static final long LIFE_MS = 260_000;

    /** As many requests as an agent has under way. */
    static final int MAX_SIZE = 4_096;

    private final Long2ObjectLinkedOpenHashMap<Departure> byViewer;

    Departures(List<Departure> saved) {
        byViewer = new Long2ObjectLinkedOpenHashMap<>(saved.size());
        saved.forEach(this::add);
    }

    Departures(Departures original) {
        byViewer = original.byViewer.clone();
    }

    /** The key of the viewer's last leave; 0 if none is remembered. */
    public long keyOf(long viewer) {
        return byViewer.getOrDefault(viewer, Departure.getDefaultInstance()).getRequestKey();
    }

    /** Whether a leave may have been forgotten before its time. */
    public boolean isFull() {
        return byViewer.size() == MAX_SIZE;
    }

    Collection<Departure> all() {
        return byViewer.values();
    }

    void apply(SiteRecord record) {
        long wallMs = record.getWallMs();
        while (!byViewer.isEmpty() && byViewer.get(byViewer.firstLongKey()).getWallMs() + LIFE_MS < wallMs) {
            byViewer.removeFirst();
        }
        for (int i = 0; i < record.getIdleLeavesCount(); i++) {
            add(record.getIdleLeaves(i).toBuilder().setWallMs(wallMs).build());
        }
    }

    /** Takes a change that ends a session. */
    void onGone(Change change, long wallMs) {
        if (change.getReason() == Reason.LEFT) {
            add(Departure.newBuilder()
                    .setViewer(change.getViewer())
                    .setRequestKey(change.getRequestKey())
                    .setWallMs(wallMs)
                    .build());
        }
    }

    private void add(Departure departure) {
        byViewer.putAndMoveToLast(departure.getViewer(), departure);
        if (byViewer.size() > MAX_SIZE) {
            byViewer.removeFirst();
        }
    }
}
