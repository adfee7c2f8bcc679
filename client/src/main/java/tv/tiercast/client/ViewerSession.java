package tv.tiercast.client;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.Confirm;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Hello;
import tv.tiercast.protocol.viewer.Probe;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/**
 * One viewer's side of the protocol, with no socket, thread or clock of its own. Times are microseconds on any
 * monotonic clock. One request is open at a time. Its state is flat fields, so that millions fit in one process.
 */
public final class ViewerSession {
    private static final long FIRST_RETRY_US = 30_000;
    private static final long STEADY_RETRY_US = 960_000;
    private static final long LONGEST_RETRY_US = 8_000_000;
    /** Somebody is waiting for a picture, and a few losses in a row must not keep them waiting for half a minute. */
    private static final long LONGEST_RETRY_IF_BUSY_US = 2_000_000;
    /** An agent that has said "pending" sends its answer unasked, so a retry only guards against its loss. */
    private static final long FIRST_PENDING_RETRY_US = 480_000;

    /** One slow reply may have been a fault that is over, so it lengthens the first pause only this many times. */
    private static final long FIRST_RETRY_GROWTH = 8;

    /** After so long, a slow reply says nothing about the next. */
    private static final long SLOW_REPLY_COUNTS_US = 2_000_000;

    private static final long HINTED_HELLO_EVERY_US = 100_000;
    private static final long RESYNC_US = 200_000_000;
    private static final long SLOW_WELCOME_US = 500_000;
    private static final long RESYNC_AFTER_SLOW_WELCOME_US = 5_000_000;
    /** Site time is taken to pass this much slower than ours (1 in 5,000), so usual drift does not put us ahead. */
    private static final long DRIFT_DIVISOR = 5_000;
    /** Of the time that a clock counts while it is slewed as fast as chrony can, one part in so many has not passed. */
    private static final long SLEW_DIVISOR = 13;

    /** After this long without an answer, a retry also asks whether the standby has taken over. */
    private static final long OVERDUE_US = 100_000;
    /** A takeover is over by now. After a later one, the standby calls the viewers that it knows. */
    private static final long TAKEOVER_US = 500_000;

    private static final long LOST_US = 2_000_000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final int NO_REQUEST = -1;

    private final SessionHost host;
    private final int site;
    private final long viewer;
    private final long key0;
    private final long key1;
    private final byte[] claims;
    private final String device;
    private final CheckIns checkIns = new CheckIns();

    private boolean welcomed;
    private long clockId;
    private long anchorUs;
    private long anchorSiteUs;
    // When the last useful Tick or Welcome came, and the site time that it bore.
    private long tickUs;
    private long tickSiteUs;
    private long resyncAtUs = NEVER;
    private long followedEpoch;
    /** It has gone to a stand-in or after a name, so the owner of the epoch that it knows may have it back. */
    private boolean mayHaveLeftOwner;
    /** From a redirect to its Welcome. The new agent can take no request or Confirm that is dated on the old one's clock. */
    private boolean moving;

    private long heldNumber;
    /** As long as the agent last took to reply. If it is overloaded, quicker retries would be part of why. */
    private long firstRetryUs = FIRST_RETRY_US;

    private long repliedUs;
    private long resyncPauseUs = RESYNC_US;

    private long nonce;
    private long helloSinceUs;
    private long helloSentUs;
    private long hintedHelloUs = Long.MIN_VALUE / 2;
    private long helloAtUs = NEVER;

    private int wantedChannel = NO_REQUEST;
    private boolean requestMade;
    private boolean requestHeld;
    private boolean heardAnswer;
    private boolean heardPending;
    private long madeUnder;
    private long endsKey;
    private boolean tentative;
    private long requestId;
    private long requestSinceUs;
    private long requestAtUs = NEVER;

    private long measuredAtUs = NEVER;
    private int bandwidthKbps;
    private int receivedKbps;
    private int lossPpm;
    private int burstPackets;
    private RecentLoss.Figures recentLoss = RecentLoss.Figures.NONE;

