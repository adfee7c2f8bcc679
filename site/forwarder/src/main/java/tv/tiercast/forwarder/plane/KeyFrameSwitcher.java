package tv.tiercast.forwarder.plane;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Holdings.Seat;
import tv.tiercast.forwarder.plane.Tuners.Stage;
import tv.tiercast.forwarder.plane.Tuners.Tuner;

/** Chooses the moment of each move, since a picture can pass from one tier to another only at a key frame. */
final class KeyFrameSwitcher {
    static final long HANDOFF_US = 1_700_000;

    /** The switch's own deadline. It comes after the lane's next tick, and within the 2 s. */
    private static final long SWITCH_ENDS_HANDOFF_US = 1_900_000;

    /** A receiver gives the old group up soon after this. */
    private static final long LONGEST_WAIT_US = 4_400_000;

    /** Time for the viewer to hear of its move, with one repeat, and to open a socket. */
    private static final long TELLING_US = 100_000;

    /** The old group runs on for this long after the key frame, so that its own last frames arrive. */
    private static final long TAIL_US = 100_000;

    /** A swap comes this long before the key frame, which is time for a join upstream. It is half a frame. */
    private static final long LEAD_US = 20_000;

    /** A relayed viewer's line carries one stream whatever the site draws, so its groups overlap by this much more each way. */
    private static final long RELAYED_MARGIN_US = 250_000;

    /** Both margins, and the most that tiers can be out of step. */
    private static final long BORROWS_US = 1_000_000;

    private static final Comparator<Tuner> SOONEST_FIRST = Comparator.comparingLong(tuner -> tuner.dueUs);

    private final Tuners tuners;
    private final UpstreamMemberships upstream;
    private final DeadTiers dead;
    private final KeyFrameClocks clocks = new KeyFrameClocks();
    final TierSkews skews = new TierSkews(clocks);
    private final LongSet finished = new LongOpenHashSet();
    private long handoffsBegun;
    private long learningUntilUs = Long.MIN_VALUE;

    KeyFrameSwitcher(Tuners tuners, UpstreamMemberships upstream, DeadTiers dead) {
        this.dead = dead;
        this.tuners = tuners;
        this.upstream = upstream;
    }

    void onListening(long nowUs) {
        learningUntilUs = nowUs + KeyFrameClocks.LONGEST_US;
    }

    void seat(long viewer, @Nullable Seat seat, boolean isCut, long nowUs) {
        finished.remove(viewer);
        Tuner tuner = tuners.of(viewer);
        if (seat == null || seat.feed().kbps() == 0) {
            if (tuner != null) {
                tuners.remove(tuner);
            }
        } else if (tuner == null) {
            skews.onSeated(seat.feed());
            tuners.add(viewer, seat.feed(), seat.rank());
        } else if (!seat.feed().equals(tuner.feed) || (tuner.isInHandoff() && !seat.handoff())) {
            skews.onSeated(seat.feed());
            tuner.rank = seat.rank();
            move(tuner, seat, isCut, nowUs);
        }
    }

    long handoffsBegun() {
        return handoffsBegun;
    }

    /**
     * Lets the handoffs up to this one reach their ports. Were a port changed sooner, a crash in between would have the switch
     * end the only group that the viewer knows of.
     */
    void onConfirmed(long handoff, long nowUs) {
        for (Tuner tuner : tuners.moving()) {
            if (tuner.stage == Stage.CONFIRMING && tuner.handoff <= handoff) {
                tuner.dueUs = nowUs;
            }
        }
    }

