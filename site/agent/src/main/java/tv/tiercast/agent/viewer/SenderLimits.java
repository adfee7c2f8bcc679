package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A rate limit for each of any number of senders, in fixed memory. A sender that is pushed out of its slot starts
 * afresh, so one is never held back for another's sake.
 */
final class SenderLimits {
    private static final int SLOTS = 1 << 13;

    // Each slot is a sender, and until when it has spent its allowance.
    private final long[] slots = new long[2 * SLOTS];

    /** Whether the sender is at most {@code burstUs} ahead of its rate. If so, it is charged {@code costUs}. */
    boolean draw(long sender, long costUs, long burstUs, long nowMs) {
        int at = 2 * ((int) HashCommon.mix(sender) & (SLOTS - 1));
        long nowUs = nowMs * 1_000;
        long spentUntilUs = slots[at] == sender ? Math.max(slots[at + 1], nowUs) : nowUs;
        if (spentUntilUs > nowUs + burstUs) {
            return false;
        }
        slots[at] = sender;
        slots[at + 1] = spentUntilUs + costUs;
        return true;
    }
}
