package tv.tiercast.replication.mesh;

/**
 * Which ticks send a pulse. A controller that runs only in short spells, as under a quota of CPU, would spend a quarter of
 * each on pulses. Its peers must sit out the stalls anyway, so one for each spell tells them as much.
 */
final class PulsePace {
    private static final long STALL_MS = (long) FailureDetector.SILENT_TICKS * FailureDetector.TICK_MS;

    private long tickedMs;
    private long spellBeganMs = Long.MIN_VALUE / 2;
    private long quietUntilMs = Long.MIN_VALUE;

    PulsePace(long nowMs) {
        tickedMs = nowMs;
    }

    boolean isDueAtTick(long nowMs) {
        boolean due = nowMs >= quietUntilMs;
        if (nowMs - tickedMs > STALL_MS) {
            quietUntilMs = tickedMs - spellBeganMs < STALL_MS ? nowMs + STALL_MS / 2 : nowMs;
            spellBeganMs = nowMs;
        }
        tickedMs = nowMs;
        return due;
    }
}