    public ViewerSession(Ticket ticket, String device, SessionHost host) {
        DatagramKey key = ticket.key();
        this.host = host;
        this.site = ticket.site();
        this.viewer = ticket.viewer();
        this.key0 = key.k0();
        this.key1 = key.k1();
        this.claims = ticket.claimBytes().toByteArray();
        this.device = device;
    }

    /** Whether a request is open. */
    public boolean busy() {
        return wantedChannel != NO_REQUEST;
    }

    /** Whether it has been redirected, and the new agent has not yet welcomed it. */
    boolean isMoving() {
        return moving;
    }

    /** Whether the agent has not replied for so long that its name may be followed elsewhere. */
    boolean hasLostAgent(long nowUs) {
        return helloIsLost(nowUs) || requestIsLost(nowUs);
    }

    /** The host has followed a silent agent's name to another address, where the site may not be. */
    void onNameFollowed() {
        mayHaveLeftOwner = true;
    }

    /** The host has found the agent at another address, so no pause need be sat out. */
    void onAgentFound(long nowUs) {
        helloAtUs = NEVER;
        greet(nowUs);
    }

    /** The number of the newest assignment heard, or 0. */
    public long heldNumber() {
        return heldNumber;
    }

    /** Joins or changes to a channel, or leaves for channel 0, and keeps asking until it is settled. */
    public void request(int channel, long nowUs) {
        request(channel, 0, nowUs);
    }

    /** Unless {@code endedKey} is 0, a leave ends only a session that was last asked for under that key. */
    public void request(int channel, long endedKey, long nowUs) {
        request(channel, endedKey, false, nowUs);
    }

    /** A tentative leave is refused while the site cannot carry it out. Any other waits for that. */
    public void request(int channel, long endedKey, boolean isTentative, long nowUs) {
        if (busy() || channel < 0) {
            throw new IllegalStateException("cannot ask for channel " + channel + (busy() ? " while busy" : ""));
        }
        wantedChannel = channel;
        endsKey = endedKey;
        tentative = isTentative;
        firstRetryUs = nowUs - repliedUs > SLOW_REPLY_COUNTS_US ? FIRST_RETRY_US : firstRetryUs;
        if (welcomed && !moving) {
            sendRequest(nowUs);
        } else {
            greet(nowUs);
        }
    }

    /** Called from {@link SessionHost#onRequest}, it keeps that request from being sent. */
    void holdRequest() {
        requestHeld = true;
        requestAtUs = NEVER;
    }

    /** Sends the request that was held, or else refuses it. */
    void releaseRequest(boolean sends, long nowUs) {
        requestHeld = false;
        requestSinceUs = nowUs;
        if (!sends) {
            requestMade = false;
            wantedChannel = NO_REQUEST;
            host.onSettled(Answer.newBuilder()
                    .setMadeUnder(madeUnder)
                    .setId(requestId)
                    .setOutcome(Answer.Outcome.REFUSED)
                    .setReason(Reason.FORWARDER_DOWN)
                    .build());
        } else if (welcomed && !moving) {
            sendRequest(nowUs);
        }
    }

    /** Keeps the newest measurement, for {@link #writeReport} and for requests. See {@link Measurement}. */
    public void measured(long nowUs, int bandwidthKbps, int receivedKbps, int lossPpm, int burstPackets) {
        long nextUs = measuredAtUs == NEVER ? nowUs : 2 * nowUs - measuredAtUs;
        this.measuredAtUs = nowUs;
        this.bandwidthKbps = bandwidthKbps;
        this.receivedKbps = receivedKbps;
        this.lossPpm = lossPpm;
        this.burstPackets = burstPackets;
        if (nowUs >= resyncAtUs) {
            greet(nowUs);
        }
        bookCheckIn(nextUs, nowUs);
    }

    /** Later reports carry it. */
    public void setRecentLoss(RecentLoss.Figures figures) {
        recentLoss = figures;
    }

    /** Requests carry no measurement until the next one is taken. */
    public void forgetMeasurement() {
        measuredAtUs = NEVER;
    }

    /** The device has slept, so its clock may have stood still. Nothing more is dated until site time is read again. */
    public void onWake(long nowUs) {
        forgetMeasurement();
        if (welcomed) {
            welcomed = false;
            helloAtUs = NEVER;
            greet(nowUs);
        }
    }

