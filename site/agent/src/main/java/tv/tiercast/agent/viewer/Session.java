package tv.tiercast.agent.viewer;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.viewer.Assignment;

/** All that the agent knows of one viewer: one that has said Hello, or that is in the ledger, or both. */
public final class Session extends SessionRow {
    final long viewer;
    final RequestHistory requests = new RequestHistory();

    // Who it is, and where.
    private @Nullable Credential credential;
    private @Nullable Credential offered;
    /** The first in rank of those that were valid when it showed them to this owner; see {@link Entitlement}. */
    @Nullable
    Credential newestTicket;

    /** The last expired ticket that said Hello and was not honoured. It is kept only so that its requests can be refused. */
    @Nullable
    Credential turnedDown;

    /** As its last Hello said. */
    boolean relayed;

    /** Its place among the screens of its port. */
    PortLines.@Nullable Member onLines;

    final Keyring keyring;
    private final Consumer<Session> onNewTicket;
    private @Nullable ViewerEndpoint endpoint;
    private @Nullable ReportPace undatedPace;
    private long undatedUntilMs;

    /** When a tune last came with an undated report that its connection could not vouch for. */
    long doubtfulTuneMs;

    /** That of the endpoint that it last moved from; 0 if none. */
    long formerFingerprint;

    // What it holds, beside its tier.
    long address;
    int source;
    Reason reason = Reason.REASON_UNSPECIFIED;
    long raisedMs;

    /** The number that last changed its place. An opening gives it a later one. */
    long movedNumber;
    /** The key of the request that gave it its place. */
    long requestKey;
    // The term of its ticket in the ledger.
    long ticketIssuedUs;
    long ticketExpiresS;
    int ticketKeyId;
    String ticketPort = "";
    boolean ticketSharesStream;
    private boolean ticketRelayed;
    /** Null if an earlier release admitted it. */
    @Nullable
    Priority ticketPriority;

    // Where it stands with the site's agents. One that is away talks to another agent, or to one that has failed.
    boolean away;
    /** On a standby: the owner has not heard it lately, so the owner may not reach it either. */
    boolean lostToOwner;

    byte standbyNotices;
    long checkInClockId;
    long checkInMs;
    long checkInHeardMs;
    /** When its check-ins began to say that its agent does not answer. */
    long waitingSinceMs;
    /** Until when a standby that cannot see the owner answers it all the same. */
    long guestUntilMs = Long.MIN_VALUE;

    long passedReportMs;

    /** The agent that it may still be writing to, if it has not been heard since a takeover. */
    @Nullable
    String lastAgent;

    long toldMs;
    int tellings;
    /** That of its reminder in the {@link AssignmentAnnouncer}; 0 if it has none. */
    long reminderOrder;

    // For the division of a shared line. The port is its governing ticket's, if that names one.
    @Nullable
    String port;

    String device = "";

    Session(long viewer, long runningMs, Keyring keyring, Consumer<Session> onNewTicket) {
        super(viewer);
        this.keyring = keyring;
        this.onNewTicket = onNewTicket;
        this.viewer = viewer;
        setHeardAtRunningMs(runningMs);
    }

    /** The ticket under which this datagram was sealed; null unless the viewer has shown it, and it is still honoured. */
    public @Nullable Credential sealerOf(byte[] datagram, int length) {
        if (credential != null && hasSealed(datagram, length)) {
            return isShutOut() ? null : credential;
        }
        return offered != null && Datagrams.verify(offered.key(), datagram, length) && honours(offered)
                ? offered
                : null;
    }

    boolean honours(Credential ticket) {
        return Entitlement.honours(this, ticket, keyring);
    }

    /** Whether the ticket in use is no longer honoured. */
    private boolean isShutOut() {
        return usesSpareTicket() && credential != null && !honours(credential);
    }

    /** Only web players have one. */
    public void onDoubtfulTune(long nowMs) {
        doubtfulTuneMs = nowMs;
    }

    public ReportPace undatedPace() {
        undatedPace = undatedPace != null ? undatedPace : new ReportPace();
        return undatedPace;
    }

    /** The report of its next tune is taken as new, though it may be of any age. While that is in its filter, it is not raised. */
    public void onReportOfUnknownAge(long nowMs) {
        undatedUntilMs = nowMs + LinkFilter.WINDOW_MS;
        setMayHoldUndated(true);
    }

    /** A state for its present channel, less any raise that would rest on such a report. */
    int withoutUndatedRaise(int link, int[] ladderKbps, long nowMs) {
        setMayHoldUndated(mayHoldUndated() && nowMs <= undatedUntilMs);
        return mayHoldUndated() ? LinkState.atMost(link, Math.max(kbps(), ladderKbps[0])) : link;
    }

    /** Whether it should read the site's clock again. */
    public boolean isOutOfStep() {
        return clock().needsHello();
    }

    /** The ticket in use. */
    public @Nullable Credential credential() {
        return credential;
    }

