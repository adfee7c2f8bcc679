package tv.tiercast.agent.viewer;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.Answer;

/** One viewer's requests under this agent's clock: the unsettled ones, and the last few final answers. */
final class RequestHistory {
    static final int REMEMBERED = 8;
    private static final int MOST_LISTED_IDS = 64;
    private static final long[] NO_IDS = {};
    private static final Answer[] NONE = {};
    private static final int[] NO_WISHES = {};

    /** Given to the planner. */
    @Nullable
    PendingRequest underWay;

    /** Not given to it yet, so it can still be refused. */
    @Nullable
    PendingRequest waiting;

    /** Made under an earlier agent, and to be answered once we know. */
    @Nullable
    PendingRequest inherited;

    /** The key of its last admitted request, if it was a member when this agent took the site. */
    long inheritedKey;

    /** The key of the last request of an earlier agent that this one has given a final answer. */
    long judgedInheritedKey;

    /** Whether a leave of its has shown that it has held an assignment, which that leave may have ended. */
    boolean hasWatched;

    long newestId;
    /** The recent ids whose answers are no longer kept. Of older ones, only the highest is known. */
    private long[] listedIds = NO_IDS;

    private long forgottenId;
    private Answer[] answers = NONE;
    /** What each answer's request was for. */
    private int[] wishes = NO_WISHES;

    boolean idle() {
        return underWay == null && waiting == null && inherited == null;
    }

    /** Whether an unsettled one may be carried out as if the viewer's override were still an earlier one. */
    boolean hasOneOvertakenByOverride() {
        return (underWay != null && underWay.isOvertakenByOverride())
                || (waiting != null && waiting.isOvertakenByOverride());
    }

    /** Whether a join or a channel change that was made here has no final answer yet. */
    boolean asksForChannel() {
        return (underWay != null && !underWay.isLeave()) || (waiting != null && !waiting.isLeave());
    }

    /** That of the request which will be settled next; 0 if there is none, or it is a leave. */
    int askedChannel() {
        return underWay != null ? underWay.channel : waiting != null ? waiting.channel : 0;
    }

    @Nullable
    PendingRequest unsettled(long id) {
        if (underWay != null && underWay.id == id) {
            return underWay;
        }
        return waiting != null && waiting.id == id ? waiting : null;
    }

    @Nullable
    Answer answer(long madeUnder, long id) {
        for (Answer answer : answers) {
            if (answer.getId() == id && answer.getMadeUnder() == madeUnder) {
                return answer;
            }
        }
        return null;
    }

    /** Whether the id of this request is known as that of a different one. */
    boolean knowsAsAnother(PendingRequest ask) {
        for (int i = 0; i < answers.length; i++) {
            if (answers[i].getId() == ask.id && answers[i].getMadeUnder() == ask.madeUnder) {
                return wishes[i] != ask.wish();
            }
        }
        PendingRequest open = unsettled(ask.id);
        return open != null && open.madeUnder == ask.madeUnder && open.wish() != ask.wish();
    }

    /** Whether this id may have had an answer that is no longer kept. */
    boolean mayHaveForgotten(long id) {
        return id <= forgottenId || Longs.contains(listedIds, id);
    }

    void remember(PendingRequest ask, Answer answer) {
        if (answers.length < REMEMBERED) {
            answers = Arrays.copyOf(answers, answers.length + 1);
            wishes = Arrays.copyOf(wishes, answers.length);
        } else {
            forget(answers[0].getId());
            System.arraycopy(answers, 1, answers, 0, REMEMBERED - 1);
            System.arraycopy(wishes, 1, wishes, 0, REMEMBERED - 1);
        }
        answers[answers.length - 1] = answer;
        wishes[answers.length - 1] = ask.wish();
    }

    /** A viewer whose clock is set back makes a new request among these ids, and must get a final answer to it. */
    private void forget(long id) {
        long[] ids = Longs.concat(listedIds, new long[] {id});
        int first = 0;
        while (first < ids.length
                && (ids.length - first > MOST_LISTED_IDS || ids[first] < newestId - RequestDesk.MAX_AGE_MS * 1_000)) {
            forgottenId = Math.max(forgottenId, ids[first++]);
        }
        listedIds = first == ids.length ? NO_IDS : Arrays.copyOfRange(ids, first, ids.length);
    }

    void clear() {
        underWay = null;
        waiting = null;
        inherited = null;
        newestId = 0;
        forgottenId = 0;
        listedIds = NO_IDS;
        answers = NONE;
        wishes = NO_WISHES;
    }
}
