package tv.tiercast.checker.replay;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Answer.Outcome;

/** A join, channel change or leave, and the answers that its viewer heard. */
public final class Request {
    private final long madeUnder;
    private final long id;
    private final int channel;
    private final long sentUs;
    private final List<String> packages;
    private long firstAnswerUs = History.NEVER_US;
    private long settledUs = History.NEVER_US;
    private @Nullable Outcome outcome;
    private Reason reason = Reason.REASON_UNSPECIFIED;

    Request(RequestSent sent, long sentUs) {
        this.madeUnder = sent.getMadeUnder();
        this.id = sent.getId();
        this.channel = sent.getChannel();
        this.sentUs = sentUs;
        this.packages = List.copyOf(sent.getPackagesList());
    }

    /** 0 for a leave. */
    public int channel() {
        return channel;
    }

    /** Those of its ticket. */
    public List<String> packages() {
        return packages;
    }

    public long sentUs() {
        return sentUs;
    }

    public long firstAnswerUs() {
        return firstAnswerUs;
    }

    /** When the first final answer was heard. */
    public long settledUs() {
        return settledUs;
    }

    public boolean isAdmitted() {
        return outcome == Outcome.ADMITTED;
    }

    public boolean isRefused() {
        return outcome == Outcome.REFUSED;
    }

    public boolean isSettled() {
        return outcome != null;
    }

    public Reason reason() {
        return reason;
    }

    boolean isNamedBy(Answer answer) {
        return answer.getId() == id && answer.getMadeUnder() == madeUnder;
    }

    void hear(Answer answer, long atUs) {
        firstAnswerUs = Math.min(firstAnswerUs, atUs);
        if (outcome == null && answer.getOutcome() != Outcome.PENDING) {
            outcome = answer.getOutcome();
            reason = answer.getReason();
            settledUs = atUs;
        }
    }

    @Override
    public String toString() {
        return "request " + id + (channel == 0 ? " to leave" : " for channel " + channel);
    }
}