    /** The ticket in use, once more than a Hello has shown it. A new owner counts only what it is shown as the owner. */
    @Nullable
    Credential provenTicket() {
        return proven() ? credential : null;
    }

    /** False for a viewer that is no member, and for one whose last agent kept no term for it. */
    boolean hasRecordedTicket() {
        return ticketKeyId != 0;
    }

    /** What its recorded ticket gives it. Earlier releases kept that in their note, for overridden members alone. */
    @Nullable
    Priority knownTicketPriority() {
        return ticketPriority != null ? ticketPriority : keyring.members.ticketPriorityOf(viewer);
    }

    boolean isRecorded(Credential ticket) {
        return isRecorded(ticket.issuedUs(), ticket.expiresS(), ticket.keyId());
    }

    boolean isRecorded(long issuedUs, long expiresS, int keyId) {
        return issuedUs == ticketIssuedUs && expiresS == ticketExpiresS && keyId == ticketKeyId;
    }

    /** Whether a relay sends it its pictures. The ledger's word holds while that relay is silent, or another player says Hello. */
    boolean hasOwnCopy() {
        return relayed || ticketRelayed;
    }

    void noteTicket(TicketTerm recorded) {
        boolean isNew = !isRecorded(recorded.getIssuedUs(), recorded.getExpiresS(), recorded.getKeyId());
        if (isNew && hasRecordedTicket()) {
            keyring.unrecorded.remove(viewer);
        }
        if (isNew && requests.underWay == null) {
            newestTicket = null; // another agent has chosen since, perhaps in a later session
        }
        ticketIssuedUs = recorded.getIssuedUs();
        ticketExpiresS = recorded.getExpiresS();
        ticketKeyId = recorded.getKeyId();
        ticketPort = recorded.getPort();
        ticketSharesStream = recorded.getSharesStream();
        ticketRelayed = recorded.getRelayed();
        ticketPriority = Priorities.isValid(recorded.getPriority()) ? recorded.getPriority() : null;
        reviewTickets();
    }

    /** No ticket of a session that has ended has a say in the next. */
    void forgetTickets() {
        PendingRequest next = requests.waiting;
        if (next == null || next.isLeave()) {
            newestTicket = null; // otherwise that join has already put its own here
        }
        noteTicket(TicketTerm.getDefaultInstance());
    }

    /** Follows a change of the ticket in use, or of the one that governs. */
    void reviewTickets() {
        String line = Entitlement.portOf(this, keyring);
        port = line.isEmpty() ? null : line;
        setHasPort(port != null);
        setUsesSpareTicket(credential != null
                && ((hasRecordedTicket() && !isRecorded(credential))
                        || (newestTicket != null && !credential.hasTermOf(newestTicket))));
    }

    /** Whether a slot keeps it in the group that it has. */
    boolean keepsPlace(Ledger ledger, int slot) {
        return channel() == ledger.channel(slot)
                && kbps() == ledger.kbps(slot)
                && address == ledger.address(slot)
                && source == ledger.source(slot);
    }

    /** Null if nobody that may hear of the viewer is known to listen. A connection's ticket is checked where it is told. */
    @Nullable
    ViewerEndpoint endpoint() {
        return isShutOut() && endpoint != null && !endpoint.isLossless() ? null : endpoint;
    }

    /** A Hello can be replayed, so it only offers its ticket. The first new message under it makes the change. */
    void offer(Credential ticket, ViewerEndpoint from) {
        if (credential == null) {
            settleAt(ticket, from);
            setProven(false);
        } else if (!credential.equals(ticket)) {
            offered = ticket;
        }
    }

    /** Call only for a message that is newer than all before it. */
    @SuppressWarnings("ReferenceEquality")
    void settleAt(Credential ticket, ViewerEndpoint from) {
        boolean newTicket = ticket != credential;
        if (newTicket || !proven()) {
            setProven(true);
            onNewTicket.accept(this);
        }
        if (newTicket) {
            offered = credential;
            credential = ticket;
            setKey(ticket.key());
            reviewTickets();
        }
        if (newTicket || from.fingerprint() != fingerprint()) {
            toldMs = 0; // what was sent to the last address may never arrive
            endpoint = from;
            setContactChanged(true);
            setFingerprint(from.fingerprint());
        }
    }

    public TierInUse tierInUse(Ladders ladders, long nowMs) {
        Lineup lineup = ladders.lineup();
        Ladder ladder = lineup == null ? null : lineup.ladder(channel());
        return new TierInUse(
                kbps(), ladder == null ? List.of() : ladder.config().getTiersList(), nowMs - raisedMs);
    }

    Assignment assignment() {
        return Assignment.newBuilder()
                .setNumber(number())
                .setChannel(channel())
                .setKbps(kbps())
                .setAddress(address)
                .setSource(source)
                .setReason(Reasons.toldToViewer(reason))
                .setPriority(Priorities.ofRank(rank()))
                .build();
    }
}
