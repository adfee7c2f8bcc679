package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;
import static tv.tiercast.client.receive.OutputClock.LEAST_DELAY_MS;
import static tv.tiercast.client.receive.OutputClock.MOST_DELAY_MS;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.relay.PlayPosition;

/**
 * Makes one viewer's continuous stream of cached tiers and the slate, at the pace at which a line must carry it. It
 * splices as a {@link GroupReceiver} does. One thread uses it, with times from the machine's monotonic clock.
 */
public final class PacedPlayer {
    /** Where the stream has its program's map. */
    public static final int MAP_PID = OutputPids.MAP_PID;

    private final PacedOutlet outlet = new PacedOutlet();
    private final Playout playout = new Playout(outlet);
    private final Splicer splicer = new Splicer(playout);
    private final int channel;
    private boolean resumes;

    public PacedPlayer(int channel) {
        this.channel = channel;
    }

    /** Goes on with another player's stream, under its clock and on its PIDs, from a cached key frame. */
    public PacedPlayer(int channel, PlayPosition position, long nowMs) {
        this(channel);
        outlet.clock.set(position.getClockAheadTicks() + nowMs * TICKS_PER_MS, nowMs);
        playout.resume(position, channel);
        resumes = true;
    }

    /** Leaves the pictures out of a program that has sound. Call it before anything is taken. */
    public void preferSoundAlone() {
        playout.preferSoundAlone();
    }

    /** Null until something has been played. */
    public @Nullable PlayPosition position() {
        return outlet.clock.isRunning()
                ? playout.position().setClockAheadTicks(outlet.clock.ticksAt(0)).build()
                : null;
    }

    /**
     * Goes over to this tier at its next key frame. With no picture to go on from, it starts at once from a cached one,
     * and stays that far behind.
     *
     * @param assignedMs since when the viewer has been meant to have it
     */
    public void play(TierCache tier, long assignedMs, long nowMs) {
        outlet.setTime(nowMs);
        MediaFrame newest = tier.newestLead();
        if (splicer.playing() == null
                && newest != null
                && newest.scrambled
                && outlet.clock.reaches(newest.beganTicks(), newest.beganMs())) {
            rejoin(tier, outlet.clock.timeOf(newest.beganTicks(), nowMs) - newest.beganMs(), nowMs);
            return;
        }
        TierCache.Cursor next;
        if (splicer.playing() instanceof TierCache.Cursor playing) {
            next = playing.tier().equals(tier) ? playing : tier.readFrom(this::isNextKey);
        } else {
            next = tier.readFrom(frame -> isKeyAged(frame, LEAST_DELAY_MS, nowMs));
            next = next != null ? next : tier.readFrom(frame -> isKeyAged(frame, 0, nowMs));
            // A key frame may have begun already.
            next = next != null ? next : tier.readAll(piece -> nowMs - piece.beganMs() <= MOST_DELAY_MS);
        }
        splicer.switchTo(
                next != null ? next : tier.readAll(piece -> piece.beganMs() >= assignedMs || isNextKey(piece)),
                channel);
    }

    /** A scrambled tier cannot be shifted. So that the clock need not jump, it goes on at the delay that it had. */
    private void rejoin(TierCache tier, long delayMs, long nowMs) {
        long fromMs = nowMs + outlet.backlogMs() - delayMs;
        TierCache.Cursor due = tier.readAll(piece -> piece.beganMs() >= fromMs);
        if (resumes) {
            splicer.goOnWith(due, channel);
        } else {
            splicer.switchTo(due, channel);
        }
    }

    /** Plays on what it plays, but goes over to no other tier. */
    public void awaitNothing() {
        splicer.switchTo(null, channel);
    }

    /**
     * Ends the present tier. The slate follows what is left of it, until the tier last given to {@link #play} has a key frame.
     *
     * @param likely the program that the channel is likely to have, in case nothing has been played yet
     */
    public void showSlate(Slate slate, @Nullable TsProgram likely, long nowMs) {
        outlet.setTime(nowMs);
        resumes = false;
        splicer.showSlate(slate, likely, nowMs + outlet.backlogMs() - LEAST_DELAY_MS);
    }

    /** Whether it plays a tier, and so can wait for the next one's key frame. */
    public boolean hasTier() {
        return splicer.playing() != null;
    }

    public boolean showsSlate() {
        return splicer.showsSlate();
    }

    /** When the newest picture that it has played arrived. */
    public long pictureMs() {
        return playout.pictureMs();
    }

    /** The same for its sound. */
    public long soundMs() {
        return playout.soundMs();
    }

    /** Call it every 20 ms or sooner, or else every 25 to 30. Writes the packets that are due, as far as there is room, and returns their bytes. */
    public int take(byte[] into, long nowMs) {
        outlet.setTime(nowMs);
        splicer.advance(nowMs);
        return outlet.take(into);
    }

    /** One from before the assignment will do, unless the present tier has passed it. */
    private boolean isNextKey(StreamPiece piece) {
        return piece instanceof MediaFrame frame && frame.leads() && frame.key && playout.isNext(frame);
    }

    private static boolean isKeyAged(MediaFrame frame, long leastMs, long nowMs) {
        return frame.key && nowMs - frame.beganMs() >= leastMs && nowMs - frame.beganMs() <= MOST_DELAY_MS;
    }
}
