package tv.tiercast.lab.audience;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.client.KnownAgents;
import tv.tiercast.client.Viewer;
import tv.tiercast.lab.audience.wire.Drops;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/** The UDP ports that the viewers of one route share, and the access network that loses, delays and repeats. */
final class AgentPort {
    /** What {@link #sendReport} returns for a report that will never arrive. */
    static final int LOST = -1;

    private static final int LONGEST_ECHO_MS = 200;

    /** A storm tells all of a route's viewers at once, and a socket holds no more. */
    private static final int VIEWERS_PER_SOCKET = 2_000;

    private final UnreadLog unread;
    private final AudienceLane lane;
    private final KnownAgents agents;
    private final List<DatagramPort> sockets = new ArrayList<>();
    private final Scenario.Reports reports;
    private final double messagesLost;
    private final Int2ObjectOpenHashMap<SimSite> sites = new Int2ObjectOpenHashMap<>();
    private final Map<Address, InetSocketAddress> resolved = new HashMap<>();
    private long droppedHere;

    AgentPort(Network network, Loop loop, AudienceLane lane, SiteRoute route, SocketDrops drops) {
        this.lane = lane;
        this.unread = new UnreadLog(lane, drops);
        InetSocketAddress agent = resolve(route.agent());
        if (agent.isUnresolved()) {
            throw new BadInputException("the agent's host '" + route.agent().host() + "' is not known");
        }
        this.agents = new KnownAgents(agent, route.standby() == null ? List.of() : List.of(resolve(route.standby())));
        this.reports = lane.population.scenario().reports();
        this.messagesLost = lane.population.scenario().messagesLost();
        double viewers =
                route.sites().stream().mapToDouble(lane.population::mostViewers).sum();
        while (sockets.size() <= viewers / VIEWERS_PER_SOCKET) {
            int index = sockets.size();
            sockets.add(network.bind(
                    Viewer.localAddressFor(agent),
                    loop,
                    (from, data, length) -> onDatagram(sockets.get(index), from, data, length)));
            sockets.get(index).noteWaits();
        }
    }

    void add(SimSite site) {
        sites.put(site.number, site);
        unread.add(site.number);
    }

    /** See {@link UnreadLog#onDrops}. */
    void onDrops(Map<Integer, Long> byPort, long fromUs, long untilUs) {
        unread.onDrops(byPort, fromUs, untilUs);
        sockets.forEach(
                socket -> droppedHere += byPort.getOrDefault(socket.address().port(), 0L));
    }

    void onDropsElsewhere(Drops drops) {
        unread.onDropsElsewhere(drops);
    }

    void finish(Tally.Builder tally) {
        unread.finish(tally.setDroppedAtViewers(tally.getDroppedAtViewers() + droppedHere));
    }

    KnownAgents agents() {
        return agents;
    }

    InetSocketAddress resolve(Address address) {
        return resolved.computeIfAbsent(address, Address::resolve);
    }

    /** For a viewer that reports at this millisecond. Those of a beat share a socket, so that their reports fill bundles. */
    DatagramPort socketFor(int phaseMs) {
        return sockets.get(phaseMs / lane.beat.periodMs() % sockets.size());
    }

    /** Sends what is in the lane's buffer, unless it is lost. Returns whether it went. */
    boolean sendMessage(DatagramPort from, InetSocketAddress to, int length) {
        boolean goes = lane.random.nextDouble() >= messagesLost;
        if (goes) {
            send(from, to, lane.buffer, length);
        }
        return goes;
    }

    /** Sends the report in the lane's buffer, and returns by how many milliseconds it is delayed, or {@link #LOST}. */
    int sendReport(DatagramPort from, InetSocketAddress to, int length, long measuredUs, int leastDelayMs) {
        double fate = lane.random.nextDouble();
        if (fate < reports.lost()) {
            return LOST;
        }
        int delayMs = leastDelayMs;
        if (fate < reports.lost() + reports.late()) {
            delayMs += lane.beat.delayMs((int) (lane.random.nextDouble() * reports.lateMaxS() * Pacer.MS_PER_SECOND));
        }
        sendCopy(from, to, length, measuredUs, delayMs);
        if (lane.random.nextDouble() < reports.duplicated()) {
            sendCopy(from, to, length, measuredUs, delayMs + lane.beat.delayMs(lane.random.nextInt(LONGEST_ECHO_MS)));
        }
        return delayMs;
    }

    private void sendCopy(DatagramPort from, InetSocketAddress to, int length, long measuredUs, int delayMs) {
        lane.counts.countReport(); // also one that the scenario delays past its end
        if (delayMs == 0) {
            emitReport(from, to, lane.buffer, length);
        } else {
            byte[] copy = Arrays.copyOf(lane.buffer, length);
            lane.pacer.at(measuredUs + delayMs * 1_000L, () -> emitReport(from, to, copy, copy.length));
        }
    }

    private void emitReport(DatagramPort from, InetSocketAddress to, byte[] data, int length) {
        unread.onReport(to);
        send(from, to, data, length);
    }

    private void send(DatagramPort socket, InetSocketAddress to, byte[] data, int length) {
        if (reports.bundled()) {
            socket.sendBundled(to, data, length);
        } else {
            socket.send(to, data, length);
        }
    }

    private void onDatagram(DatagramPort socket, InetSocketAddress from, byte[] data, int length) {
        if (Datagrams.framed(length) && lane.random.nextDouble() >= messagesLost) {
            byte[] copy = Arrays.copyOf(data, length);
            lane.inbox.addAfter(socket.waitedUs(), () -> hear(from, copy));
        }
    }

    private void hear(InetSocketAddress from, byte[] data) {
        SimSite site = sites.get(Datagrams.site(data));
        SimViewer viewer = site == null ? null : site.viewer(Datagrams.viewer(data));
        if (viewer != null) {
            viewer.onDatagram(from, data, data.length);
        }
    }
}