    /** Says Hello, so that {@link SessionHost#onAgentLost} follows if the agent has gone. */
    public void doubtAgent(long nowUs) {
        if (welcomed) {
            greet(nowUs);
        }
    }

    /** Encodes the newest measurement for the caller to send. Returns its length, or 0 if it cannot be dated yet. */
    public int writeReport(byte[] into) {
        if (!datable()) {
            return 0;
        }
        Datagrams.writeHeader(into, Datagrams.FROM_VIEWER, site, viewer);
        int at = ReportEncoder.begin(into, clockId, heldNumber);
        at = ReportEncoder.report(
                into,
                at,
                siteMs(measuredAtUs),
                notBeforeMs(measuredAtUs),
                bandwidthKbps,
                receivedKbps,
                lossPpm,
                burstPackets,
                recentLoss);
        return Datagrams.seal(into, at, key0, key1);
    }

    /** Asks the agent for a train, once. See {@link LineProbe}. */
    public void probe(Probe probe) {
        if (welcomed && !moving) {
            send(envelope().setProbe(probe));
        }
    }

    /** Repeats what is unanswered. A call at any other time does no harm. */
    public void onTimer(long nowUs) {
        boolean overdue = (nowUs >= helloAtUs && suspectsTakeover(helloSinceUs, nowUs))
                || (nowUs >= requestAtUs && !heardPending && suspectsTakeover(requestSinceUs, nowUs));
        if (overdue || checkIns.slotHasCome(nowUs)) {
            checkIn(overdue && busy(), nowUs);
        }
        if (nowUs >= helloAtUs) {
            if (helloIsLost(nowUs)) {
                host.onAgentLost();
            }
            sendHello(nowUs);
        }
        if (nowUs >= requestAtUs) {
            if (requestIsLost(nowUs)) {
                host.onAgentLost();
            }
            sendRequest(nowUs);
        }
    }

    /** Takes any datagram; one that is damaged, forged or for another viewer has no effect. */
    public void onDatagram(byte[] data, int length, long nowUs) {
        if (!Datagrams.is(Datagrams.TO_VIEWER, data, length)
                || Datagrams.site(data) != site
                || Datagrams.viewer(data) != viewer) {
            return;
        }
        ToViewer message = Datagrams.readToViewer(data, length);
        if (message != null && message.hasIdentify()) {
            host.onHint(message.getIdentify().getCause());
            if (helloAtUs == NEVER) {
                greetNotBefore(hintedHelloUs + HINTED_HELLO_EVERY_US, nowUs);
                hintedHelloUs = helloSinceUs;
            } else if (nowUs - helloSentUs >= STEADY_RETRY_US && helloAtUs > nowUs + STEADY_RETRY_US) {
                sendHello(nowUs); // the agent is back, and has time for us
            }
        } else if (message != null && Datagrams.verify(key0, key1, data, length)) {
            onMessage(message, nowUs);
        }
    }

    private void onMessage(ToViewer message, long nowUs) {
        boolean synced = message.hasWelcome() && onWelcome(message.getWelcome(), nowUs);
        if (message.getSpareCopy() && message.getAssignment().getNumber() <= heldNumber) {
            return;
        }
        if (message.hasAssignment()) {
            onAssignment(message.getAssignment());
        }
        long epoch = message.getRedirect().getEpoch();
        boolean leaving =
                message.hasRedirect() && (epoch > followedEpoch || (epoch == followedEpoch && mayHaveLeftOwner));
        if (welcomed && !leaving && !moving && (synced || message.hasAssignment())) {
            confirm(nowUs);
        }
        if (synced && busy()) {
            sendRequest(nowUs);
        }
        if (message.hasAnswer()) {
            onAnswer(message.getAnswer(), nowUs);
        }
        if (leaving) {
            moveTo(message.getRedirect(), false, nowUs);
        }
        if (message.hasTick() && message.getTick().getClockId() == clockId) {
            takeTick(message.getTick().getNowMs(), false, nowUs);
        }
        if (message.hasTrain()) {
            host.onTrain(message.getTrain());
        }
        if (message.hasStandby()) {
            onStandby(message.getStandby(), nowUs);
        }
        if (synced) {
            host.onWelcome(message.getWelcome().getLapsed());
            if (message.getWelcome().getShutOut()) {
                host.onShutOut();
            }
        }
    }

