package tv.tiercast.client.receive;

import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one group until the next has a key frame, and the next from there. Two tiers do not arrive in step, so whichever
 * reaches the splice first waits a little for the other.
 */
final class Splicer {
    /** The longest that one tier waits for the other. */
    private static final long WAIT_MS = 400;

    /** A group that has sent nothing for this long has been taken away, and is not waited for. */
    private static final long SILENT_MS = 100;

    /** Sound is sent later or earlier than its picture by less than this. */
    private static final long KEEP_SOUND_MS = 500;

    private final Playout playout;
    private @Nullable PieceSource playing;
    private @Nullable PieceSource awaited;
    private @Nullable SlateRun slate;
    private int awaitedChannel;
    private boolean entersAnywhere;

    Splicer(Consumer<byte[]> sink) {
        this(new Playout(new ImmediateOutlet(sink)));
    }

    Splicer(Playout playout) {
        this.playout = playout;
    }

    /** Goes over to this group at its next key frame; to none, if null. Naming the present group calls a switch off. */
    void switchTo(@Nullable PieceSource next, int channel) {
        awaitedChannel = channel;
        entersAnywhere = false;
        awaited = Objects.equals(next, playing) ? null : next;
    }

    /** Goes over at any picture, since the player has had the group's earlier ones from another sender. */
    void goOnWith(PieceSource next, int channel) {
        switchTo(next, channel);
        entersAnywhere = true;
    }

    /** No more will come of this group. If it is the one that is playing, what is left of it is played. */
    void end(PieceSource group) {
        if (group.equals(playing)) {
            group.flush();
            playAll(group.pieces());
            playing = null;
        }
    }

    /**
     * Ends the present group, and plays the slate from this time until the awaited group has a key frame.
     *
     * @param likely the program whose tracks the slate takes, if none has been played
     */
    void showSlate(Slate loop, @Nullable TsProgram likely, long fromMs) {
        if (playing != null) {
            end(playing);
        }
        if (slate == null) {
            slate = new SlateRun(loop, playout.lastProgram() != null ? playout.lastProgram() : likely, fromMs);
        }
    }

    void endSlate() {
        slate = null;
    }

    boolean showsSlate() {
        return slate != null;
    }

    @Nullable
    PieceSource playing() {
        return playing;
    }

    boolean isSwitching() {
        return awaited != null;
    }

    /** Call after each datagram, and often while a switch is under way. */
    void advance(long nowMs) {
        if (slate != null) {
            slate.playUntil(nowMs, playout);
        }
        if (awaited == null) {
            if (playing != null) {
                playAll(playing.pieces());
            }
            return;
        }
        MediaFrame key = keyFrameOf(awaited.pieces(), nowMs);
        boolean reached = true;
        if (playing != null) {
            boolean takenAway = key != null && nowMs - playing.heardMs() >= SILENT_MS;
            if (takenAway) {
                playing.flush();
            }
            reached = playUpTo(key, playing.pieces(), nowMs) || takenAway;
        }
        if (key != null && (reached || nowMs - key.arrivedMs() >= WAIT_MS)) {
            playing = awaited;
            awaited = null;
            slate = null;
            playout.enterGroupAt(key, awaitedChannel);
            playAll(playing.pieces());
        }
    }

    /** Returns whether all that comes before the next group's key frame has been played. */
    private boolean playUpTo(@Nullable MediaFrame key, Deque<StreamPiece> pieces, long nowMs) {
        for (; !pieces.isEmpty(); playout.play(pieces.remove())) {
            if (pieces.peek() instanceof MediaFrame frame && frame.leads()) {
                if (key != null && isReplaced(frame, key)) {
                    return true;
                }
                if (key == null && frame.key && nowMs - frame.arrivedMs() < WAIT_MS) {
                    return false;
                }
            }
        }
        return false;
    }

    /** Scrambled pictures' times are only guessed, so there the splice is between two key frames, if the old tier has one near. */
    private static boolean isReplaced(MediaFrame old, MediaFrame key) {
        long step = MediaFrame.since(key.pts(), old.pts());
        return (old.scrambled || key.scrambled)
                ? step >= TimeLine.TWINS_TICKS || (old.key && TimeLine.areTwins(old.pts(), key.pts()))
                : step >= 0;
    }

    /** Drops the pictures before the first key frame, and whatever else is too early to go with it. */
    private @Nullable MediaFrame keyFrameOf(Deque<StreamPiece> pieces, long nowMs) {
        for (var each = pieces.iterator(); each.hasNext(); ) {
            StreamPiece piece = each.next();
            if (piece instanceof MediaFrame frame && frame.isOfLead()) {
                if (frame.leads() && (frame.key || entersAnywhere)) {
                    return frame;
                }
                each.remove();
            } else if (nowMs - piece.arrivedMs() > KEEP_SOUND_MS) {
                each.remove();
            }
        }
        return null;
    }

    private void playAll(Deque<StreamPiece> pieces) {
        while (!pieces.isEmpty()) {
            playout.play(pieces.remove());
        }
    }
}
