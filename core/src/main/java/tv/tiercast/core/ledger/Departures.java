package tv.tiercast.core.ledger;

import java.util.Collection;
import java.util.List;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Departure;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The request keys of a site's recent leaves, so that any agent can tell whether a retried one was carried out. */
public final class Departures {
    /** As many requests as an agent has under way. */
    static final int MAX_SIZE = 4_096;

    private final RecentByViewer<Departure> byViewer;

    Departures(List<Departure> saved) {
        byViewer = new RecentByViewer<>(MAX_SIZE, Departure::getWallMs);
        saved.forEach(this::add);
    }

    Departures(Departures original) {
        byViewer = new RecentByViewer<>(original.byViewer);
    }

    /** The key of the viewer's last leave; 0 if none is remembered. */
    public long keyOf(long viewer) {
        Departure last = byViewer.get(viewer);
        return last == null ? 0 : last.getRequestKey();
    }

    /** Whether a leave may have been forgotten before its time. */
    public boolean isFull() {
        return byViewer.isFull();
    }

    Collection<Departure> all() {
        return byViewer.all();
    }

    void apply(SiteRecord record) {
        long wallMs = record.getWallMs();
        byViewer.dropLapsed(wallMs);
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
        byViewer.put(departure.getViewer(), departure);
    }
}
