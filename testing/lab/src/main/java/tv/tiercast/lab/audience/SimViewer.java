package tv.tiercast.lab.audience;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.client.KnownAgents;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.ViewerSession;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.audience.Counts.Picture;
import tv.tiercast.lab.link.ProbedLine;
import tv.tiercast.lab.link.ViewerLink;
import tv.tiercast.lab.optimum.Demand;
import tv.tiercast.lab.population.Habits;
import tv.tiercast.lab.population.LastMileEvents;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;

/**
 * One simulated viewer, second by second: it measures its true link, judges its picture, reports, and follows its
 * habits. Its requests are the business of its {@link Requester}.
 */
final class SimViewer {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long UNPLANNED = Long.MIN_VALUE;
    /** Habits are drawn from this long ago, so that some viewers begin in the middle of a surfing run. */
    private static final double HABITS_LEAD_S = 30;

    private static final double PPM = 1e6;
    private static final long NAT_MEMORY_US = 30_000_000;

    final SimSite site;
    final long id;
    final int rank;

    private final int device;
    private final int phaseMs;
    private final DatagramPort socket;
    private final boolean paced;
    private final boolean sharesLine;
    private final ViewerLink link;
    private final @Nullable ProbedLine probe;
    private int probedKbps;
    private final Requester requester;
    private ViewerSession session;
    private final long[] trail = ReportTrail.create();
    private KnownAgents agents;
    // It sits behind a NAT, which lets in only its agent, and for a while the others that it last wrote to.
    private List<InetSocketAddress> alsoOpenTo = List.of();
    private long openUntilUs;

    private long bounds = TrailBounds.NONE;
    private int heldChannel;
    private int heldKbps;
    private int heldTier;
    /** Whether the tier reaches the viewer's minimum score when nothing is lost. */
    private boolean heldEnough;

    private long measuredUs;
    private long zapAtUs = UNPLANNED;
    private long leaveAtUs = NEVER;
    private boolean present = true;
    private long asleepSinceUs = NEVER;
    private long sleptUs;

    SimViewer(SimSite site, ViewerProfile profile, Ticket ticket) {
        this.site = site;
        this.id = profile.id();
        this.rank = Priorities.rank(profile.priority());
        this.device = site.lane.population.lineup().device(profile.device());
        this.paced = profile.paced();
        this.sharesLine = site.lane.population.scenario().sites().screensPerLine() > 1;
        this.link = profile.link();
        this.probe =
                paced && site.lane.population.scenario().reports().probing() ? new ProbedLine(site.lane.random) : null;
        this.agents = site.agents;
        this.requester = new Requester(this, ticket, profile);
        this.session = requester.session();
        this.phaseMs = site.lane.beat.nextPhaseMs();
        this.socket = site.port.socketFor(phaseMs);
    }

    /** Whether it still wants a picture. */
    boolean present() {
        return present;
    }

    /** The channel that it is on, or has last asked for. */
    int channel() {
        return requester.channel();
    }

    void arrive(long dueUs, boolean ofFirstAudience) {
        Pacer pacer = site.lane.pacer;
        long lastUs = pacer.enrol(this, phaseMs);
        measure(lastUs, pacer.second(lastUs), false);
        requester.join(dueUs, ofFirstAudience);
    }

    void tune(int channel, long dueUs) {
        if (present && !isAsleep() && channel != channel()) {
            requester.tune(channel, dueUs);
        }
    }

    /** As a Java player does it, with a new session. One that sleeps, or waits for an answer, keeps its ticket. */
    void renewTicket() {
        long dueUs = site.lane.pacer.dueUs();
        if (!isAsleep() && !session.busy() && site.lane.mayAsk(dueUs)) {
            requester.useTicket(site.renewedTicket(id, Priorities.ofRank(rank)));
            session = requester.session();
            requester.tune(channel(), dueUs);
        }
    }

    /** Returns false if it had left already, or may not leave now. */
    boolean depart(long dueUs) {
        if (!present || !site.lane.mayAsk(dueUs)) {
            return false;
        }
        present = false;
        site.lane.gauges.viewers--;
        requester.leave(dueUs);
        return true;
    }

