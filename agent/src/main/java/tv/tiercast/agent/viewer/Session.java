package tv.tiercast.agent.viewer;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Assignment;

/** All that the agent knows of one viewer: one that has said Hello, or that is in the ledger, or both. */
public final class Session {
    /** For {@link #digestedLink}: list the viewer in the next digest, whatever its state. */
    static final int UNDIGESTED = -1;

    final long viewer;
    final ClockSync clock = new ClockSync();
    final LinkFilter filter = new LinkFilter();
    final RequestHistory requests = new RequestHistory();

    // Who it is. The key is copied here so that a report touches as little memory as it can.
    private long k0;
    private long k1;
    private @Nullable Credential credential;
    private @Nullable Credential offered;
    private boolean proven;
    private final Consumer<Session> onNewTicket;

    // Where it is, and when it was last heard.
    private @Nullable Endpoint endpoint;
    private long fingerprint;
    long newestReportMs;
    long newestMessageMs;
    long heardAtRunningMs;
    /** On a standby: how long it had been silent at the owner, as of {@link #heardAtRunningMs}. */
    int briefedSilenceMs;

    // What it holds. Channel 0: nothing.
    int channel;
    int kbps;
    byte rank;
    long address;
    int source;
    long number;
    Reason reason = Reason.REASON_UNSPECIFIED;

    // Where it stands with the site's agents. One that is away talks to another agent, or to one that has failed.
    boolean away;
    boolean contactChanged;
    byte standbyNotices;
    long checkInClockId;
    long checkInMs;
    long checkInHeardMs;

    /** The agent that it may still be writing to, if it has not been heard since a takeover. */
    @Nullable
    String lastAgent;

    // What it has been told.
    long heldNumber;

    /** A number that it has from a fallback which the site has lost, and that its next assignment must outdo; or 0. */
    long strayNumber;

    long toldMs;
    int tellings;
    long reminderOrder;

    boolean requestUnderWay;

    // For the division of a shared line. The port is its ticket's, if that names one.
    @Nullable
    String port;

    String device = "";
    int askedChannel;
    int askedKbps;

    int digestedLink;

    /** Its silence when the standbys were last told of it, in the steps of {@link Surveyor}. */
    byte briefedSteps;

    Session(long viewer, long runningMs, Consumer<Session> onNewTicket) {
        this.onNewTicket = onNewTicket;
        this.viewer = viewer;
        this.heardAtRunningMs = runningMs;
    }

    /** The ticket under which this datagram was sealed, or null if it was none that the viewer has shown. */
    public @Nullable Credential sealerOf(byte[] datagram, int length) {
        if (credential != null && Datagrams.verify(k0, k1, datagram, length)) {
            return credential;
        }
        return offered != null && Datagrams.verify(offered.key(), datagram, length) ? offered : null;
    }

    /** The ticket with this secret, if it is the one in use. */
    public @Nullable Credential holderOf(DatagramKey secret) {
        return credential != null && credential.hasKey(secret) ? credential : null;
    }

    /** The tier that it holds; 0 for none. */
    public int kbps() {
        return kbps;
    }

    /** Whether it should read the site's clock again. */
    public boolean isOutOfStep() {
        return clock.needsHello();
    }

    @Nullable
    Credential credential() {
        return credential;
    }

    /** The ticket in use, once more than a Hello has shown it. */
    @Nullable
    Credential provenTicket() {
        return proven ? credential : null;
    }

    /** Whether a slot keeps it, for the budget's sake, in the group that it has. */
    boolean keepsPlace(Ledger ledger, int slot) {
        return ledger.reason(slot) == Reason.BUDGET
                && channel == ledger.channel(slot)
                && kbps == ledger.kbps(slot)
                && address == ledger.address(slot)
                && source == ledger.source(slot);
    }

    boolean isMember() {
        return channel != 0;
    }

    @Nullable
    Endpoint endpoint() {
        return endpoint;
    }

    /** A Hello can be replayed, so it only offers its ticket. The first new message under it makes the change. */
    void offer(Credential ticket, Endpoint from) {
        if (credential == null) {
            settleAt(ticket, from);
            proven = false;
        } else if (!credential.equals(ticket)) {
            offered = ticket;
        }
    }

    /** Call only for a message that is newer than all before it. */
    @SuppressWarnings("ReferenceEquality")
    void settleAt(Credential ticket, Endpoint from) {
        boolean newTicket = ticket != credential;
        if (newTicket || !proven) {
            proven = true;
            onNewTicket.accept(this);
        }
        if (newTicket) {
            offered = credential;
            credential = ticket;
            port = ticket.port().isEmpty() ? null : ticket.port();
            k0 = ticket.key().k0();
            k1 = ticket.key().k1();
        }
        if (newTicket || from.fingerprint() != fingerprint) {
            toldMs = 0; // what was sent to the last address may never arrive
            endpoint = from;
            contactChanged = true;
            fingerprint = from.fingerprint();
        }
    }

    Assignment assignment() {
        return Assignment.newBuilder()
                .setNumber(number)
                .setChannel(channel)
                .setKbps(kbps)
                .setAddress(address)
                .setSource(source)
                .setReason(reason)
                .build();
    }
}
