package tv.tiercast.lab.summary;

import java.util.HashMap;
import java.util.Map;

/** A reversal is a move opposite to one that the viewer made on the same channel in the 10 s before. */
public final class Reversals {
    private static final long WITHIN_US = 10_000_000;

    private record Move(long viewer, int channel, boolean up) {}

    private final Map<Move, Long> lastUs = new HashMap<>();

    /** Takes a move, and says whether it is one. */
    public boolean onMove(long viewer, int channel, boolean up, long nowUs) {
        lastUs.put(new Move(viewer, channel, up), nowUs);
        Long oppositeUs = lastUs.get(new Move(viewer, channel, !up));
        return oppositeUs != null && nowUs - oppositeUs <= WITHIN_US;
    }
}