    void onTold(Assignment assignment) {
        if (probe != null) {
            probe.onAssignment(assignment.getKbps(), assignment.getReason());
        }
    }

    /** What the forwarder delivers from now on. */
    void hold(int channel, int kbps) {
        heldChannel = channel;
        heldKbps = kbps;
        Lineup lineup = site.lane.population.lineup();
        Ladder ladder = lineup.ladder(channel);
        heldTier = ladder == null ? -1 : ladder.tierOf(kbps);
        heldEnough = ladder != null && heldTier >= 0 && ladder.score(device, heldTier) >= lineup.minScore(rank);
    }

    /** Reads, to no other end, the objects that {@link #onSecond} will. */
    long touchState(long dueUs) {
        return session.heldNumber()
                + (session.busy() ? 1 : 0)
                + trail[ReportTrail.slot(dueUs)]
                + link.burstPackets()
                + site.uplink.capacityKbps();
    }

    /** Reads, to no other end, the part of the link's tape that {@link #onSecond} will. */
    long touchLink(int second) {
        return (long) link.bandwidthKbps(second) + link.lossPpm(second) + site.lastMile[device].addedLossPpm();
    }

    /** Returns false once it need not be called again. */
    boolean onSecond(long dueUs, int second) {
        if (isAsleep() && !site.lane.mayAsk(dueUs)) {
            wake(); // in time to hear its last assignment
        }
        if (present && dueUs > measuredUs && isAsleep()) {
            measuredUs = dueUs;
            ReportTrail.skip(trail, dueUs);
            recordBounds();
        } else if (present && dueUs > measuredUs) {
            measure(dueUs, second, true);
            if (Math.min(zapAtUs, leaveAtUs) < dueUs + Pacer.US_PER_SECOND && site.lane.habitsRun()) {
                planNextSecond(dueUs);
            }
        }
        return present;
    }

    void onDatagram(InetSocketAddress from, byte[] data, int length) {
        boolean natOpen =
                from.equals(agents.agent()) || (alsoOpenTo.contains(from) && site.lane.inbox.clockUs() < openUntilUs);
        if (natOpen && !isAsleep()) {
            // Heard when a late lane gets to it, a Welcome would make all the viewer's reports look late from then on.
            session.onDatagram(data, length, site.lane.inbox.nowUs() - site.lane.inbox.waitedUs() - sleptUs);
        }
    }

    void onTimer() {
        if (!isAsleep()) {
            session.onTimer(ownClockUs());
        }
    }

    /** Returns false if it is asleep already, or waits for an answer. It is left to the agent to mend its clock. */
    boolean fallAsleep() {
        if (isAsleep() || session.busy()) {
            return false;
        }
        asleepSinceUs = site.lane.inbox.clockUs();
        session.forgetMeasurement();
        site.record(event().setAsleep(true));
        return true;
    }

    /** Half of those who wake a device do it by asking for a channel. */
    void zapOnWaking() {
        AudienceLane lane = site.lane;
        if (lane.random.nextBoolean()) {
            tune(lane.population.habits().nextChannel(channel(), lane.random), lane.pacer.dueUs());
        }
    }

    long ownClockUs() {
        return Math.min(asleepSinceUs, site.lane.inbox.clockUs()) - sleptUs;
    }

    long labTimeUs(long ownUs) {
        return ownUs + sleptUs;
    }

    private boolean isAsleep() {
        return asleepSinceUs != NEVER;
    }

    void wake() {
        if (isAsleep()) {
            sleptUs += site.lane.inbox.clockUs() - asleepSinceUs;
            asleepSinceUs = NEVER;
            site.record(event().setAsleep(false));
            requester.resetTimers();
        }
    }

    void sendMessage(int length) {
        boolean withReport = session.busy() && carriesReport(length);
        if (site.port.sendMessage(socket, agents.agent(), length) && withReport) {
            ReportTrail.markSent(trail, measuredUs, Math.max(measuredUs, site.lane.inbox.nowUs()));
            recordBounds();
        }
    }

    /** A Hello or a Confirm may go while a request is open, and has no measurement in it. */
    private boolean carriesReport(int length) {
        FromViewer message = Datagrams.readFromViewer(site.lane.buffer, length);
        return message != null && message.getRequest().hasReport();
    }

