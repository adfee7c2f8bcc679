package tv.tiercast.agent.viewer;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Request;

/** A request that has no final answer yet: a viewer's own, or the agent's for its end or a new priority. */
final class PendingRequest {
    /** Time for a Hello, and for the next report after it. */
    static final long REPORT_PATIENCE_MS = 1_500;

    /** A viewer cannot take a request back, so a tentative leave speaks for it only this long. */
    private static final long TENTATIVE_FOR_MS = 500;

    /** Less than the pause of a viewer that has heard "pending". */
    private static final long CROSSING_MS = 400;

    final Session session;
    final long madeUnder;
    final long id;
    final int channel;
    final String device;
    final TicketTerm ticket;
    final long arrivedMs;

    /** The ticket that it came with; null for the agent's own. */
    @Nullable
    Credential credential;

    /** Its ticket's, or else that of the override under which it was last ranked. */
    Priority priority;

    private final Priority ownPriority;
    private @Nullable Priority ruling;

    /** It came with a report that seemed to have just been measured. */
    boolean cameMeasured;

    private final long endsKey;
    private final boolean tentative;

    long seq;
    boolean toldPending;
    long toldPendingMs;
    boolean settled;
    private Reason end = Reason.LEFT;

    /** One that will put no ticket in the ledger. */
    PendingRequest(Session session, Request request, Priority priority, long arrivedMs) {
        this(session, request, priority, TicketTerm.getDefaultInstance(), arrivedMs);
    }

    PendingRequest(Session session, Request request, Priority priority, TicketTerm ticket, long arrivedMs) {
        this.ticket = ticket;
        this.session = session;
        this.madeUnder = request.getMadeUnder();
        this.id = request.getId();
        this.channel = request.getChannel();
        this.device = request.getDevice();
        this.endsKey = request.getEndsKey();
        this.tentative = request.getTentative();
        this.ownPriority = priority;
        this.arrivedMs = arrivedMs;
        rank();
    }

    /** Applies its viewer's present override. Do not call it while the request is filed by its priority. */
    void rank() {
        ruling = session.keyring.overrides().get(session.viewer);
        priority = Objects.requireNonNullElse(session.keyring.overrideOf(session.viewer), ownPriority);
    }

    /** Whether its viewer's override has changed since it was ranked. */
    boolean isOvertakenByOverride() {
        return ruling != session.keyring.overrides().get(session.viewer);
    }

    /** Why its ticket can no longer ask for a channel; null if it can, or does not. */
    @Nullable
    Reason lapse() {
        if (isLeave() || credential == null || !session.keyring.lapsed(session.viewer, credential)) {
            return null;
        }
        return session.keyring.isStopped(session.viewer) ? Reason.STOPPED : Reason.TICKET_EXPIRED;
    }

    List<String> packages() {
        return credential == null ? List.of() : credential.packages();
    }

    /** Ends a session whose viewer has not asked for that. */
    static PendingRequest ending(Session session, Reason why, long nowMs) {
        PendingRequest ask =
                new PendingRequest(session, Request.getDefaultInstance(), Priority.PRIORITY_UNSPECIFIED, nowMs);
        ask.end = why;
        return ask;
    }

    /** It bears the key of the viewer's last request, by which a later agent can tell that that one was admitted. */
    static PendingRequest newPriority(Session member, Ledger ledger, Priority priority, TicketTerm ticket, long nowMs) {
        int slot = ledger.slotOf(member.viewer);
        Request request = Request.newBuilder()
                .setMadeUnder(ledger.requestKey(slot))
                .setChannel(ledger.channel(slot))
                .setDevice(ledger.device(slot))
                .build();
        return new PendingRequest(member, request, priority, ticket, nowMs);
    }

    /** By its id, which is its date. */
    long ageAtArrivalMs() {
        return arrivedMs - id / 1_000;
    }

    /** A crowd's retries queue up behind the first, so most have crossed its "pending". */
    boolean needsAnswerToRetry(ViewerEndpoint from, long nowMs) {
        return (toldPending && !from.isLossless())
                ? nowMs - toldPendingMs >= CROSSING_MS
                : nowMs - arrivedMs >= AgentRequestQueue.PENDING_AFTER_MS;
    }

    long key() {
        return madeUnder ^ id;
    }

    /** The same for a retry, and all but surely not for a request for something else. */
    int wish() {
        return isLeave() ? 0 : Objects.hash(channel, device);
    }

    boolean isLeave() {
        return channel == 0;
    }

    /** No obstacle refuses a plain leave, since its viewer may not ask twice. */
    boolean outwaitsObstacles() {
        return isLeave() && !tentative;
    }

    /** Whether it is a tentative leave that was made so long ago that its viewer may be watching again. */
    boolean mayBeRegretted(long nowMs) {
        return isLeave() && tentative && nowMs - id / 1_000 > TENTATIVE_FOR_MS;
    }

    /** Whether it is a leave for one player's own session, and another has asked for a channel since. */
    boolean wouldEndAnothersSession() {
        return isLeave() && endsKey != 0 && session.isMember() && session.requestKey != endsKey;
    }

    /** Whether its report has been put aside for a doubt about the clocks, and the viewer's next is worth waiting for. */
    boolean awaitsReport(long nowMs) {
        return cameMeasured
                && nowMs - arrivedMs < REPORT_PATIENCE_MS
                && !session.filter().hasFreshReport(nowMs);
    }

    /** Whether the agent made it, so that no viewer waits for its answer. */
    boolean isOurs() {
        return id == 0;
    }

    /** Whether it only records a ticket or a priority, so that its viewer keeps its channel and device. */
    boolean keepsLadder() {
        return isOurs() && !isLeave();
    }

    /** Why the session ends, if it does. */
    Reason end() {
        return end;
    }

    Answer.Builder admitted() {
        return answer(Answer.Outcome.ADMITTED);
    }

    Answer.Builder pending() {
        return answer(Answer.Outcome.PENDING);
    }

    Answer.Builder refused(Reason reason) {
        return answer(Answer.Outcome.REFUSED).setReason(reason);
    }

    private Answer.Builder answer(Answer.Outcome outcome) {
        return Answer.newBuilder().setMadeUnder(madeUnder).setId(id).setOutcome(outcome);
    }
}