    /** Returns whether some viewer was waiting for it. */
    boolean onKeyFrame(Flow flow, long atUs) {
        clocks.onKeyFrame(flow, atUs);
        skews.onKeyFrame(flow, atUs);
        boolean awaited = false;
        for (Tuner tuner : tuners.moving()) {
            if (tuner.stage == Stage.BOTH
                    && atUs >= tuner.bothUntilUs - SWITCH_ENDS_HANDOFF_US
                    && tuner.feed.flow().equals(flow)) {
                tuner.hasKeyFrame = true;
                long tailUs = TAIL_US + (tuner.isRelayed() ? RELAYED_MARGIN_US : 0);
                // The viewer may have taken one that came while it was being told, or not, so it keeps both groups.
                tuner.dueUs = Math.min(tuner.dueUs, atUs >= tuner.toldUs ? atUs + tailUs : Long.MAX_VALUE);
                awaited = true;
            } else if (tuner.stage == Stage.WAITING
                    && tuner.untimed
                    && tuner.old.flow().equals(flow)) {
                tuner.untimed = false;
                tuner.dueUs = clocks.nextUs(flow, atUs) - skews.allowanceUs(tuner.old, tuner.feed) - LEAD_US;
                awaited = true;
            } else if (tuner.stage == Stage.WAITING
                    && clocks.isUneven(flow)
                    && (tuner.old.flow().equals(flow) || tuner.feed.flow().equals(flow))) {
                timeAnew(tuner, atUs);
                awaited = true;
            }
        }
        return awaited;
    }

    /** Makes the moves that are due, and those that the room does not let wait. */
    void advance(long roomKbps, long nowUs) {
        // All are judged before any moves, so that those who leave one group leave it together.
        List<Tuner> due = new ArrayList<>();
        for (Tuner tuner : tuners.moving()) {
            if (tuner.stage != Stage.OPENING && dueUs(tuner, roomKbps) <= nowUs) {
                due.add(tuner);
            }
        }
        long beforeKbps = upstream.wantedKbps();
        List<Tuner> swapped = new ArrayList<>();
        for (Tuner tuner : due) {
            if (tuner.stage == Stage.CONFIRMING) {
                tuner.dueUs = Long.MAX_VALUE;
                tuner.bothUntilUs = nowUs + SWITCH_ENDS_HANDOFF_US;
                tuners.set(tuner, Stage.BOTH);
                continue;
            } else if (tuner.stage == Stage.BOTH) {
                finished.add(tuner.viewer);
            } else if (tuner.isRelayed() && !needsRoom(tuner, roomKbps)) {
                borrowRoom(tuner, nowUs);
                continue;
            } else if (tuner.isRelayed() && nowUs < dueUs(tuner, roomKbps)) {
                continue; // another has just borrowed the room
            } else if (nowUs > dueUs(tuner, roomKbps) + LEAD_US / 2 && putOff(tuner)) {
                skipKeyFramesOutOfReach(tuner, roomKbps, nowUs);
                continue;
            } else {
                tuner.showsUs = tuner.dueUs + LEAD_US;
                tuner.swappedUs = clocks.isUneven(tuner.old.flow()) ? nowUs : Long.MIN_VALUE;
                swapped.add(tuner);
            }
            tuners.set(tuner, Stage.OPENING);
        }
        if (upstream.wantedKbps() > roomKbps) {
            tuners.moving().stream().filter(tuner -> tuner.borrows).forEach(tuner -> tuners.set(tuner, Stage.OPENING));
        }
        if (upstream.wantedKbps() > Math.max(roomKbps, beforeKbps)) {
            swapped.forEach(this::putOff);
        }
        if (upstream.wantedKbps() > roomKbps) {
            makeRoom(roomKbps);
        }
    }

    /** Swaps the ports of those whose new groups the site has joined. Returns when to advance again. */
    long finishOpenings(long roomKbps) {
        long nextUs = Long.MAX_VALUE;
        for (Tuner tuner : tuners.moving()) {
            if (tuner.stage != Stage.OPENING) {
                nextUs = Math.min(nextUs, dueUs(tuner, roomKbps));
            } else if (upstream.isJoined(tuner.feed.flow())) {
                tuners.set(tuner, Stage.SETTLED);
            }
        }
        return nextUs;
    }

    LongList takeFinishedHandoffs() {
        LongList viewers = new LongArrayList(finished);
        finished.clear();
        return viewers;
    }

    void tend(long nowUs) {
        clocks.forgetIdle(nowUs);
        skews.tend(nowUs);
    }

