package tv.tiercast.checker.priority;

import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.checker.replay.Viewer;

/** The viewers who are passed over, and for how long each has been so without a break. */
final class Waiting {
    private static final class Wait {
        int tierKbps;
        long waitedUs;
    }

    private final Map<Viewer, Wait> waits = new LinkedHashMap<>();

    /**
     * Notes the tier that a viewer could have now, or 0, and returns how long it has waited.
     *
     * @param elapsedUs the time that counts since the last call for it
     * @param unchangedUs for how long the ledger has been as it is
     */
    long note(Viewer viewer, int tierKbps, long elapsedUs, long unchangedUs) {
        if (tierKbps == 0) {
            forget(viewer);
            return 0;
        }
        Wait wait = waits.computeIfAbsent(viewer, first -> new Wait());
        wait.waitedUs += wait.tierKbps == 0 ? Math.min(elapsedUs, unchangedUs) : elapsedUs;
        wait.tierKbps = tierKbps;
        return wait.waitedUs;
    }

    /** Ends the wait of those for whom the room has gone, however briefly. */
    void keepThoseWithRoom(PassedOver state) {
        waits.entrySet()
                .removeIf(
                        wait -> !state.fits(wait.getKey(), wait.getValue().tierKbps, state.squeezeFor(wait.getKey())));
    }

    void forget(Viewer viewer) {
        if (!waits.isEmpty()) {
            waits.remove(viewer);
        }
    }

    void clear() {
        waits.clear();
    }
}
