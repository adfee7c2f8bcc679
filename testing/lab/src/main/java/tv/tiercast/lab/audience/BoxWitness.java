package tv.tiercast.lab.audience;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.RecentReports;
import tv.tiercast.checker.history.ReportBounds;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/**
 * Stands between a real relay and its site's agents, and records what the relay says and hears for each box, as a {@link
 * Requester} does for a simulated viewer. The checker then judges boxes like anyone else. Where an agent names
 * another, the relay is given a port of the witness, so that it is still heard after a takeover.
 */
public final class BoxWitness {
    /** Where the relay is told that the agent is. A run with video has a network to itself. */
    public static final Address ADDRESS = new Address("127.0.0.2", 7500);

    private static final Address ANY_PORT = new Address(ADDRESS.host(), 0);

    private static final long REPORTS_KEPT_US = 8_000_000;

    private record SeenReport(long atUs, Report report) {}

    private final SimSite site;
    /** In the order in which they were first named. Each has the tap of the same index. */
    private final List<InetSocketAddress> agents = new ArrayList<>();

    private final List<Tap> taps;
    private final Map<Long, WatchedBox> boxes = new HashMap<>();

    BoxWitness(SimSite site, Network network, Loop loop) {
        this.site = site;
        site.lane.population.boxes().forEach(profile -> boxes.put(profile.id(), new WatchedBox(profile)));
        agents.add(site.agents.agent());
        taps = IntStream.range(0, site.lane.population.scenario().agentsPerSite())
                .mapToObj(index -> new Tap(index, network, loop))
                .toList();
    }

    /** Call just before a move is recorded. */
    void onMove(long viewer, long number) {
        WatchedBox box = boxes.get(viewer);
        if (box != null) {
            RecentReports.Builder recent = RecentReports.newBuilder().setNumber(number);
            box.reports.forEach(each -> recent.addMeasuredAgoUs((int) (site.lane.inbox.nowUs() - each.atUs))
                    .addDelayMs(0)
                    .addBandwidthKbps(each.report.getBandwidthKbps())
                    .addLossPpm(each.report.getLossPpm()));
            site.record(box.event().setReports(recent));
        }
    }

    private String standIn(String agent) {
        if (agent.isEmpty()) {
            return agent;
        }
        InetSocketAddress real = Address.parse(agent).resolve();
        if (!agents.contains(real)) {
            agents.add(real);
        }
        return taps.get(agents.indexOf(real)).towardsRelay.address().toString();
    }

    /** The way to one agent. */
    private final class Tap {
        final int index;
        final DatagramPort towardsRelay;
        final DatagramPort towardsAgent;

        @Nullable
        InetSocketAddress relay;

        Tap(int index, Network network, Loop loop) {
            this.index = index;
            towardsAgent = network.bind(ANY_PORT, loop, (from, data, length) -> fromAgent(data, length));
            towardsRelay = network.bind(index == 0 ? ADDRESS : ANY_PORT, loop, this::fromRelay);
        }

        private void fromRelay(InetSocketAddress from, byte[] data, int length) {
            if (!site.lane.habitsRun()) {
                return; // the history has yet to begin, and the relay will ask again
            }
            relay = from;
            FromViewer message = requireNonNull(Datagrams.readFromViewer(data, length));
            WatchedBox box = requireNonNull(boxes.get(Datagrams.viewer(data)));
            site.lane.inbox.add(() -> box.onSent(message));
            if (message.hasHello()) {
                box.key = site.keyFor(message.getHello().getClaims());
            }
            towardsAgent.send(agents.get(index), data, length);
        }

        private void fromAgent(byte[] data, int length) {
            ToViewer message = Datagrams.readToViewer(data, length);
            WatchedBox box = boxes.get(Datagrams.viewer(data));
            if (message != null && box != null) {
                site.lane.inbox.add(() -> box.onHeard(message));
            }
            if (message == null || box == null || box.key == null || !(message.hasRedirect() || message.hasStandby())) {
                towardsRelay.send(requireNonNull(relay), data, length);
                return;
            }
            byte[] copy = new byte[Datagrams.MAX_BYTES];
            towardsRelay.send(
                    requireNonNull(relay),
                    copy,
                    Datagrams.write(copy, site.number, box.profile.id(), withStandIns(message), box.key));
        }
    }

    private ToViewer withStandIns(ToViewer message) {
        ToViewer.Builder edited = message.toBuilder();
        if (message.hasRedirect()) {
            edited.getRedirectBuilder().setAddress(standIn(message.getRedirect().getAddress()));
        }
        if (message.hasStandby()) {
            edited.getStandbyBuilder()
                    .setAddress(standIn(message.getStandby().getAddress()))
                    .clearOthers()
                    .addAllOthers(message.getStandby().getOthersList().stream()
                            .map(this::standIn)
                            .toList());
        }
        return edited.build();
    }

    private final class WatchedBox {
        final ViewerProfile profile;
        final Deque<SeenReport> reports = new ArrayDeque<>();

        @Nullable
        DatagramKey key;

        long requestId;
        Answer answer = Answer.getDefaultInstance();
        Assignment assignment = Assignment.getDefaultInstance();

        WatchedBox(ViewerProfile profile) {
            this.profile = profile;
        }

        SiteEvent.Builder event() {
            return site.event().setViewer(profile.id());
        }

        void onSent(FromViewer message) {
            Request request = message.getRequest();
            if (message.hasReport()) {
                onReport(message.getReport());
            } else if (message.hasRequest() && request.getId() != requestId) {
                requestId = request.getId();
                if (reports.isEmpty() && request.hasReport()) {
                    onReport(request.getReport());
                }
                site.record(event().setRequest(RequestSent.newBuilder()
                        .setMadeUnder(request.getMadeUnder())
                        .setId(requestId)
                        .setChannel(request.getChannel())
                        .setDueUs(site.lane.inbox.nowUs())
                        .setPriority(profile.priority())
                        .setDevice(request.getDevice())
                        .setJoin(assignment.getChannel() == 0 && request.getChannel() != 0)));
            }
        }

        void onHeard(ToViewer message) {
            if (message.hasAssignment() && !message.getAssignment().equals(assignment)) {
                assignment = message.getAssignment();
                site.record(event().setAssignment(assignment));
            }
            if (message.hasAnswer() && !message.getAnswer().equals(answer)) {
                answer = message.getAnswer();
                site.record(event().setAnswer(answer));
            }
        }

        private void onReport(Report report) {
            long nowUs = site.lane.inbox.nowUs();
            reports.removeIf(each -> nowUs - each.atUs > REPORTS_KEPT_US);
            reports.add(new SeenReport(nowUs, report));
            site.record(event().setBounds(ReportBounds.newBuilder()
                    .setLeastKbps(reports.stream()
                            .mapToInt(each -> each.report.getBandwidthKbps())
                            .min()
                            .orElse(0))
                    .setLossPpm(reports.stream()
                            .mapToInt(each -> each.report.getLossPpm())
                            .max()
                            .orElse(0))
                    .setPhaseMs(Math.floorMod(nowUs / 1_000, Pacer.MS_PER_SECOND))));
        }
    }
}