    private void confirm(long nowUs) {
        send(envelope().setConfirm(Confirm.newBuilder().setSentMs(siteMs(nowUs))));
    }

    private boolean onWelcome(Welcome welcome, long nowUs) {
        if (helloAtUs == NEVER || welcome.getNonce() != nonce) {
            return false;
        }
        setClock(welcome, nowUs - helloSinceUs, nowUs);
        return true;
    }

    private void setClock(Welcome welcome, long waitedUs, long nowUs) {
        long siteNowUs = welcome.getNowMs() * 1_000;
        boolean slow = waitedUs > SLOW_WELCOME_US;
        // A slewed clock can put the last estimate ahead. It is kept only where a slow Welcome explains that.
        boolean keep = slow && welcomed && welcome.getClockId() == clockId && siteUs(nowUs) <= siteNowUs + waitedUs;
        anchorSiteUs = keep ? Math.max(siteNowUs, siteUs(nowUs)) : siteNowUs;
        anchorUs = nowUs;
        takeTick(welcome.getNowMs(), !keep, nowUs);
        if (moving || welcome.getClockId() != clockId) {
            requestSinceUs = nowUs; // its long pauses were for another agent's sake
        }
        clockId = welcome.getClockId();
        welcomed = true;
        moving = false;
        if (welcome.getEpoch() != 0) {
            // An agent that has been replaced, and does not know it yet, must not call us back.
            followedEpoch = welcome.getEpoch();
            mayHaveLeftOwner = false;
        }
        helloAtUs = NEVER;
        onReplyAfter(waitedUs, nowUs);
        // An agent that stays slow is asked ever more rarely.
        long slowPauseUs = resyncPauseUs == RESYNC_US ? RESYNC_AFTER_SLOW_WELCOME_US : 4 * resyncPauseUs;
        resyncPauseUs = slow ? Math.min(RESYNC_US / 2, slowPauseUs) : RESYNC_US;
        resyncAtUs = nowUs + resyncPauseUs + Math.floorMod(nonce, resyncPauseUs);
    }

    /** One that was held up or replayed proves less than the last. */
    private void takeTick(long siteMs, boolean afresh, long nowUs) {
        if (afresh || siteMs > notBeforeMs(nowUs)) {
            tickSiteUs = siteMs * 1_000;
            tickUs = nowUs;
        }
    }

    private void onAssignment(Assignment assignment) {
        host.onAssignmentHeard(assignment);
        if (assignment.getNumber() > heldNumber) {
            heldNumber = assignment.getNumber();
            host.onAssignment(assignment);
        }
    }

    private void onAnswer(Answer answer, long nowUs) {
        host.onAnswerHeard(answer);
        boolean isFinal = answer.getOutcome() == Answer.Outcome.ADMITTED
                || answer.getOutcome() == Answer.Outcome.REFUSED
                || answer.getReason() == Reason.TOO_OLD;
        if (!requestMade || answer.getMadeUnder() != madeUnder || answer.getId() != requestId) {
            return;
        }
        long waitedUs = nowUs - requestSinceUs;
        if (!heardAnswer) {
            heardAnswer = true;
            onReplyAfter(waitedUs, nowUs);
        }
        if (!isFinal && answer.getReason() != Reason.AGENT_CHANGED) {
            if (!heardPending && !moving) {
                heardPending = true;
                requestAtUs = nowUs + Math.min(LONGEST_RETRY_US, Math.max(FIRST_PENDING_RETRY_US, waitedUs));
                host.wakeAt(requestAtUs);
            }
            return;
        }
        requestMade = false;
        requestAtUs = NEVER;
        if (tentative && answer.getReason() == Reason.TOO_OLD) {
            greet(nowUs); // our estimate of site time may lag, and then the next would look old too
        }
        if (answer.getReason() != Reason.AGENT_CHANGED) {
            wantedChannel = NO_REQUEST;
            host.onSettled(answer);
        } else if (welcomed && !moving) {
            sendRequest(nowUs);
        }
    }

