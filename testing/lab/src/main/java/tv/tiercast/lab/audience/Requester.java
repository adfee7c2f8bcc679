package tv.tiercast.lab.audience;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.client.SessionHost;
import tv.tiercast.client.ViewerSession;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.runtime.Address;

/**
 * Makes a simulated viewer's requests through the real client, and records them and all that it hears. A request that
 * falls due while another is open waits its turn, and its time is counted from when it was due.
 */
final class Requester implements SessionHost, Runnable {
    private static final int MOST_WAITING = 16;
    private static final long ASK_AGAIN_US = 5_000_000;
    private static final long ASK_AGAIN_AT_START_US = 200_000;
    private static final long LINGER_US = 5_000_000;
    private static final int LEAVE = 0;

    private final SimViewer viewer;
    private final String device;
    private ViewerSession session;
    private @Nullable Wish open;
    private @Nullable Deque<Wish> waiting;
    private boolean sent;
    private boolean inColdStart;
    private boolean retryDue;
    private int wantedChannel;
    private int heardChannel;
    private int heardKbps;
    private long lastAnswerId;
    private int lastOutcome;

    private record Wish(int channel, long dueUs, long lateUs) {}

    /** The latest time, on the viewer's own clock, for which its session has set a timer. */
    private long lastTimerUs = Long.MIN_VALUE;

    Requester(SimViewer viewer, Ticket ticket, ViewerProfile profile) {
        this.viewer = viewer;
        this.device = profile.device();
        this.wantedChannel = profile.channel();
        this.session = new ViewerSession(ticket, device, this);
    }

    ViewerSession session() {
        return session;
    }

    void useTicket(Ticket ticket) {
        session = new ViewerSession(ticket, device, this);
    }

    int channel() {
        return wantedChannel;
    }

    void join(long dueUs, boolean ofFirstAudience) {
        inColdStart = ofFirstAudience;
        ask(wantedChannel, dueUs);
    }

    void tune(int channel, long dueUs) {
        if (lane().mayAsk(dueUs) && (waiting == null || waiting.size() < MOST_WAITING)) {
            wantedChannel = channel;
            ask(channel, dueUs);
        }
    }

    void leave(long dueUs) {
        ask(LEAVE, dueUs);
    }

    void recordUnsent() {
        if (open != null && !sent) {
            record(open, RequestSent.newBuilder());
        }
        if (waiting != null) {
            waiting.forEach(wish -> record(wish, RequestSent.newBuilder()));
        }
    }

    /** The session's timer. It waits behind what has arrived, where the answer may be. */
    @Override
    public void run() {
        lane().inbox.inOrder(atUs -> viewer.onTimer());
    }

    @Override
    public byte[] buffer() {
        return lane().buffer;
    }

    @Override
    public void send(int length) {
        viewer.sendMessage(length);
    }

    @Override
    public long nonce() {
        return lane().nonce();
    }

    @Override
    public void wakeAt(long atUs) {
        lastTimerUs = Math.max(lastTimerUs, atUs);
        lane().pacer.at(viewer.labTimeUs(atUs), this);
    }

    /** The viewer's clock has stood still, so timers that were set before its sleep fire too early, or not at all. */
    void resetTimers() {
        long soonUs = lane().pacer.nowUs() + Pacer.US_PER_SECOND;
        lane().pacer.at(soonUs, this);
        if (lastTimerUs > viewer.ownClockUs() && viewer.labTimeUs(lastTimerUs) > soonUs) {
            wakeAt(lastTimerUs);
        }
    }

    @Override
    public void onRedirect(Address agent) {
        viewer.redirect(agent);
    }

    @Override
    public boolean hasStandby() {
        return viewer.hasStandby();
    }

    @Override
    public void onStandbys(List<Address> standbys) {
        viewer.onStandbys(standbys);
    }

    @Override
    public void sendToStandbys(int count, int length) {
        viewer.sendToStandbys(count, length);
    }

    @Override
    public void onRequest(Request request) {
        lane().coldStart.onWelcomed();
        if (open != null) {
            sent = true;
            // It may also have waited for the lane to get round to a Welcome, or to the answer before it.
            lane().pacer.onRequest(open.dueUs, open.lateUs + lane().inbox.behindUs());
            record(
                    open,
                    RequestSent.newBuilder()
                            .setMadeUnder(request.getMadeUnder())
                            .setId(request.getId()));
        }
    }

