package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork.DatagramFaults;
import tv.tiercast.simulator.World;

/** After a fault one controller may lead every shard, near its limit. Its queue drains only if the sites do not answer it with more. */
class SparedLeaderTest {
    private static final String FLEET = """
            duration_s: 24
            round_trip_ms: 10
            sites: {count: 2, viewers: 20, spread: 0}
            turnover_per_hour: 0
            """;
    private static final String IDLE = FLEET + "zaps_per_hour: 0\n";
    private static final String FAILOVER = FLEET + """
            zaps_per_hour: 1800
            events: [{at_s: 10, do: pause, node: leader-of-site-0, for_s: 1}]
            """;
    private static final String LEADER = "controller-0";
    private static final long TROUBLE_MS = 12_000;

    private final Multiset<String> counts = HashMultiset.create();
    private World world;
    private boolean counting;

    @Test
    void aFollowerIsAskedWhileTheLeadersAnswersQueue() {
        play(
                IDLE,
                14_000,
                24_000,
                (leader, agent) -> world.network().setRoundTrip(leader, agent, Duration.ofMillis(60)));

        assertThat(counts.count("questions to the leader")).isBetween(10, 30);
        assertThat(counts.count("questions")).as("the owners keep their leases").isBetween(120, 160);
    }

    @Test
    void aQuestionOnASlowLinkDrawsNoFurtherOnes() {
        play(IDLE, 14_000, 24_000, (leader, agent) -> world.network().setKbps(leader, agent, 1));

        assertThat(counts.count("questions on the leader's links"))
                .as("each of four agents, once in 4 s")
                .isBetween(8, 12);
    }

    @Test
    void aFailoverPutsNoCopiesOnTheLinks() {
        play(FAILOVER, 5_000, 16_000, (leader, agent) -> {});

        assertThat(counts.count("relayed appends")).isPositive();
        assertThat(counts.count("copies")).isZero();
    }

    /** An agent that starts in such a queue takes it for the length of its path. */
    @Test
    void copiesEndAfterALossInAQueueThatLinksAndDatagramsShare() {
        play(
                FLEET.replace("round_trip_ms: 10", "round_trip_ms: 800") + "zaps_per_hour: 1800",
                20_000,
                24_000,
                (leader, agent) -> {
                    world.network().setSealedFaults(new DatagramFaults(1, 0, 0, Duration.ZERO));
                    world.after(Duration.ofSeconds(3), () -> world.network().setSealedFaults(DatagramFaults.NONE));
                });

        assertThat(counts.count("appends")).isPositive();
        assertThat(counts.count("copied appends")).isZero();
    }

    @Test
    void theyStillBeginIfDatagramsAreBlockedBehindALongerPath() {
        play(FLEET + "zaps_per_hour: 1800", 16_000, 19_000, (leader, agent) -> {
            world.machines().stream()
                    .filter(SparedLeaderTest::isController)
                    .forEach(controller -> world.network().setRoundTrip(controller, agent, Duration.ofMillis(400)));
            world.after(
                    Duration.ofSeconds(4),
                    () -> world.network().setSealedFaults(new DatagramFaults(1, 0, 0, Duration.ZERO)));
        });

        assertThat(counts.count("copied appends")).isPositive();
    }

    private void play(String scenario, long fromMs, long untilMs, BiConsumer<Machine, Machine> trouble) {
        Simulation simulation = new Simulation(Plot.of(1, scenario), HistoryStore.inMemory());
        world = simulation.world();
        world.after(
                Duration.ofMillis(TROUBLE_MS),
                () -> world.machines().stream()
                        .filter(SparedLeaderTest::isLeader)
                        .forEach(leader -> world.machines().stream()
                                .filter(SparedLeaderTest::isAgent)
                                .forEach(agent -> trouble.accept(leader, agent))));
        world.after(Duration.ofMillis(fromMs), () -> counting = true);
        world.after(Duration.ofMillis(untilMs), () -> counting = false);
        world.network().tapFrames((from, to, frame) -> count(from, to, frame, false));
        world.network().tapLinks((from, to, frame) -> count(from, to, frame, true));
        assertThat(simulation.run().problems()).isEmpty();
    }

    private byte[] count(Machine from, Machine to, byte[] frame, boolean onLink) {
        try {
            if (counting && isAgent(from) && isController(to)) {
                AgentFrame sent = AgentFrame.parseFrom(frame);
                int questions = sent.hasQuestion() ? 1 : 0;
                if (onLink) {
                    counts.add("copies", sent.getHearsNoDatagrams() ? 1 : 0);
                    counts.add("copied appends", sent.getHearsNoDatagrams() && !sent.hasQuestion() ? 1 : 0);
                    counts.add("questions on the leader's links", isLeader(to) ? questions : 0);
                } else {
                    counts.add("questions", questions);
                    counts.add("questions to the leader", isLeader(to) ? questions : 0);
                    for (FromSite message : sent.getMessagesList()) {
                        counts.add("appends", message.hasAppend() ? 1 : 0);
                        counts.add("relayed appends", message.hasAppend() && message.getRelay() ? 1 : 0);
                    }
                }
            }
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
        return frame;
    }

    private static boolean isLeader(Machine machine) {
        return machine.name().equals(LEADER);
    }

    private static boolean isController(Machine machine) {
        return machine.name().startsWith("controller");
    }

    private static boolean isAgent(Machine machine) {
        return machine.name().startsWith("agent");
    }
}
