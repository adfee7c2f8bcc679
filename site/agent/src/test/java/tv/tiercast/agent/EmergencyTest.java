package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

class EmergencyTest {
    private static final int ALERT = 9;
    private static final int LOWEST_KBPS =
            ScriptedControllers.network(1).getChannels(0).getTiers(0).getKbps();

    private final AgentRig rig = new AgentRig();
    private final Player premium = watching(1, Priority.PREMIUM);
    private final Player standard = watching(2, Priority.STANDARD);
    private final Player basic = watching(3, Priority.BASIC);

    @Test
    void everyoneSharesOneGroupAndIsThenRaisedOnItsOwnChannel() {
        broadcast("", 10_000);
        assertThat(channels()).containsOnly(ALERT);
        assertThat(rates()).containsOnly(LOWEST_KBPS);
        assertThat(basic.assignment.getReason()).isEqualTo(Reason.EMERGENCY);
        assertThat(basic.assignment.getOwnChannel()).isEqualTo(3);
        rig.run(10_500);
        assertThat(channels()).containsExactly(1, 2, 3);
        assertThat(rates()).containsOnly(ScriptedControllers.JOIN_KBPS);
        assertThat(rig.controllers.ledger.rationed()).isZero();
    }

    @Test
    void anotherRegionsBroadcastMovesNobody() {
        broadcast("north", 10_000);
        assertThat(channels()).containsExactly(1, 2, 3);
    }

    @Test
    void theParkedSeeItAndTheWayBackParksByPriority() {
        rig.controllers.declare(2L * LOWEST_KBPS);
        rig.run(1_000);
        assertThat(rates()).containsExactly(LOWEST_KBPS, LOWEST_KBPS, 0);
        broadcast("", 5_000);
        rig.controllers.declare(LOWEST_KBPS);
        rig.run(1_000);
        assertThat(rates()).containsOnly(LOWEST_KBPS);
        rig.run(4_000);
        assertThat(channels()).containsExactly(1, 2, 3);
        assertThat(rates()).containsExactly(LOWEST_KBPS, 0, 0);
    }