    @Override
    public void onAnswerHeard(Answer answer) {
        if (answer.getId() != lastAnswerId || answer.getOutcomeValue() != lastOutcome) {
            lastAnswerId = answer.getId();
            lastOutcome = answer.getOutcomeValue();
            viewer.site.record(viewer.event().setAnswer(answer));
        }
    }

    @Override
    public void onAssignmentHeard(Assignment assignment) {
        if (assignment.getNumber() != session.heldNumber()
                || assignment.getChannel() != heardChannel
                || assignment.getKbps() != heardKbps) {
            viewer.site.record(viewer.event().setAssignment(assignment));
        }
    }

    @Override
    public void onAssignment(Assignment assignment) {
        lane().gauges.admitted += Integer.signum(assignment.getChannel()) - Integer.signum(heardChannel);
        heardChannel = assignment.getChannel();
        heardKbps = assignment.getKbps();
        viewer.onTold(assignment);
        if (heardChannel == 0 && open == null) {
            reconsider();
        }
    }

    @Override
    public void onSettled(Answer answer) {
        boolean refused = answer.getOutcome() == Answer.Outcome.REFUSED;
        boolean left = open != null && open.channel == LEAVE;
        open = null;
        lane().gauges.pending--;
        if (inColdStart && !(refused && passes(answer.getReason()))) {
            inColdStart = false;
            lane().coldStart.onAnswered();
        }
        if (refused && !left && !inColdStart) {
            lane().gauges.refused++;
        }
        if (waiting != null) {
            Wish next = waiting.remove();
            waiting = waiting.isEmpty() ? null : waiting;
            begin(next);
        } else if (left && !refused) {
            lane().pacer.at(lane().pacer.nowUs() + LINGER_US, () -> viewer.site.forget(viewer.id));
        } else if (refused) {
            reconsider();
        }
    }

    /** It is not where it wanted to be. A viewer with a picture stays where it is; any other asks again. */
    private void reconsider() {
        if (viewer.present() && heardChannel != 0) {
            wantedChannel = heardChannel;
        } else if (!retryDue) {
            retryDue = true;
            long pauseUs = inColdStart ? ASK_AGAIN_AT_START_US : ASK_AGAIN_US;
            lane().pacer.at(lane().pacer.nowUs() + pauseUs / 2 + lane().random.nextLong(pauseUs), this::askAgain);
        }
    }

    private void askAgain() {
        retryDue = false;
        long dueUs = lane().pacer.dueUs();
        if (open != null || viewer.present() == (heardChannel != 0)) {
            return;
        }
        if (lane().mayAsk(dueUs)) {
            ask(viewer.present() ? wantedChannel : LEAVE, dueUs);
        } else {
            reconsider();
        }
    }

    private void ask(int channel, long dueUs) {
        Wish wish = new Wish(channel, dueUs, lane().inbox.clockUs() - dueUs);
        lane().gauges.pending++;
        if (open == null) {
            begin(wish);
        } else {
            waiting = waiting == null ? new ArrayDeque<>(2) : waiting;
            waiting.add(wish);
        }
    }

    private void begin(Wish wish) {
        viewer.wake();
        open = wish;
        sent = false;
        session.request(wish.channel, viewer.ownClockUs());
    }

    private void record(Wish wish, RequestSent.Builder request) {
        viewer.site.record(viewer.event()
                .setRequest(request.setChannel(wish.channel)
                        .setDueUs(wish.dueUs)
                        .setPriority(Priorities.ofRank(viewer.rank))
                        .setDevice(device)
                        .setPort(lane().population.port(viewer.id))
                        .addAllPackages(lane().population.packages(Priorities.ofRank(viewer.rank)))
                        .setJoin(heardChannel == 0 && wish.channel != LEAVE)));
    }

    private AudienceLane lane() {
        return viewer.site.lane;
    }

    /** Whether the cause of a refusal is one that a cluster has while it starts. */
    private static boolean passes(Reason reason) {
        return reason == Reason.CUT_OFF
                || reason == Reason.OVERLOAD
                || reason == Reason.FORWARDER_DOWN
                || reason == Reason.TOO_OLD;
    }
}
