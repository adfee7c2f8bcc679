package tv.tiercast.checker.priority;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.ReplayedViewer;

/** The viewers who are passed over, and for how long each has been so without a break. */
final class Waiting {
    /** A budget that has been there ever since the viewer had waited so long. */
    private record Room(ByLink budgets, long sinceUs) {}

    private static final class Wait {
        /** Rising. The first is the smallest that has had room for the viewer throughout, and the wait counts from it. */
        final ArrayDeque<Room> rooms = new ArrayDeque<>(1);

        int tierKbps;
        long waitedUs;

        void follow(ByLink budgets) {
            List<Room> earlier = List.copyOf(rooms);
            rooms.clear();
            earlier.forEach(room -> add(room.budgets.with(budgets, Math::min), room.sinceUs));
            add(budgets, waitedUs);
        }

        private void add(ByLink budgets, long sinceUs) {
            if (rooms.isEmpty() || !rooms.getLast().budgets.equals(budgets)) {
                rooms.add(new Room(budgets, sinceUs));
            }
        }
    }

    /** All that decides whether a viewer still has its room. */
    private record Need(
            int channel, int heldKbps, String device, int priority, int tierKbps, int link, ByLink budgets) {}

    private final Map<ReplayedViewer, Wait> waits = new LinkedHashMap<>();

    /** One viewer with each need, so that a record which takes nobody's room costs no look at everyone. */
    private final Map<Need, ReplayedViewer> samples = new HashMap<>();

    /** The budgets under which they were taken; null once they are stale. */
    private @Nullable ByLink sampled;

    /**
     * Notes the tier that a viewer could have now, or 0, and returns how long it has waited.
     *
     * @param elapsedUs the time that counts since the last call for it
     * @param unchangedUs for how long the ledger has been as it is
     */
    long note(ReplayedViewer viewer, int tierKbps, ByLink budgets, long elapsedUs, long unchangedUs) {
        if (tierKbps == 0) {
            forget(viewer);
            return 0;
        }
        Wait wait = waits.computeIfAbsent(viewer, first -> new Wait());
        sampled = null;
        wait.follow(budgets);
        wait.waitedUs += wait.tierKbps == 0 ? Math.min(elapsedUs, unchangedUs) : elapsedUs;
        wait.tierKbps = tierKbps;
        return wait.waitedUs - wait.rooms.getFirst().sinceUs;
    }

    /** Ends the wait of those for whom the room has gone, however briefly. Room that only a rise has brought counts from that rise. */
    void keepThoseWithRoom(PassedOver state) {
        if (state.budgets().equals(sampled) && samplesHaveRoom(state)) {
            return;
        }
        Map<Need, Boolean> hasRoom = new HashMap<>();
        samples.clear();
        sampled = state.budgets();
        waits.forEach((viewer, wait) -> {
            wait.follow(state.budgets());
            while (!wait.rooms.isEmpty()) {
                Place place = viewer.committed();
                Need need = new Need(
                        place.channel(),
                        place.kbps(),
                        viewer.device(),
                        viewer.priority(),
                        wait.tierKbps,
                        viewer.way().get(0),
                        wait.rooms.getFirst().budgets);
                if (hasRoom.computeIfAbsent(need, first -> fits(need, viewer, state))) {
                    samples.putIfAbsent(need, viewer);
                    break;
                }
                wait.rooms.removeFirst();
            }
        });
        waits.values().removeIf(wait -> wait.rooms.isEmpty());
    }

    private boolean samplesHaveRoom(PassedOver state) {
        return samples.entrySet().stream().allMatch(sample -> fits(sample.getKey(), sample.getValue(), state));
    }

    private static boolean fits(Need need, ReplayedViewer viewer, PassedOver state) {
        return state.under(need.budgets).fits(viewer, need.tierKbps, state.squeezeFor(viewer));
    }

    /** The viewer has another place in the ledger, and waits on. */
    void onMoved(ReplayedViewer viewer) {
        if (waits.containsKey(viewer)) {
            sampled = null;
        }
    }

    void forget(ReplayedViewer viewer) {
        if (waits.remove(viewer) != null) {
            sampled = null;
        }
    }

    void forgetBehind(int link) {
        waits.keySet().removeIf(viewer -> viewer.isBehind(link));
        sampled = null;
    }

    void clear() {
        waits.clear();
        sampled = null;
    }
}
