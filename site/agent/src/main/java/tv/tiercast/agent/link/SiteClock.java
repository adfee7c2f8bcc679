package tv.tiercast.agent.link;

import java.util.function.LongSupplier;
import tv.tiercast.runtime.Jitter;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SleepWatch;

/** A lane's site time, which also knows whether the lane has just come out of a pause. */
public final class SiteClock {
    /** Site time starts here, so that a viewer can subtract an age from it without going below zero. */
    private static final long ORIGIN_MS = 1_000_000;

    private static final long STALL_MS = 250;
    private static final long CATCH_UP_MS = 150;
    /** A loop reads its sockets between two ticks, but one long task can fill all of that time. */
    private static final int CATCH_UP_TICKS = 2;

    private final Loop loop;
    private final LongSupplier ownWallMs;
    private final SleepWatch sleepWatch;
    private final long offsetUs;
    private final ToldTime told = new ToldTime();
    private long tickedMs = ORIGIN_MS;
    private long wokeMs;
    private int ticksToCatchUp;
    private long sleptUntilMs;

    public SiteClock(Platform platform, Loop loop) {
        this.sleepWatch = new SleepWatch(platform, loop);
        this.ownWallMs = platform::wallMs;
        this.loop = loop;
        this.offsetUs = ORIGIN_MS * 1_000 - Math.floorDiv(loop.nowNanos(), 1_000);
    }

    public long nowUs() {
        return Math.floorDiv(loop.nowNanos(), 1_000) + offsetUs;
    }

    public long nowMs() {
        return nowUs() / 1_000;
    }

    /** Takes up to this share off a wait. */
    long jitter(long ms, double share) {
        return Jitter.shorten(ms, share, loop.nowNanos());
    }

    /** Unix time by the controllers' clocks, or by this machine's until one of them has been heard. */
    public long wallMs() {
        return told.wallMs(ownWallMs.getAsLong(), nowMs());
    }

    void onWallTime(int controller, long wallMs) {
        told.heard(controller, wallMs, ownWallMs.getAsLong(), nowMs());
    }

    /** Call far more often than a stall lasts. */
    public long tick() {
        long nowMs = nowMs();
        sleptUntilMs();
        ticksToCatchUp = Math.max(0, ticksToCatchUp - 1);
        if (nowMs - tickedMs > STALL_MS) {
            wokeMs = nowMs;
            ticksToCatchUp = CATCH_UP_TICKS;
        }
        tickedMs = nowMs;
        return nowMs;
    }

    /** When the machine last woke from a sleep; 0 if it never has. */
    public long sleptUntilMs() {
        sleptUntilMs = sleepWatch.hasJustWoken() ? nowMs() : sleptUntilMs;
        return sleptUntilMs;
    }

    /** Another machine's clock has shown a sleep, which may have stopped both of this one's. */
    void noteSleep() {
        sleptUntilMs = nowMs();
    }

    /** If so, more time has passed since then than site time shows. */
    public boolean hasSleptSince(long siteMs) {
        return sleptUntilMs() >= siteMs;
    }

    /** When the lane last came out of a pause, or now if it has not yet noticed one that has ended. */
    public long runningSinceMs(long nowMs) {
        return nowMs - tickedMs > STALL_MS ? nowMs : wokeMs;
    }

    /** After a pause, the others' silence says nothing until we have read what waits in our sockets. */
    public boolean catchingUp(long nowMs) {
        return nowMs - tickedMs > STALL_MS || nowMs - wokeMs < CATCH_UP_MS || ticksToCatchUp > 0;
    }
}
