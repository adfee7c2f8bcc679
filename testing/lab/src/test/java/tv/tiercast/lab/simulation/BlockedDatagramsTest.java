package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork.DatagramFaults;
import tv.tiercast.simulator.World;
import tv.tiercast.testing.OpenBug;

/** From the sixth second on, one of the two ways between agents and controllers fails. The checker excuses nothing. */
class BlockedDatagramsTest {
    private static final String FLEET = """
            duration_s: 24
            round_trip_ms: 10
            sites: {count: 2, viewers: 30, spread: 0}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            reports: {lost: 0, late: 0}
            turnover_per_hour: 0
            """;
    private static final String ZAPPING = FLEET + "zaps_per_hour: 600\n";
    private static final Duration FAILS_AFTER = Duration.ofSeconds(6);

    private final Set<String> concerns = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void theLinkServesAsWellWithAnAlarm(boolean upwards, boolean downwards) {
        JsonNode summary = play(
                ZAPPING,
                world -> world.network()
                        .tapDatagrams((from, to, bytes) ->
                                (upwards && isController(to)) || (downwards && isController(from)) ? null : bytes));

        assertServedByTheLink(summary);
    }

    @Test
    void soItDoesWhenDatagramsComeSecondsLate() {
        JsonNode summary = play(
                ZAPPING, world -> world.network().setSealedFaults(new DatagramFaults(0, 0, 1, Duration.ofSeconds(60))));

        assertServedByTheLink(summary);
    }

    @Test
    void appendsThatAreTooLargeForThePathTakeTheLinkWithAnAlarm() {
        JsonNode summary = play(
                ZAPPING,
                world -> world.network()
                        .tapDatagrams((from, to, bytes) -> isController(to) && bytes.length > 150 ? null : bytes));

        assertServedByTheLink(summary);
    }

    @Test
    void theLinkServesAsWellIfOnlyTheLeadersPortIsBlocked() {
        JsonNode summary = play(
                ZAPPING,
                world -> world.network()
                        .tapDatagrams((from, to, bytes) -> to.name().equals("controller-0") ? null : bytes));

        assertServedByTheLink(summary);
    }

    @Test
    void aControllerThatIsBehindWithItsDatagramsGetsNoCopiesOnItsLinks() {
        List<FromSite> copies = new ArrayList<>();
        play(ZAPPING, world -> {
            world.machines().stream()
                    .filter(machine -> machine.name().equals("controller-0"))
                    .forEach(machine -> machine.starveLoops("datagrams", Duration.ofMillis(400)));
            world.network().tapLinks((from, to, frame) -> {
                if (isDownwards(to, from) && to.name().equals("controller-0")) {
                    messagesOf(frame).stream().filter(FromSite::hasAppend).forEach(copies::add);
                }
                return frame;
            });
        });

        assertThat(copies).isEmpty();
        assertThat(concerns).doesNotContain("datagrams_blocked");
    }

    @Test
    void aSoundPathRaisesNoAlarm() {
        play(ZAPPING, world -> {});

        assertThat(concerns).doesNotContain("datagrams_blocked", "control_loss");
    }

    @Test
    void anOperatorsCutCrossesAnUplinkThatNoLinkSurvives() {
        JsonNode summary = cutBehindCongestion("");

        assertThat(summary.at("/fallbacks/sites").asInt()).isEqualTo(2);
        assertThat(summary.requiredAt("/over_budget_ms/max").asDouble()).isLessThan(1_000);
        assertThat(concerns).contains("control_loss");
    }

    @Test
    void soItShouldBesideMuchPlannedWork() {
        JsonNode summary = cutBehindCongestion(
                ", {at_s: 23, do: budget, by: plan, to_mbps: 10000, for_s: 0.01, every_s: 0.02, times: 40}");
        double overMs = summary.requiredAt("/over_budget_ms/max").asDouble();

        OpenBug.breaks(
                "Declarations that outgrow a datagram take the link alone.",
                () -> assertThat(overMs).isLessThan(1_000));
    }

