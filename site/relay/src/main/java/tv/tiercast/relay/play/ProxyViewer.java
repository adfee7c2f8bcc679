package tv.tiercast.relay.play;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.Viewer;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.relay.RequestNote;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.runtime.Loop;

/**
 * Speaks to the agent for a device that cannot. It asks for the wanted channel until that is admitted, since the device
 * would not hear a refusal, and leaves when none is wanted. It has a session only while it needs one.
 */
public final class ProxyViewer implements ViewerListener {
    private static final Logger LOG = LoggerFactory.getLogger(ProxyViewer.class);

    /** A device that leaves one channel is about to join another, and a change keeps what the site knows of its link. */
    private static final long LINGER_MS = 1_000;

    /** After a start, the devices have this long to say what they watch. */
    private static final long ROLL_CALL_MS = 5_000;

    /** The agent has said by then what the viewer holds, if it holds anything. */
    private static final long GREETING_MS = 500;

    private static final long FIRST_RETRY_MS = 1_000;

    /** Within the 10 s for which a site keeps room for a refused priority. */
    private static final long LONGEST_RETRY_MS = 4_000;

    /** After a refused change it keeps the last channel this long, so that the device can go back to it. */
    private static final long KEEP_LAST_MS = 10_000;

    /** An agent that knows the ticket has answered by then, and the slate has not yet begun. */
    private static final long UNRECOGNISED_MS = 2_000;

    /** An agent may give these before it knows what its viewers hold. */
    private static final Set<Reason> WITHOUT_TABLE = Set.of(Reason.FORWARDER_DOWN, Reason.CUT_OFF, Reason.OVERLOAD);

    private static final long NEVER = Long.MAX_VALUE;

    private final ViewerPort port;
    private final StallGuard stalls;
    private final Loop loop;
    private Ticket ticket;
    private String device;
    private @Nullable Viewer viewer;
    private Supplier<Measurement> link = () -> Measurement.NOTHING;
    private Assignment held = Assignment.getDefaultInstance();

    /** Whether {@link #held} is from the agent, and not from the last relay. */
    private boolean confirmed;

    /** Its place may be one that was given to another device, or under another ticket. */
    private boolean termsChanged;
    /** The agent has yet to be heard under its new ticket. */
    private boolean renewing;

    /** Whether the session is this relay's to end. Its viewer may also watch in another player. */
    private boolean owner;

    /** Null unless its viewer may have other players. */
    private @Nullable Supplier<CompletionStage<Boolean>> beforeRequest;

    private final OwnRequests own = new OwnRequests();

    private BooleanSupplier isPresent = () -> true;
    /** The agent has said what the viewer holds, if only nothing, so any other channel is news. */
    private boolean welcomed;

    /** The channel that the viewer has moved to since one was last wanted or admitted here, or 0. */
    private int movedTo;
    /** It has a phone's place from notes of any age, and has yet to hear what has become of it. */
    private boolean resuming;

    /** No agent has yet said whether an earlier relay has left it a place. */
    private boolean recalling;

    /** No device has wanted anything of it since it was recalled. */
    private boolean unclaimed;

    private long rollCallMs = ROLL_CALL_MS;
    private boolean shutOut;
    private long unrecognisedAtMs = NEVER;

    private @Nullable Reason refusal;
    private int wanted;
    private int asked;
    private boolean asking;
    private boolean reportedNothing;
    private long askAtMs = Long.MIN_VALUE;
    private long retryMs = FIRST_RETRY_MS;
    private long releaseAtMs = NEVER;

    /** Only the port's loop may use it. */
    public ProxyViewer(ViewerPort port, StallGuard stalls, Loop loop, Ticket ticket, String device) {
        this.port = port;
        this.stalls = stalls;
        this.loop = loop;
        this.ticket = ticket;
        this.device = device;
    }

    public long number() {
        return ticket.viewer();
    }

    public Ticket ticket() {
        return ticket;
    }

    public String device() {
        return device;
    }

    /** Whether the two have the same priority and device. */
    public boolean isLike(ProxyViewer other) {
        return ticket.claims().getPriority() == other.ticket.claims().getPriority() && device.equals(other.device);
    }

    public boolean holds(Ticket other) {
        return areSame(ticket, other);
    }

    /** The time that this takes gives no secret away. */
    public static boolean areSame(Ticket one, Ticket other) {
        return one.claimBytes().equals(other.claimBytes()) && one.key().matches(other.key());
    }

    /** Its place, with channel 0 if it has none. That may still be on a channel that is no longer wanted. */
    public Assignment assignment() {
        return held;
    }

    /** Why the wanted channel was last refused, unless it has been admitted since. */
    public @Nullable Reason refusal() {
        return refusal;
    }

    /** Whether another player has changed the viewer's channel since one was last wanted here. */
    public boolean isReplaced() {
        return !asking && hasAnotherMovedIt();
    }

    /** Whether the agent has for a while said nothing but that the ticket is bad. */
    public boolean isUnrecognised() {
        return stalls.awakeMs() >= unrecognisedAtMs;
    }

