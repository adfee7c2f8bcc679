package tv.tiercast.lab.conduct;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;

/** Reads from the forwarders' rosters which agent is active at each site that a scenario's faults name. */
public final class ActiveAgents {
    private static final long HEARTBEAT_MS = 1_000;
    private static final long SILENCE_MS = 10_000;

    private final Map<Integer, Node> bySite = new ConcurrentHashMap<>();
    private final Loop loop;
    private final long lagMs;

    /**
     * @param lagMs how late a takeover is noticed. Machines that each fire a fault must not be told apart by its effect.
     */
    public ActiveAgents(Platform platform, Scenario scenario, IntFunction<Address> forwarderOfSite, long lagMs) {
        this.loop = platform.newLoop("rosters");
        this.lagMs = lagMs;
        List<Integer> sites = scenario.events().stream()
                .flatMap(event -> event.action() instanceof Action.OnNode fault
                                && fault.node().kind().isAgent()
                        ? List.of(fault.node().number()).stream()
                        : List.<Integer>of().stream())
                .distinct()
                .toList();
        sites.forEach(site -> {
            Redialer dialer =
                    new Redialer(platform.network(), forwarderOfSite.apply(site), loop, SILENCE_MS, new Reader(site));
            loop.every(HEARTBEAT_MS, MILLISECONDS, () -> {
                Link link = dialer.link();
                if (link != null) {
                    link.send(new byte[0]);
                }
            });
        });
    }

    /** The last that was seen to own the site. Any thread may ask. */
    public Node ofSite(int site, Node first) {
        return bySite.getOrDefault(site, first);
    }

    private final class Reader implements LinkHandler {
        private final int site;
        private long epoch;

        Reader(int site) {
            this.site = site;
        }

        @Override
        public void onOpen(Link link) {
            link.send(ToForwarder.newBuilder()
                    .addCalls(ForwarderCall.newBuilder()
                            .setSite(site)
                            .setWatch(Watch.newBuilder().setRoster(true)))
                    .build()
                    .toByteArray());
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            try {
                FromForwarder.parseFrom(frame).getEventsList().forEach(this::read);
            } catch (InvalidProtocolBufferException e) {
                throw new OperationFailedException("the forwarder of site " + site + " sent a malformed frame", e);
            }
        }

        @Override
        public void onClose(Link link) {}

        private void read(ForwarderEvent event) {
            event.getRoster().getEntriesList().stream()
                    .max(Comparator.comparingLong(entry -> entry.getAttendance().getEpoch()))
                    .filter(entry -> entry.getAttendance().getEpoch() > epoch)
                    .ifPresent(owner -> {
                        epoch = owner.getAttendance().getEpoch();
                        loop.schedule(lagMs, MILLISECONDS, () -> bySite.put(site, Node.agentNamed(owner.getName())));
                    });
        }
    }
}
