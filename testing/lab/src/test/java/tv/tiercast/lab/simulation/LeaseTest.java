package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** What lets a site fall back: a controller's echo of the agent's own recent time, by link or by datagram. */
class LeaseTest {
    /** A site that plans makes no progress until it has a true echo again. */
    private static final long AFTER_THE_CUTS_MS = 25_000;

    private static final String FLEET = """
            duration_s: 20
            round_trip_ms: 10
            sites: {count: 2, viewers: 20, spread: 0}
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
            """;
    private static final String CUTS = FLEET + """
              - {at_s: 6, do: budget, to_share_of_need: 0.7, by: link}
              - {at_s: 10, do: budget, to_share_of_need: 0.5, by: link}
              - {at_s: 14, do: budget, to_share_of_need: 0.3, by: link}
            """;

    @Test
    void lossyDatagramsKeepTheLeaseAndTheOwnerWhileEveryLinkStalls() {
        SplittableRandom random = new SplittableRandom(1);
        JsonNode summary = play(CUTS, world -> {
            stallLinks(world);
            world.network()
                    .tapDatagrams((from, to, bytes) ->
                            (isController(from) || isController(to)) && random.nextDouble() < 0.3 ? null : bytes);
        });

        assertThat(summary.at("/fallbacks/sites").asInt()).isEqualTo(6);
        assertThat(summary.at("/failovers/agent_takeovers").asInt()).isZero();
    }

    @Test
    void datagramsAloneKeepTheLeaseWhenTheLinksHaveStalledForSeconds() {
        JsonNode summary = play(
                FLEET + """
                  - {at_s: 9, do: budget, to_share_of_need: 0.5, by: link}
                """,
                world -> world.network().tapFrames((from, to, frame) -> {
                    boolean stalled = world.nowMs() > 6_000 && world.nowMs() < 13_000;
                    return stalled && ((isController(from) && isAgent(to)) || (isAgent(from) && isController(to)))
                            ? null
                            : frame;
                }));

        assertThat(summary.at("/fallbacks/sites").asInt()).isEqualTo(2);
    }

    @Test
    void aSiteOfWhichOnlyTheProbesGetThroughRefusesRequests() {
        JsonNode summary = play(
                FLEET + """
                  - {at_s: 9, do: tune, share: 0.5, over_s: 0}
                """,
                world -> world.network().tapFrames((from, to, frame) -> {
                    boolean stalled = world.nowMs() > 6_000 && world.nowMs() < 14_000;
                    return stalled && isAgent(from) && isController(to) ? null : frame;
                }));

        assertThat(summary.at("/requests/refused_by_reason/CUT_OFF").asInt()).isPositive();
    }

    @Test
    void aRecordedEchoRenewsNothing() {
        Map<Long, byte[]> firstEchoes = new HashMap<>();
        JsonNode summary = play(CUTS, world -> {
            world.network()
                    .tapFrames((from, to, frame) -> world.nowMs() < AFTER_THE_CUTS_MS
                                    && isController(from)
                                    && to.name().startsWith("agent")
                            ? parse(frame).toBuilder().clearEcho().build().toByteArray()
                            : frame);
            world.network()
                    .tapDatagrams((from, to, bytes) -> isController(from)
                            ? firstEchoes.computeIfAbsent(SealedChannel.idOf(bytes), id -> bytes)
                            : bytes);
        });

        assertThat(firstEchoes).isNotEmpty();
        assertThat(summary.at("/fallbacks/sites").asInt()).isZero();
    }

    @Test
    void framesThatWaitedThroughTheAgentsPauseRenewNothing() {
        JsonNode summary = play(FLEET + """
                  - {at_s: 6, do: pause, node: agent-of-site-0, for_s: 2}
                  - {at_s: 6, do: pause, node: standby-of-site-0, for_s: 2}
                  - {at_s: 6.15, do: cut_off, sites: 0, for_s: 5}
                  - {at_s: 7, do: budget, sites: 0, to_share_of_need: 0.3, by: link}
                """, world -> {});

        // From the cut until the cut-off ends. Once it hears a controller again, the site may fall back.
        assertThat(summary.at("/over_budget_disconnected_ms/max").asDouble()).isGreaterThan(4_150);
    }

    /** Once the sites have started, a presence gets through only in one tenth of each 1.3 s. */
    private static void stallLinks(World world) {
        world.network().tapFrames((from, to, frame) -> {
            boolean stalled = world.nowMs() > 6_000 && world.nowMs() % 1_300 > 130;
            return stalled
                            && isController(from)
                            && to.name().startsWith("agent")
                            && parse(frame).hasPresence()
                    ? null
                    : frame;
        });
    }

    private static ControllerFrame parse(byte[] frame) {
        try {
            return ControllerFrame.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private static boolean isController(Machine machine) {
        return machine.name().startsWith("controller");
    }

    private static boolean isAgent(Machine machine) {
        return machine.name().matches("(agent|standby).*");
    }

    private JsonNode play(String scenario, Consumer<World> setUp) {
        HistoryStore store = HistoryStore.inMemory();
        Simulation simulation = new Simulation(Plot.of(1, scenario), store);
        setUp.accept(simulation.world());
        assertThat(simulation.run().problems()).isEmpty();
        return Summary.of(History.open(store), Map.of()).toJson();
    }
}