    void redirect(Address next) {
        InetSocketAddress before = agents.agent();
        share(agents.movedTo(site.port.resolve(next)));
        if (!agents.agent().equals(before)) {
            openTo(List.of(before));
        }
    }

    void onStandbys(List<Address> standbys) {
        share(agents.withStandbys(standbys.stream().map(site.port::resolve).toList()));
    }

    boolean hasStandby() {
        return !agents.others().isEmpty();
    }

    void sendToStandbys(int count, int length) {
        openTo(agents.standbys(count));
        alsoOpenTo.forEach(standby -> site.port.sendMessage(socket, standby, length));
    }

    /** A site's viewers share one record, which then stays in the processor's cache. */
    private void share(KnownAgents next) {
        site.agents = next.equals(site.agents) ? site.agents : next;
        agents = site.agents;
    }

    private void openTo(List<InetSocketAddress> addresses) {
        alsoOpenTo = addresses;
        openUntilUs = site.lane.inbox.clockUs() + NAT_MEMORY_US;
    }

    void recordRecentReports(long number) {
        site.record(event().setReports(ReportTrail.describe(trail, paced, measuredUs, site.lane.inbox.nowUs())
                .setNumber(number)));
    }

    void recordUnsent() {
        requester.recordUnsent();
    }

    SiteEvent.Builder event() {
        return site.event().setViewer(id);
    }

    private void measure(long atUs, int second, boolean watched) {
        LastMileEvents events = site.lastMile[device];
        int bandwidthKbps = events.bandwidthKbps(link.bandwidthKbps(second));
        int ownLossPpm = events.lossPpm(link.lossPpm(second));
        int loadKbps = sharesLine ? lineLoadKbps() : heldKbps;
        int receivedKbps = loadKbps <= bandwidthKbps ? heldKbps : (int) ((long) heldKbps * bandwidthKbps / loadKbps);
        int lossPpm = ViewerLink.lossOnTierPpm(heldKbps == 0 ? 0 : loadKbps, bandwidthKbps, ownLossPpm);
        double feedLoss = heldKbps == 0 ? 0 : site.feedLosses.share(heldChannel);
        receivedKbps -= (int) (receivedKbps * feedLoss);
        lossPpm += (int) ((PPM - lossPpm) * feedLoss);
        int seenLossPpm = ownLossPpm + (int) ((PPM - ownLossPpm) * feedLoss);
        boolean dropped = false;
        if (heldKbps > 0 && site.uplink.overloadedBefore(atUs)) {
            int precedence = site.table.precedence(heldChannel, heldKbps);
            dropped = site.uplink.dropsAt(atUs, precedence);
            lossPpm += (int) ((PPM - lossPpm) * Math.min(1, site.uplink.lossBefore(atUs, precedence)));
        }
        if (site.isStopped(heldChannel, heldKbps)) {
            receivedKbps = 0;
            lossPpm = 0;
            dropped = true;
        }
        int reportedKbps = paced ? Measurement.UNKNOWN : bandwidthKbps;
        if (probe != null) {
            Measurement seen = new Measurement(reportedKbps, receivedKbps, lossPpm, link.burstPackets());
            reportedKbps = probe.report(seen, bandwidthKbps).bandwidthKbps();
        }
        measuredUs = atUs;
        session.measured(atUs - sleptUs, reportedKbps, receivedKbps, lossPpm, link.burstPackets());
        int delayMs = AgentPort.LOST;
        if (watched) {
            site.lane.counts.countSecond(rank, picture(bandwidthKbps - (loadKbps - heldKbps), seenLossPpm, dropped));
            int length = session.writeReport(site.lane.buffer);
            if (length > 0) {
                delayMs = site.port.sendReport(socket, agents.agent(), length, atUs, events.reportDelayMs());
            }
        }
        ReportTrail.put(trail, atUs, paced ? receivedKbps : bandwidthKbps, lossPpm, delayMs);
        if (watched) {
            recordBounds();
        }
        // Or a request would carry a fresh measurement past the delay.
        if (events.reportDelayMs() > 0) {
            session.forgetMeasurement();
        }
    }

