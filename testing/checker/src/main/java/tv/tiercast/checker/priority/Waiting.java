package tv.tiercast.checker.priority;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.checker.replay.ReplayedViewer;

/** The viewers who are passed over, and for how long each has been so without a break. */
final class Waiting {
    /** A budget that has been there ever since the viewer had waited so long. */
    private record Room(long budgetKbps, long sinceUs) {}

    private static final class Wait {
        /** Rising. The first is the smallest that has had room for the viewer throughout, and the wait counts from it. */
        final ArrayDeque<Room> rooms = new ArrayDeque<>(1);

        int tierKbps;
        long waitedUs;

        void follow(long budgetKbps) {
            long sinceUs = waitedUs;
            while (!rooms.isEmpty() && rooms.getLast().budgetKbps >= budgetKbps) {
                sinceUs = rooms.removeLast().sinceUs;
            }
            rooms.add(new Room(budgetKbps, sinceUs));
        }
    }

    private final Map<ReplayedViewer, Wait> waits = new LinkedHashMap<>();

    /**
     * Notes the tier that a viewer could have now, or 0, and returns how long it has waited.
     *
     * @param elapsedUs the time that counts since the last call for it
     * @param unchangedUs for how long the ledger has been as it is
     */
    long note(ReplayedViewer viewer, int tierKbps, long budgetKbps, long elapsedUs, long unchangedUs) {
        if (tierKbps == 0) {
            forget(viewer);
            return 0;
        }
        Wait wait = waits.computeIfAbsent(viewer, first -> new Wait());
        wait.follow(budgetKbps);
        wait.waitedUs += wait.tierKbps == 0 ? Math.min(elapsedUs, unchangedUs) : elapsedUs;
        wait.tierKbps = tierKbps;
        return wait.waitedUs - wait.rooms.getFirst().sinceUs;
    }

    /** Ends the wait of those for whom the room has gone, however briefly. Room that only a rise has brought counts from that rise. */
    void keepThoseWithRoom(PassedOver state) {
        waits.forEach((viewer, wait) -> {
            wait.follow(state.budgetKbps());
            while (!wait.rooms.isEmpty()
                    && !state.lessKbps(state.budgetKbps() - wait.rooms.getFirst().budgetKbps)
                            .fits(viewer, wait.tierKbps, state.squeezeFor(viewer))) {
                wait.rooms.removeFirst();
            }
        });
        waits.values().removeIf(wait -> wait.rooms.isEmpty());
    }

    void forget(ReplayedViewer viewer) {
        if (!waits.isEmpty()) {
            waits.remove(viewer);
        }
    }

    void clear() {
        waits.clear();
    }
}