    /** Whether the agent will tell this ticket nothing more, so that its {@link #assignment} may be out of date. */
    public boolean isShutOut() {
        return shutOut;
    }

    /** Whether it has no session, and needs none. */
    public boolean isIdle() {
        return viewer == null && wanted == 0;
    }

    /**
     * From now on it ends no session that another player has asked for after it.
     *
     * @param noteRequests must pass the {@link #requests} on to the next relay. The last is sent only if it says that it has.
     * @param present whether the device is there now. For one that has gone, a request could undo another player's.
     */
    public void expectOtherPlayers(Supplier<CompletionStage<Boolean>> noteRequests, BooleanSupplier present) {
        isPresent = present;
        beforeRequest = noteRequests;
    }

    /** Its session is a relay's to end if it was last asked for under one of these. */
    public List<RequestNote> requests() {
        return own.notes();
    }

    /** Takes those from the last relay, and asks for nothing until the agent has been heard. */
    public void inheritRequests(List<RequestNote> noted) {
        noted.forEach(each -> own.add(each.getKey(), each.getChannel()));
        owner = !noted.isEmpty();
        resuming = true;
    }

    /** Finds out whether an earlier relay has left it a place. That is given up unless it is soon wanted. */
    public void recall() {
        owner = true;
        recalling = true;
        unclaimed = true;
        greet();
    }

    /** Its device may take this much longer than others to claim the place that is being recalled. */
    public void prolongRollCall(long ms) {
        rollCallMs = ROLL_CALL_MS + ms;
        keepPlaceFor(rollCallMs);
    }

    /** A hash of the ticket and device that its place was given for; 0 if those are not known. */
    public long terms() {
        return termsChanged || renewing ? 0 : presentTerms();
    }

    /** Unless the last relay's {@link #terms} are its own, it asks again. Only that makes the agent prefer a ticket of the same age. */
    public void inheritTerms(long noted) {
        termsChanged = noted != presentTerms();
    }

    private long presentTerms() {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(ticket.toText() + " " + device)
                .asLong();
    }

    private void greet() {
        connected().greet();
        askAtMs = stalls.awakeMs() + (wanted == 0 ? rollCallMs : GREETING_MS);
    }

    /** Takes the last relay's word for its place, until the agent has been heard. */
    public void inherit(Assignment noted) {
        held = confirmed ? held : noted;
        askAtMs = stalls.awakeMs() + GREETING_MS;
    }

    /** Asks for this channel, and reports one of these measurements every second. */
    public void want(int channel, Supplier<Measurement> measurements) {
        link = measurements;
        unclaimed = false;
        rollCallMs = ROLL_CALL_MS;
        movedTo = 0;
        resuming = false;
        shutOut = false;
        unrecognisedAtMs = NEVER;
        if (asking && asked == 0) {
            fallSilent(); // repeated until an agent answers, that leave would end a session that is wanted again
        }
        if (viewer != null && reportedNothing) {
            viewer.reportNow(); // or the request would be placed by a guess
        }
        setWanted(channel, 0);
    }

    public void wantNothing() {
        link = () -> Measurement.NOTHING;
        setWanted(0, LINGER_MS);
    }

    /** Puts off the leave that {@link #wantNothing} has begun. */
    public void keepPlaceFor(long ms) {
        askAtMs = Math.max(askAtMs, stalls.awakeMs() + ms);
    }

    /** Takes a new priority or key at once. For a new device it asks for its channel again. */
    public void renew(Ticket newTicket, String newDevice) {
        if (!newTicket.equals(ticket) || !newDevice.equals(device)) {
            termsChanged |= !newDevice.equals(device);
            renewing = true;
            shutOut = false;
            unrecognisedAtMs = NEVER;
            ticket = newTicket;
            device = newDevice;
            if (viewer != null) {
                fallSilent();
                greet();
            }
        }
    }

    /** Ends its part without leaving, so that another can go on with the session. */
    public void close() {
        wanted = 0;
        owner = false;
        own.clear();
        recalling = false;
        held = Assignment.getDefaultInstance();
        fallSilent();
    }

    private void fallSilent() {
        if (viewer != null) {
            viewer.close();
        }
        viewer = null;
        asking = false;
        confirmed = false;
        welcomed &= wanted != 0;
    }

    /** Call it ten times a second. */
    public void tend() {
        if (asking || awaitsWelcome() || isIdle() || stalls.awakeMs() < askAtMs || !stalls.mayAsk()) {
            return;
        }
        if (wanted == 0 && (held.getChannel() == 0 || !owner)) {
            fallSilent();
        } else if (!hasWhatItWants()) {
            boolean releases =
                    owner && stalls.awakeMs() >= releaseAtMs && held.getChannel() != 0 && held.getChannel() != wanted;
            releaseAtMs = releases ? NEVER : releaseAtMs;
            if (releases || wanted == 0) {
                ask(0);
            } else if (held.getChannel() == wanted || isPresent.getAsBoolean()) {
                ask(wanted);
            }
        }
    }