    private JsonNode cutBehindCongestion(String moreEvents) {
        SplittableRandom random = new SplittableRandom(1);
        String scenario = FLEET + """
                zaps_per_hour: 0
                events: [{at_s: 19, do: budget, to_share_of_need: 0.3}%s]
                """.formatted(moreEvents);
        return play(scenario, world -> {
            long untilMs = world.nowMs() + 19_000;
            world.network()
                    .tapLinks((from, to, frame) -> world.nowMs() < untilMs && isDownwards(from, to) ? null : frame);
            world.network()
                    .tapDatagrams((from, to, bytes) ->
                            world.nowMs() < untilMs && isDownwards(from, to) && random.nextDouble() < 0.7
                                    ? null
                                    : bytes);
        });
    }

    @Test
    void anOwnerThatOnlyDatagramsReachIsReplaced() {
        List<Long> standbysAppendsMs = new ArrayList<>();
        JsonNode summary = play(ZAPPING, world -> {
            long blockedMs = world.nowMs();
            long untilMs = blockedMs + 11_000;
            world.network().tapFrames((from, to, frame) -> {
                if (isDownwards(to, from) && !from.name().equals("agent-0") && appendsToSiteZero(frame)) {
                    standbysAppendsMs.add(world.nowMs() - blockedMs);
                }
                return frame;
            });
            world.network()
                    .tapLinks((from, to, frame) -> world.nowMs() < untilMs
                                    && ((from.name().equals("agent-0") && isController(to))
                                            || (isController(from) && to.name().equals("agent-0")))
                            ? null
                            : frame);
        });

        assertThat(summary.at("/failovers/agent_takeovers").asInt()).isEqualTo(1);
        assertThat(standbysAppendsMs.get(0))
                .as("until the standby opens the site")
                .isLessThanOrEqualTo(5_000);
    }

    @Test
    void anAgentThatOnlyDatagramsReachCouldGoOnAdmitting() {
        JsonNode summary = play(ZAPPING, world -> {
            long untilMs = world.nowMs() + 11_000;
            world.network()
                    .tapLinks((from, to, frame) ->
                            world.nowMs() < untilMs && (isDownwards(from, to) || isDownwards(to, from)) ? null : frame);
        });

        OpenBug.breaks(
                "An agent without a link counts as cut off, though its datagrams are answered.",
                () -> assertThat(summary.at("/requests/refused_by_reason/CUT_OFF")
                                .asInt())
                        .isZero());
    }

    private static boolean appendsToSiteZero(byte[] frame) {
        return messagesOf(frame).stream().anyMatch(message -> message.hasAppend() && message.getSite() == 0);
    }

    private static List<FromSite> messagesOf(byte[] frame) {
        try {
            return AgentFrame.parseFrom(frame).getMessagesList();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private void assertServedByTheLink(JsonNode summary) {
        assertThat(summary.requiredAt("/tune_ms/p50").asDouble()).isLessThan(30);
        assertThat(summary.requiredAt("/tune_ms/max").asDouble()).isLessThan(400);
        assertThat(summary.at("/requests/refused_by_reason/CUT_OFF").asInt()).isZero();
        assertThat(summary.at("/failovers/agent_takeovers").asInt()).isZero();
        assertThat(concerns).contains("datagrams_blocked");
    }

    private JsonNode play(String scenario, Consumer<World> failure) {
        HistoryStore store = HistoryStore.inMemory();
        Simulation simulation = new Simulation(Plot.of(1, scenario), store);
        World world = simulation.world();
        world.network().tapFrames(this::noteConcerns);
        world.after(FAILS_AFTER, () -> failure.accept(world));
        assertThat(simulation.run().problems()).isEmpty();
        return Summary.of(History.open(store), Map.of()).toJson();
    }

    private byte[] noteConcerns(Machine from, Machine to, byte[] frame) {
        if (isDownwards(to, from)) {
            messagesOf(frame).stream()
                    .flatMap(message -> message.getSummary().getVitalsList().stream())
                    .flatMap(vitals -> vitals.getConcernsList().stream())
                    .forEach(concern -> concerns.add(concern.getName()));
        }
        return frame;
    }

    private static boolean isDownwards(Machine from, Machine to) {
        return isController(from) && to.name().matches("(agent|standby).*");
    }

    private static boolean isController(Machine machine) {
        return machine.name().startsWith("controller");
    }
}