    @Test
    void requestsGetTheBroadcastAndTakeEffectAfterItThroughATakeover() {
        rig.startStandby("standby", Address.loopback(7501));
        basic.tune(0);
        rig.run(5_000);
        broadcast("", 10_000);
        assertThat(basic.tune(5).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(standard.tune(6).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(premium.tune(999).getReason()).isEqualTo(Reason.UNKNOWN_CHANNEL);
        premium.renew(SiteKey.derive(rig.master, SITE).issue(1, Priority.CRITICAL, 0));
        rig.run(1_000);
        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(Priority.CRITICAL);
        rig.agent.kill();
        rig.run(4_000);
        assertThat(channels()).containsOnly(ALERT);
        rig.run(5_000);
        assertThat(channels()).containsExactly(1, 6, 5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "standby", "restarted"})
    void aCutOffSiteEndsItWithinItsLinkAndTheControllersLearnOfThatLater(String agent) {
        List<Machine> agents = new ArrayList<>(List.of(rig.agent));
        if (agent.equals("standby")) {
            agents.add(rig.startStandby("standby", Address.loopback(7501)));
            rig.run(5_000);
        }
        broadcast("", 10_000);
        SimNetwork.Partition cut = rig.world.network().partition(agents, List.of(rig.cluster));
        rig.run(2_000);
        rig.setCapacity(2L * LOWEST_KBPS);
        switch (agent) {
            case "standby" -> rig.agent.kill();
            case "restarted" -> rig.agent.restart();
            default -> {}
        }
        rig.run(6_500);
        assertThat(channels()).containsOnly(ALERT);
        rig.run(2_500);
        assertThat(channels()).containsExactly(1, 2, 3);
        assertThat(rates()).containsExactly(LOWEST_KBPS, LOWEST_KBPS, 0);
        assertThat(premium.tune(4).getReason()).isEqualTo(Reason.CUT_OFF);

        cut.heal();
        rig.setCapacity(ScriptedControllers.BUDGET_KBPS);
        rig.run(25_000);
        assertThat(rig.controllers.ledger.snapshot().getChannelList()).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(rates()).containsOnly(ScriptedControllers.JOIN_KBPS);
    }

    @Test
    void nobodyIsAdmittedForWhomTheWayBackWouldParkAnother() {
        rig.controllers.declare(3L * LOWEST_KBPS);
        rig.run(1_000);
        broadcast("", 5_000);
        Player critical = new Player(rig, SiteKey.derive(rig.master, SITE).issue(4, Priority.CRITICAL, 0));

        assertThat(critical.tune(4).getReason()).isEqualTo(Reason.BUDGET);
        assertThat(critical.tune(2).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(premium.tune(5).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        rig.run(6_000);

        assertThat(channels()).containsExactly(5, 2, 3);
        assertThat(rates()).containsOnly(LOWEST_KBPS);
    }

    @Test
    void aRenewalJustAsItEndsLeavesNobodyOnTheBroadcast() {
        broadcast("", 3_000);
        rig.await(
                "the way back to be stored",
                5_000,
                () -> !rig.controllers.ledger.budget().getTiers().hasEmergency());
        rig.controllers.toOwner(ToSite.newBuilder()
                .setKeys(MasterKeys.forSite(rig.controllers.masters, 10, SITE).toBuilder()
                        .setOverrides(PriorityOverrides.NONE
                                .with(3, Priority.CRITICAL)
                                .columns())));
        rig.run(3_000);
        assertThat(rig.holdings.get(3L).getPriority()).isEqualTo(Priority.CRITICAL);
        assertThat(channels()).containsExactly(1, 2, 3);
    }

    @Test
    void aRateThatTheBroadcastLacksGoesToTheHighestPriorityFirst() {
        endANarrowBroadcast(2 * LOWEST_KBPS + 100);
        rig.ratesHeld.clear();
        rig.run(5_000);

        assertThat(rates()).containsExactly(ScriptedControllers.JOIN_KBPS, LOWEST_KBPS, LOWEST_KBPS);
        assertThat(rig.ratesHeld.getOrDefault(standard.id, List.of())).isSubsetOf(LOWEST_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"50000, REFUSED", "600, ADMITTED"})
    void aJoinJustAsItEndsIsJudgedByWhatHigherPrioritiesCanUse(int lineKbps, Answer.Outcome outcome) {
        premium.bandwidthKbps = lineKbps;
        standard.tune(0);
        basic.tune(0);
        endANarrowBroadcast(100);

        assertThat(basic.tune(3).getOutcome()).isEqualTo(outcome);
    }

    @Test
    void aCutOffSiteGoesOnWithTheLongerBroadcastBeneath() {
        broadcast("", 15_000);
        broadcast("", 5_000);
        rig.cutOff();
        rig.run(8_000);
        assertThat(channels()).containsOnly(ALERT);
        rig.run(7_000);
        assertThat(channels()).containsExactly(1, 2, 3);
    }

    /** Returns once the way back is planned. The budget is so much more than one viewer's goal, which the broadcast lacks. */
    private void endANarrowBroadcast(int spareKbps) {
        NetworkConfig.Builder network = rig.controllers.network.toBuilder();
        ChannelConfig.Builder alert = network.getChannelsBuilder(ALERT - 1);
        List<TierConfig> lowest = List.copyOf(alert.getTiersList().subList(0, 2));
        alert.clearTiers().addAllTiers(lowest);
        rig.controllers.publish(network.setVersion(network.getVersion() + 1).build());
        rig.controllers.declare(ScriptedControllers.JOIN_KBPS + spareKbps);
        rig.controllers.commitMs = 100;
        broadcast("", 20_000);
        rig.controllers.appends.clear();
        rig.await(
                "the way back",
                25_000,
                () -> rig.controllers.proposed().stream()
                        .flatMap(record -> record.getChangesList().stream())
                        .anyMatch(change -> change.getReason() == Reason.EMERGENCY_OVER));
    }

    private Player watching(int id, Priority priority) {
        Player player = new Player(rig, SiteKey.derive(rig.master, SITE).issue(id, priority, 0));
        player.tune(id);
        rig.run(4_000);
        return player;
    }

    private void broadcast(String region, long forMs) {
        rig.controllers.publish(rig.controllers.network.toBuilder()
                .setVersion(rig.controllers.network.getVersion() + 1)
                .addEmergencies(Emergency.newBuilder()
                        .setChannel(ALERT)
                        .setRegion(region)
                        .setUntilWallMs(rig.controllers.wallMs.getAsLong() + forMs))
                .build());
        rig.run(1_000);
    }

    private List<Integer> channels() {
        return places().map(Holding::getChannel).toList();
    }

    private List<Integer> rates() {
        return places().map(Holding::getKbps).toList();
    }

    /** What the forwarder delivers, which each viewer must also have been told. */
    private Stream<Holding> places() {
        return Stream.of(premium, standard, basic).map(player -> {
            Holding held = rig.holdings.get(player.id);
            assertThat(player.assignment.getNumber()).isEqualTo(held.getNumber());
            return held;
        });
    }
}