    private void onReplyAfter(long waitedUs, long nowUs) {
        repliedUs = nowUs;
        long longestUs = Math.min(STEADY_RETRY_US, FIRST_RETRY_GROWTH * firstRetryUs);
        firstRetryUs = Math.min(longestUs, Math.max(FIRST_RETRY_US, waitedUs));
    }

    private void bookCheckIn(long ifDueByUs, long nowUs) {
        if (welcomed && checkIns.isDue(ifDueByUs) && host.hasStandby()) {
            host.wakeAt(checkIns.bookSlot(nowUs, siteUs(nowUs)));
        }
    }

    private void onStandby(Standby standby, long nowUs) {
        if (standby.getNonce() == 0) {
            if (checkIns.onAnnounced(standby)) {
                host.onStandbys(Stream.concat(Stream.of(standby.getAddress()), standby.getOthersList().stream())
                        .flatMap(address -> parse(address).stream())
                        .toList());
                // Until it has checked in, no standby can tell it of a cut.
                bookCheckIn(nowUs, nowUs);
            }
        } else if (checkIns.onAnswer(standby, nowUs) && standby.getStandsIn()) {
            moveTo(
                    Redirect.newBuilder()
                            .setAddress(standby.getAddress())
                            .setEpoch(followedEpoch)
                            .build(),
                    true,
                    nowUs);
        }
    }

    private void moveTo(Redirect call, boolean standIn, long nowUs) {
        parse(call.getAddress()).ifPresent(agent -> {
            // A session that has had no epoch could be shown any recording.
            boolean mayTakeWelcome = call.hasWelcome() && followedEpoch != 0 && call.getEpoch() > followedEpoch;
            followedEpoch = call.getEpoch();
            mayHaveLeftOwner = standIn;
            host.onRedirect(agent);
            checkIns.restart();
            moving = true;
            requestAtUs = NEVER;
            helloAtUs = NEVER;
            if (mayTakeWelcome && welcomed && !host.isRelayed() && host.hasFoundAgent()) {
                arrive(call, nowUs);
            } else {
                greet(nowUs);
            }
        });
    }

    /** A call that was held up only puts site time behind, which makes reports look older, and the agent then asks for a Hello. */
    private void arrive(Redirect call, long nowUs) {
        setClock(call.getWelcome(), 0, nowUs);
        confirm(nowUs);
        if (busy()) {
            sendRequest(nowUs);
        }
        if (call.hasStandby()) {
            onStandby(call.getStandby(), nowUs);
        }
        host.onWelcome(call.getWelcome().getLapsed());
    }

    private static Optional<Address> parse(String address) {
        try {
            return Optional.of(Address.parse(address));
        } catch (BadInputException e) {
            return Optional.empty();
        }
    }

    private boolean helloIsLost(long nowUs) {
        return helloAtUs != NEVER && nowUs - helloSinceUs >= LOST_US;
    }

    private boolean requestIsLost(long nowUs) {
        return requestAtUs != NEVER && !heardPending && nowUs - requestSinceUs >= LOST_US;
    }

    private boolean suspectsTakeover(long sinceUs, long nowUs) {
        long waitedUs = nowUs - sinceUs;
        return waitedUs >= OVERDUE_US && (waitedUs < TAKEOVER_US + firstRetryUs || checkIns.isDue(nowUs));
    }

    private void checkIn(boolean waiting, long nowUs) {
        if (host.hasStandby()) {
            CheckIn.Builder checkIn = CheckIn.newBuilder()
                    .setClaims(ByteString.copyFrom(claims))
                    .setNonce(checkIns.onSending(host, nowUs))
                    .setWaiting(waiting)
                    .setSentMs(welcomed ? siteMs(nowUs) : 0);
            host.sendToStandbys(checkIns.recipients(), write(envelope().setCheckIn(checkIn)));
        }
    }