    @Override
    public void onAssignment(Assignment assignment) {
        int before = held.getChannel();
        held = assignment;
        if (held.getChannel() != before) {
            own.onMovedFrom(before);
            if (held.getChannel() != 0 && (resuming ? held.getChannel() != wanted : welcomed)) {
                movedTo = held.getChannel();
            }
        }
        confirmed = true;
        renewing = false;
    }

    @Override
    public void onWelcome(boolean ticketLapsed) {
        unrecognisedAtMs = NEVER;
        if (recalling && wanted == 0 && held.getChannel() == 0) {
            askAtMs = stalls.awakeMs() + rollCallMs; // an agent that has just started may not have read its table
        }
        welcomed = true;
        recalling = false;
        resuming = false;
    }

    @Override
    public void onRequest(long requestKey) {
        if (asked != 0 && asked != wanted) {
            // It has waited for an agent, or is being made anew for another, and the device has moved on.
            connected().holdRequestUntil(CompletableFuture.completedStage(false));
        } else if (beforeRequest != null && asked != 0) {
            own.add(requestKey, asked);
            connected().holdRequestUntil(beforeRequest.get().thenApply(saved -> saved && isStillDue()));
        }
    }

    @Override
    public void onShutOut() {
        shutOut = true;
    }

    @Override
    public void onHint(Identify.Cause cause) {
        if (cause == Identify.Cause.BAD_TICKET) {
            shutOut |= isUnrecognised();
            unrecognisedAtMs = Math.min(unrecognisedAtMs, stalls.awakeMs() + UNRECOGNISED_MS);
        }
    }

    @Override
    public Measurement measure() {
        reportedNothing = wanted == 0;
        return link.get();
    }

    /** Whether an agent has yet to say what an earlier relay has left it. */
    public boolean isRecalling() {
        return recalling && !isUnrecognised();
    }

    /** Whether it may have an earlier relay's place, for a device that has not yet spoken to this one. */
    public boolean mayHaveUnclaimedPlace() {
        return unclaimed && (isRecalling() || held.getChannel() != 0);
    }

    private boolean hasAnotherMovedIt() {
        return movedTo != 0 && !own.mayHaveMovedTo(movedTo);
    }

    /** Whether a request that has waited for its note would be made now too. */
    private boolean isStillDue() {
        return asked == wanted && !hasAnotherMovedIt() && stalls.mayAsk();
    }

    private boolean awaitsWelcome() {
        return wanted == 0 ? isRecalling() : resuming;
    }

    private boolean hasWhatItWants() {
        return confirmed && held.getChannel() == wanted && !termsChanged;
    }

    private void setWanted(int channel, long pauseMs) {
        wanted = channel;
        refusal = null;
        retryMs = FIRST_RETRY_MS;
        releaseAtMs = NEVER;
        askAtMs = stalls.awakeMs() + pauseMs;
        loop.execute(this::tend);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // it fails only if the viewer has been closed
    private void ask(int channel) {
        asking = true;
        asked = channel;
        Viewer asker = connected();
        (channel == 0 ? asker.tryToLeave(own.lastKey()) : asker.tune(channel))
                .thenAccept(answer -> onSettled(channel, answer));
    }

    private void onSettled(int channel, Answer answer) {
        asking = false;
        long key = answer.getMadeUnder() ^ answer.getId();
        boolean admitted = answer.getOutcome() == Answer.Outcome.ADMITTED;
        own.onSettled(key, admitted);
        if (admitted) {
            termsChanged = false;
            movedTo = 0;
            owner = beforeRequest == null || !own.isEmpty();
            refusal = channel == wanted ? null : refusal;
            held = channel == 0 ? Assignment.getDefaultInstance() : held;
        } else if (channel == 0 && beforeRequest != null && answer.getReason() == Reason.SUPERSEDED) {
            own.onSettled(own.lastKey(), false);
            owner = !own.isEmpty();
        } else if (channel == wanted) {
            if (channel != 0 && answer.getReason() != refusal) {
                LOG.info(
                        "Viewer {} was refused channel {}, and will go on asking: {}",
                        number(),
                        channel,
                        Reasons.describe(answer.getReason()));
            }
            refusal = answer.getReason();
            if (!confirmed && !WITHOUT_TABLE.contains(refusal)) {
                held = Assignment.getDefaultInstance(); // the answer would have brought any place that it has
            }
            releaseAtMs = Math.min(releaseAtMs, stalls.awakeMs() + KEEP_LAST_MS);
        }
        if (channel == wanted && !hasWhatItWants()) {
            askAtMs = stalls.awakeMs() + retryMs;
            retryMs = Math.min(LONGEST_RETRY_MS, 2 * retryMs);
        }
        loop.execute(this::tend);
    }

    private Viewer connected() {
        if (viewer == null) {
            viewer = new Viewer(port, ticket, device, this);
        }
        return viewer;
    }
}