    /** In place of a swap, which loses the old tier's last few pictures. */
    private void borrowRoom(Tuner tuner, long nowUs) {
        tuners.set(tuner, Stage.BOTH);
        tuner.borrows = true;
        tuner.dueUs = nowUs + BORROWS_US;
        tuner.bothUntilUs = nowUs + SWITCH_ENDS_HANDOFF_US;
    }

    /** A key frame that came early has started the encoder's count again, so none will come when it was foretold. */
    private void timeAnew(Tuner tuner, long atUs) {
        long keyUs = keyFrameUs(
                tuner.old, tuner.feed, Math.max(tuner.toldUs, atUs), skews.allowanceUs(tuner.old, tuner.feed));
        if (keyUs != KeyFrameClocks.UNKNOWN) {
            tuner.dueUs = Math.min(keyUs - LEAD_US, tuner.latestUs);
            tuner.putOff |= tuner.dueUs + KeyFrameClocks.LONGEST_US > tuner.latestUs;
        }
    }

    /** Takes the key frame after its own, once: when the timer was late, or another channel has yet to free its room. */
    private boolean putOff(Tuner tuner) {
        long afterUs = tuner.dueUs + TELLING_US;
        long keyUs = keyFrameUs(tuner.old, tuner.feed, afterUs, skews.allowanceUs(tuner.old, tuner.feed));
        if (tuner.putOff || keyUs == KeyFrameClocks.UNKNOWN) {
            return false;
        }
        tuner.putOff = true;
        tuner.toldUs = afterUs;
        tuner.dueUs = keyUs - LEAD_US;
        tuner.showsUs = Long.MIN_VALUE;
        tuner.swappedUs = Long.MIN_VALUE;
        tuners.set(tuner, Stage.WAITING);
        return true;
    }

    /** The upstream switch may take several key frames' time to let the old group go. */
    private void skipKeyFramesOutOfReach(Tuner tuner, long roomKbps, long nowUs) {
        while (dueUs(tuner, roomKbps) < nowUs) {
            tuner.dueUs += clocks.intervalUs(tuner.old.flow());
        }
    }

    /**
     * Those who wait keep groups open that the table no longer pays for. The cheapest remedy is that their channels'
     * handoffs wait too. The next is to swap at once, first in the channels whose key frames are nearest.
     */
    private void makeRoom(long roomKbps) {
        List<Tuner> moving = new ArrayList<>(tuners.moving());
        moving.sort(SOONEST_FIRST);
        Map<Integer, List<Tuner>> waiting = new LinkedHashMap<>();
        for (Tuner tuner : moving) {
            if (tuner.stage == Stage.WAITING) {
                waiting.computeIfAbsent(tuner.feed.channel(), channel -> new ArrayList<>())
                        .add(tuner);
            }
        }
        for (Tuner tuner : moving) {
            List<Tuner> channel = waiting.get(tuner.feed.channel());
            if (channel != null && tuner.isInHandoff() && !tuner.hasKeyFrame) {
                tuner.dueUs = channel.get(0).dueUs;
                tuners.set(tuner, Stage.WAITING);
                finished.add(tuner.viewer);
                channel.add(tuner);
            }
        }
        for (List<Tuner> channel : waiting.values()) {
            long beforeKbps = upstream.wantedKbps();
            if (beforeKbps > roomKbps) {
                setAll(channel, Stage.OPENING);
                if (upstream.wantedKbps() >= beforeKbps) {
                    setAll(channel, Stage.WAITING);
                }
            }
        }
    }

    private void setAll(List<Tuner> channel, Stage stage) {
        for (Tuner tuner : channel) {
            tuners.set(tuner, stage);
        }
    }