    /** The groups that the screens on its line hold, each once. */
    private int lineLoadKbps() {
        Population population = site.lane.population;
        int first = population.firstOnLine(ViewerProfile.indexOf(id));
        return IntStream.range(first, first + population.scenario().sites().screensPerLine())
                .mapToObj(index -> site.viewer(ViewerProfile.id(site.number, index)))
                .filter(Objects::nonNull)
                .map(screen -> List.of(screen.heldChannel, screen.heldKbps))
                .distinct()
                .mapToInt(group -> group.get(1))
                .sum();
    }

    private void recordBounds() {
        long next = TrailBounds.next(
                bounds,
                trail,
                measuredUs,
                paced,
                sharesLine ? TrailBounds.SHARED : heldEnough ? heldKbps : TrailBounds.SHORT);
        int nextProbedKbps = probe != null && sharesLine ? probe.leastKbps() : 0;
        if (next != bounds || nextProbedKbps != probedKbps) {
            bounds = next;
            probedKbps = nextProbedKbps;
            // It may wait behind arrivals that record newer bounds, and must not then put older ones back.
            site.lane.inbox.inOrder(atUs -> site.record(event().setBounds(TrailBounds.describe(bounds, paced)
                    .setProbedKbps(probedKbps)
                    .setPhaseMs(Math.floorMod(Math.floorDiv(measuredUs, 1_000), Pacer.MS_PER_SECOND)))));
        }
    }

    private Picture picture(int bandwidthKbps, int lossPpm, boolean dropped) {
        // A real bridge goes on without its forwarder.
        if (!site.watch.flowing() && site.lane.population.scenario().video() == null) {
            return Picture.FORWARDER_DOWN;
        } else if (heldChannel == 0) {
            return Picture.NOT_ADMITTED;
        } else if (heldKbps == 0) {
            return Picture.PARKED;
        } else if (heldKbps > bandwidthKbps) {
            return Picture.STARVED;
        } else if (dropped) {
            return Picture.DROPPED;
        }
        return atGoal(bandwidthKbps, lossPpm) ? Picture.AT_GOAL : Picture.BELOW_GOAL;
    }

    private boolean atGoal(int bandwidthKbps, int lossPpm) {
        if (heldEnough && lossPpm == 0) {
            return true;
        }
        Lineup lineup = site.lane.population.lineup();
        Ladder ladder = lineup.ladder(heldChannel);
        if (ladder == null || heldTier < 0) {
            return false;
        }
        double lossEvents = lossPpm / PPM / Math.max(1, link.burstPackets());
        Demand demand = Demand.of(lineup, ladder, rank, device, bandwidthKbps, lossEvents);
        return demand.score(heldTier) >= demand.goal();
    }

    private void planNextSecond(long nowUs) {
        AudienceLane lane = site.lane;
        Habits habits = lane.population.habits();
        if (zapAtUs == UNPLANNED) {
            double waitS = habits.firstZapS(lane.random) - HABITS_LEAD_S;
            while (waitS < 0) {
                waitS += habits.nextZapS(lane.random);
            }
            zapAtUs = after(nowUs, waitS);
            leaveAtUs = after(nowUs, habits.stayS(lane.random));
        }
        long untilUs = nowUs + Pacer.US_PER_SECOND;
        for (; zapAtUs < untilUs; zapAtUs = after(zapAtUs, habits.nextZapS(lane.random))) {
            lane.pacer.promptlyAt(zapAtUs, () -> tune(habits.nextChannel(channel(), lane.random), lane.pacer.dueUs()));
        }
        if (leaveAtUs < untilUs) {
            lane.pacer.at(leaveAtUs, this::makeWay);
            leaveAtUs = after(leaveAtUs, habits.stayS(lane.random));
        }
    }

    private void makeWay() {
        long dueUs = site.lane.pacer.dueUs();
        if (depart(dueUs)) {
            site.arrive(site.nextProfile(), dueUs);
        }
    }

    private static long after(long fromUs, double waitS) {
        return Double.isInfinite(waitS) ? NEVER : fromUs + BudgetSchedule.micros(waitS);
    }
}
