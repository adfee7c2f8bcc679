package tv.tiercast.relay.play;

import tv.tiercast.runtime.Loop;

/**
 * A relay that has stood still may have been replaced, and its devices' wishes are then out of date. So it asks the agent for
 * nothing until the forwarder has answered a later beat. Nor has it asked or heard any device meanwhile, so it times their
 * silence by {@link #awakeMs}.
 */
public final class StallGuard {
    /** Less than the silence after which the forwarder replaces a relay. */
    static final long STALL_MS = 400;
    /** A forwarder that has not answered by then is gone, and the relay goes on as it was. */
    private static final long PATIENCE_MS = 3_000;

    private final Loop loop;
    private long beats;
    private long beatMs;
    private long awakeAtBeatMs;
    private long firstBeatAwake;
    private long doubtUntilMs = Long.MIN_VALUE;

    public StallGuard(Loop loop) {
        this.loop = loop;
        beatMs = loop.nowMs();
    }

    /** Returns the beat's number. */
    public long onBeat() {
        beats++;
        if (hasStalled()) {
            firstBeatAwake = beats;
            doubtUntilMs = loop.nowMs() + PATIENCE_MS;
        }
        awakeAtBeatMs = awakeMs();
        beatMs = loop.nowMs();
        return beats;
    }

    public void onAnswer(long beat) {
        doubtUntilMs = beat >= firstBeatAwake ? Long.MIN_VALUE : doubtUntilMs;
    }

    /** A clock that stands still while the relay does. */
    public long awakeMs() {
        return awakeAtBeatMs + Math.min(STALL_MS, loop.nowMs() - beatMs);
    }

    public boolean mayAsk() {
        return !hasStalled() && loop.nowMs() >= doubtUntilMs;
    }

    private boolean hasStalled() {
        return loop.nowMs() - beatMs > STALL_MS;
    }
}