    private void move(Tuner tuner, Seat seat, boolean isCut, long nowUs) {
        boolean endedBySwitch =
                tuner.stage == Stage.BOTH && nowUs >= tuner.bothUntilUs && upstream.isJoined(tuner.feed.flow());
        Feed from = endedBySwitch ? tuner.feed : tuner.shown();
        Feed to = seat.feed();
        if (from.flow().equals(to.flow())) {
            tuners.set(tuner, Stage.SETTLED, to, to);
            finish(tuner, seat);
            return;
        }
        // A viewer that waits already may lose its moment only once, so that no chain of moves holds it back.
        if (tuner.stage != Stage.WAITING && !to.equals(tuner.feed)) {
            tuner.toldUs = nowUs + TELLING_US;
            tuner.latestUs = nowUs + LONGEST_WAIT_US;
            tuner.putOff = false;
        } else if (tuner.stage == Stage.WAITING && !tuner.putOff && tuner.dueUs + LEAD_US < nowUs + TELLING_US) {
            tuner.toldUs = nowUs + TELLING_US;
            tuner.putOff = true;
        }
        if (from.channel() == to.channel()) {
            clocks.onMove(from.flow(), to.flow());
        }
        long readyUs = Math.max(tuner.toldUs, nowUs);
        long likelyUs = keyFrameUs(from, to, readyUs, skews.measuredUs(from, to));
        boolean hasOld = tuner.stage != Stage.OPENING
                && !dead.isDead(from)
                && nowUs >= tuner.showsUs
                && clocks.hasKeyFrameSince(from.flow(), tuner.swappedUs)
                && from.channel() == to.channel();
        // A scene cut may come at any time. It is not hoped for if the viewer might or might not catch a sure key
        // frame.
        boolean mayCome = likelyUs + TAIL_US < nowUs + HANDOFF_US
                || (clocks.isUneven(from.flow())
                        && likelyUs == keyFrameUs(from, to, nowUs, skews.measuredUs(from, to)));
        // A handoff pays for the group of its last place, which one that was still waiting has never had.
        if (hasOld && seat.handoff() && from.equals(tuner.feed) && mayCome) {
            tuner.dueUs = Long.MAX_VALUE;
            tuner.handoff = ++handoffsBegun;
            tuners.set(tuner, Stage.CONFIRMING, from, to);
            return;
        }
        long keyUs = keyFrameUs(from, to, readyUs, skews.allowanceUs(from, to));
        tuner.untimed = keyUs == KeyFrameClocks.UNKNOWN;
        tuner.dueUs = tuner.untimed ? learningUntilUs : keyUs - LEAD_US;
        boolean waits = hasOld && !isCut && seat.mayWait() && tuner.dueUs > nowUs - LEAD_US;
        tuner.showsUs = waits ? Long.MIN_VALUE : keyUs;
        tuners.set(tuner, waits ? Stage.WAITING : Stage.OPENING, from, to);
        finish(tuner, seat);
    }

    private void finish(Tuner tuner, Seat seat) {
        if (seat.handoff()) {
            finished.add(tuner.viewer);
        }
    }

    /** A group that the site does not carry yet is taken to come {@code earlyUs} before the one that the viewer has. */
    private long keyFrameUs(Feed from, Feed to, long notBeforeUs, long earlyUs) {
        long keyUs = upstream.isJoined(to.flow()) ? clocks.nextUs(to.flow(), notBeforeUs) : KeyFrameClocks.UNKNOWN;
        if (keyUs != KeyFrameClocks.UNKNOWN) {
            return keyUs;
        }
        long oldUs = clocks.nextUs(from.flow(), notBeforeUs + earlyUs);
        return oldUs == KeyFrameClocks.UNKNOWN ? oldUs : oldUs - earlyUs;
    }

    /** Earlier for a swap whose new group can be joined only once the old one has stopped. */
    private long dueUs(Tuner tuner, long roomKbps) {
        if (tuner.stage != Stage.WAITING) {
            return tuner.dueUs;
        }
        return tuner.dueUs
                - (needsRoom(tuner, roomKbps)
                        ? upstream.drainUs(tuner.old)
                        : tuner.isRelayed() ? RELAYED_MARGIN_US : 0);
    }

    private boolean needsRoom(Tuner tuner, long roomKbps) {
        return upstream.viewers(tuner.feed.flow()) == 0 && upstream.wantedKbps() + tuner.feed.kbps() > roomKbps;
    }
}