    private void greet(long nowUs) {
        greetNotBefore(nowUs, nowUs);
    }

    private void greetNotBefore(long atUs, long nowUs) {
        if (helloAtUs != NEVER) {
            return;
        }
        nonce = host.nonce();
        helloSinceUs = Math.max(atUs, nowUs);
        resyncAtUs = NEVER;
        if (atUs > nowUs) {
            helloAtUs = atUs;
            host.wakeAt(atUs);
        } else {
            sendHello(nowUs);
        }
    }

    private void sendHello(long nowUs) {
        helloSentUs = nowUs;
        helloAtUs = retryAt(helloSinceUs, nowUs);
        send(FromViewer.newBuilder()
                .setHello(Hello.newBuilder()
                        .setClaims(ByteString.copyFrom(claims))
                        .setNonce(nonce)
                        .setRelayed(host.isRelayed())));
    }

    private void sendRequest(long nowUs) {
        boolean first = !requestMade;
        if (first) {
            requestId = Math.max(siteUs(nowUs), madeUnder == clockId ? requestId + 1 : 1);
            madeUnder = clockId;
            requestSinceUs = nowUs;
            requestMade = true;
            heardAnswer = false;
        }
        Request.Builder builder = Request.newBuilder()
                .setMadeUnder(madeUnder)
                .setId(requestId)
                .setChannel(wantedChannel)
                .setEndsKey(endsKey)
                .setTentative(tentative)
                .setDevice(device);
        Report report = newestReport();
        Request request = (report == null ? builder : builder.setReport(report)).build();
        if (first) {
            host.onRequest(request);
        }
        if (requestHeld) {
            return;
        }
        heardPending = false;
        requestAtUs = retryAt(requestSinceUs, nowUs);
        send(envelope().setRequest(request));
    }

    private @Nullable Report newestReport() {
        if (!datable()) {
            return null;
        }
        Report.Builder report = Report.newBuilder()
                .setMeasuredMs(siteMs(measuredAtUs))
                .setNotBeforeMs(notBeforeMs(measuredAtUs))
                .setLossPpm(lossPpm)
                .setBurstPackets(burstPackets);
        if (bandwidthKbps != Measurement.UNKNOWN) {
            report.setBandwidthKbps(bandwidthKbps);
        }
        if (receivedKbps != Measurement.UNKNOWN) {
            report.setReceivedKbps(receivedKbps);
        }
        return report.build();
    }

    /** Pauses double up to a second, and then grow more slowly. If they stopped there, a crowd could keep an agent down. */
    private long retryAt(long sinceUs, long nowUs) {
        long waitedUs = nowUs - sinceUs;
        long limitUs = busy() ? LONGEST_RETRY_IF_BUSY_US : LONGEST_RETRY_US;
        long longestUs = Math.min(limitUs, Math.max(STEADY_RETRY_US, waitedUs / 2));
        long atUs = nowUs + Math.min(longestUs, Math.max(firstRetryUs, waitedUs));
        host.wakeAt(atUs);
        return atUs;
    }

    private boolean datable() {
        return welcomed && measuredAtUs != NEVER && siteUs(measuredAtUs) >= 0;
    }

    private long siteMs(long atUs) {
        return siteUs(atUs) / 1_000;
    }

    /** Never 0, which would leave it out. */
    private long notBeforeMs(long atUs) {
        long elapsedUs = atUs - tickUs;
        return Math.max(1, (tickSiteUs + elapsedUs - Math.abs(elapsedUs) / SLEW_DIVISOR) / 1_000);
    }

    private long siteUs(long atUs) {
        long elapsedUs = atUs - anchorUs;
        return anchorSiteUs + elapsedUs - Math.abs(elapsedUs) / DRIFT_DIVISOR;
    }

    private FromViewer.Builder envelope() {
        return FromViewer.newBuilder().setClockId(clockId).setHeldNumber(heldNumber);
    }

    private void send(FromViewer.Builder message) {
        host.send(write(message));
    }

    private int write(FromViewer.Builder message) {
        return Datagrams.write(host.buffer(), site, viewer, message.build(), new DatagramKey(key0, key1));
    }
}
