package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.PENDING;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.testing.OpenBug;

class StandbyTest {
    private static final Address STANDBY = Address.loopback(7501);
    /** From when an owner's pulses are late until it counts as silent. */
    private static final long LONGER_IF_SILENT_MS = 400;

    private final AgentRig rig = new AgentRig();
    private final Player viewer = behindNat(rig.watching(1, 5));
    private final Machine standby = rig.startStandby("standby", STANDBY);

    static Stream<Arguments> failures() {
        return Stream.of(
                failure("kill", site -> site.agent.kill(), 0),
                failure("pause", site -> site.agent.pause(), LONGER_IF_SILENT_MS),
                failure("power loss", site -> site.agent.powerLoss(), LONGER_IF_SILENT_MS));
    }

    private static Arguments failure(String name, Consumer<AgentRig> fault, long longerMs) {
        return Arguments.of(Named.of(name, fault), longerMs);
    }

    @ParameterizedTest
    @MethodSource("failures")
    void aCutOnItsWayIsHeardInTime(Consumer<AgentRig> failure, long longerMs) {
        rig.run(100_000);
        rig.controllers.declare(800);
        failure.accept(rig);

        rig.await("the move", 200 + longerMs, () -> viewer.assignment.getKbps() == 800);
    }

    @ParameterizedTest
    @MethodSource("failures")
    void aPredecessorsRaiseOfAViewerThatHasFallenSilentIsNotDelivered(Consumer<AgentRig> failure) {
        rig.run(5_000);
        viewer.reporting = false;
        rig.controllers.raiseGoals();
        rig.await("the raise to be stored", 100, () -> rig.controllers.kbpsOf(1) > ScriptedControllers.JOIN_KBPS);
        failure.accept(rig);
        rig.run(10_000);

        assertThat(epoch()).isEqualTo(2);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(ScriptedControllers.JOIN_KBPS);
    }

    @Test
    void aMovedViewerIsToldAtOnceButCalledOverInItsTurn() {
        rig.run(5_000);
        rig.controllers.declare(800);
        rig.agent.kill();

        rig.await("the move", 200, () -> viewer.assignment.getKbps() == 800);
        assertThat(viewer.agent).isEqualTo(AgentRig.AGENT.resolve());
        rig.await("the call", 500, () -> viewer.agent.equals(STANDBY.resolve()));
    }

    @Test
    void aViewerThatWaitsIsCalledAsSoonAsASlowTakeoverEnds() {
        rig.run(5_000);
        rig.cluster.pause();
        rig.agent.kill();
        viewer.ask(6);
        rig.run(600);
        rig.cluster.resume();

        assertThat(viewer.outcome(150).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aViewerThatSeldomReportsStillChecksInBeforeItsNatForgets() {
        rig.run(2_000);
        viewer.reporting = false;
        rig.homeLoop.every(
                20, SECONDS, () -> viewer.session.measured(rig.homeLoop.nowNanos() / 1_000, 50_000, -1, 0, 0));
        rig.run(40_000);

        for (int round = 0; round < 4; round++) {
            int before = viewer.checkIns.size();
            rig.await("a check-in", 29_000, () -> viewer.checkIns.size() > before);
        }
    }

    @ParameterizedTest
    @MethodSource("failures")
    void aRequestInFlightAtAnyMomentTakesEffectOnce(Consumer<AgentRig> failure) {
        for (int afterMs = 0; afterMs < 20; afterMs += 2) {
            AgentRig site = new AgentRig(afterMs);
            site.startStandby("standby", STANDBY);
            Player player = behindNat(site.watching(1, 5));
            player.ask(6);
            site.run(afterMs);
            failure.accept(site);

            assertThat(player.outcome(600).getOutcome()).isEqualTo(ADMITTED);
            assertThat(site.controllers.log)
                    .filteredOn(r -> r.getChangesCount() > 0)
                    .hasSize(2);
        }
    }

    @Test
    void anAgentThatCannotHearTheControllersIsReplaced() {
        rig.run(5_000);
        rig.cutOff();

        rig.await("the takeover", 750, () -> epoch() == 2);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aFaultThatBothAgentsShareChangesNoOwner() {
        long epoch = 1;
        for (long lastsMs : new long[] {120, 170, 300, 800, 1_600, 2_900, 3_300, 8_000}) {
            rig.run(5_013);
            SimNetwork.Partition cut = cutOffBoth();
            rig.run(lastsMs);
            cut.heal();
            for (List<Machine> paused :
                    List.of(List.of(rig.cluster), List.of(rig.forwarder), List.of(rig.agent, standby))) {
                rig.run(5_013);
                paused.forEach(Machine::pause);
                rig.run(lastsMs);
                paused.forEach(Machine::resume);
                rig.run(3_000);
                // A pause this long closes the link to the forwarder.
                epoch += paused.contains(rig.forwarder) && lastsMs > 3_000 ? 1 : 0;
                assertThat(epoch())
                        .as("after a pause of %s for %d ms", paused, lastsMs)
                        .isEqualTo(epoch);
            }
            rig.run(5_013);
            rig.forwarder.kill();
            rig.run(lastsMs);
            rig.forwarder.restart();
            rig.run(5_000);
            epoch++; // for the owner's new opening
            assertThat(epoch()).as("after faults of %d ms", lastsMs).isEqualTo(epoch);
            assertThat(rig.controllers.grantees).containsOnly(AgentRig.AGENT.toString());
        }
    }

    @Test
    void aClientThatNeverChecksInIsCalledSoonThoughTheOwnerDiedWithTheForwarder() {
        Player plain = rig.player(2);
        plain.checksIn = false;
        plain.tune(5);
        rig.run(5_000);

        rig.forwarder.kill();
        rig.agent.kill();
        plain.ask(6);

        rig.await("the call", 1_300, () -> plain.agent.getPort() == STANDBY.port());
    }

    @Test
    void aReturningAgentStandsByAndTakesOverInItsTurn() {
        rig.run(3_000);
        rig.agent.restart();
        rig.run(30_000);
        assertThat(epoch()).isEqualTo(2);
        assertThat(viewer.agent.getPort()).isEqualTo(STANDBY.port());

        rig.controllers.declare(800);
        standby.powerLoss();
        rig.await("the move", 200 + LONGER_IF_SILENT_MS, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void anAgentThatMissedItsReplacementCannotCallAViewerBack() {
        rig.run(3_000);
        rig.controllers.deafToStrangers = true;
        rig.world.network().partition(rig.agent, rig.forwarder);
        rig.run(300);
        Player newcomer = rig.player(2);
        newcomer.agent = STANDBY.resolve();
        newcomer.others = List.of(AgentRig.AGENT.resolve());

        assertThat(newcomer.tune(5).getOutcome()).isEqualTo(ADMITTED);
        rig.run(1_500);
        assertThat(newcomer.checkIns).isNotEmpty();
        assertThat(newcomer.agent.getPort()).isEqualTo(STANDBY.port());
    }

    @Test
    void twoStarvedAgentsDoNotKeepTakingTheSiteFromEachOther() {
        for (int stall = 0; stall < 30; stall++) {
            rig.run(2_000);
            Machine starved = stall % 2 == 0 ? rig.agent : standby;
            starved.pause();
            rig.run(300);
            starved.resume();
        }
        long settled = epoch();
        assertThat(settled).isLessThanOrEqualTo(4);

        rig.run(1_500);
        (viewer.agent.getPort() == STANDBY.port() ? standby : rig.agent).powerLoss();
        rig.await("a takeover from one that stays silent", 2_300, () -> epoch() > settled);
    }

    @Test
    void aFirstStallOfSomeTenthsOfASecondCostsNoTakeover() {
        rig.run(15_000);
        stallOwner(400);
        assertThat(epoch()).isEqualTo(1);
    }

    @Test
    void norDoesSuchAGapInWhatTheOwnerHearsOfTheControllers() {
        rig.run(5_000);
        SimNetwork.Partition gap = rig.cutOff();
        rig.run(300);
        gap.heal();
        rig.run(3_000);
        assertThat(epoch()).isEqualTo(1);
    }

    @Test
    void anOwnerThatIsAskedToStopIsReplacedAtOnce() {
        rig.run(3_000);
        var unused = rig.agent.program(AgentNode.class).handOver();
        rig.await("the takeover", 50, () -> epoch() == 2);
    }

    @Test
    void anOwnerWhosePulsesHaveBeenLateIsGivenLongerForAWhile() {
        rig.run(3_000);
        stallOwner(75);
        stallOwner(400);
        stallOwner(1_500);
        assertThat(epoch()).isEqualTo(1);

        rig.run(10_000);
        rig.agent.pause();
        rig.await("the takeover", 150 + LONGER_IF_SILENT_MS, () -> epoch() == 2);
    }

    @Test
    void aRequestIsAnsweredWithinTwoSecondsHoweverLateItsPausedOwnersPulsesHaveBeen() {
        rig.run(3_000);
        stallOwner(75);
        stallOwner(400);

        rig.agent.pause();
        viewer.ask(6);

        rig.await("the takeover", 1_800, () -> epoch() == 2);
        assertThat(viewer.outcome(200)).isNotNull();
    }

    @Test
    void anOwnerThatIsKilledIsReplacedAtOnceHoweverLateItsPulsesHaveBeen() {
        rig.run(3_000);
        stallOwner(75);
        stallOwner(400);

        rig.agent.kill();

        rig.await("the takeover", 50, () -> epoch() == 2);
    }

    @Test
    void ofTwoStandbysOneTakesOverAtATime() {
        Machine third = rig.startStandby("third", Address.loopback(7502));
        rig.run(3_000);
        rig.agent.kill();
        rig.run(3_000);
        assertThat(epoch()).isEqualTo(2);

        // Which of the two goes first is a matter of chance.
        (rig.controllers.ledger.owner().getViewerAddress().equals(STANDBY.toString()) ? standby : third).kill();
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(epoch()).isEqualTo(3);
    }

    @Test
    void aStandbyRefusesRequestsWhenTheAgentFailsAtACutOffSite() {
        rig.run(3_000);
        SimNetwork.Partition cut = cutOffBoth();
        rig.agent.kill();
        rig.run(3_000);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);

        cut.heal();
        rig.run(4_000);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void andTellsOfThemThoughTheOwnerKeepsTheSite() {
        rig.run(3_000);
        SimNetwork.Partition cut = cutOffBoth();
        rig.agent.pause();
        rig.run(3_000);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
        rig.controllers.grantsClaims = false;
        cut.heal();
        rig.run(6_000);

        assertThat(epoch()).isOne();
        assertThat(rig.controllers.localRefusals).anyMatch(no -> no.getViewer() == viewer.id && no.getChannel() == 6);
    }

    @Test
    void aViewerStaysAtTheStandInWhileTheOwnerHearsNobody() {
        rig.run(3_000);
        cutOffBoth();
        rig.world.network().partition(rig.agent, rig.forwarder);
        rig.run(40_000);
        viewer.checkIns.clear();
        for (int i = 0; i < 300; i++) {
            assertThat(viewer.agent.getPort()).isEqualTo(STANDBY.port());
            rig.run(100);
        }

        assertThat(viewer.checkIns).hasSizeLessThan(4);
        standby.kill();
        assertThat(viewer.tune(6).getReason()).as("from the only agent left").isEqualTo(Reason.CUT_OFF);
    }

    @Test
    void aStandInNamesItsOwnStandby() {
        rig.run(3_000);
        cutOffBoth();
        rig.agent.kill();
        rig.run(3_000);
        rig.world.network().partition(rig.startStandby("third", Address.loopback(7502)), rig.cluster);
        rig.run(5_000);
        standby.kill();
        rig.run(3_000);

        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.CUT_OFF);
    }

    @Test
    void aFormerOwnerGoesToTheEndOfTheLine() {
        rig.startStandby("third", Address.loopback(7502));
        rig.run(3_000);
        stallOwner(1_000);
        rig.run(3_000);
        assertThat(epoch()).isEqualTo(2);

        standby.kill();
        rig.run(500);
        assertThat(rig.controllers.ledger.owner().getViewerAddress()).endsWith(":7502");
    }

    @Test
    void aViewerThatCanReachOnlyTheStandbyExpiresOnlyOnceItStopsCheckingIn() {
        rig.keepSomeoneHeard();
        rig.run(3_000);
        rig.world.network().partition(rig.homes, rig.agent);
        rig.run(400_000);
        assertThat(rig.holdings).containsKey(1L);

        viewer.reporting = false;
        rig.world.network().partition(rig.homes, standby);
        rig.run(270_000);
        assertThat(rig.holdings).isEmpty();
    }

    @Test
    void aStandbyRefusesThemTooIfTheForwarderFailedFirst() {
        rig.run(3_000);
        cutOffBoth();
        rig.run(3_000);
        rig.forwarder.kill();
        rig.run(50);
        rig.agent.kill();
        rig.run(3_000);

        viewer.ask(6);
        rig.await(
                "an answer",
                2_000,
                () -> viewer.answers.get(viewer.answers.size() - 1).getOutcome() == PENDING);
        Player newcomer = rig.player(2);
        newcomer.others = List.of(STANDBY.resolve());
        assertThat(newcomer.tune(5).getReason()).isEqualTo(Reason.CUT_OFF);
    }

    @Test
    void andGoesOnAnsweringWhileTheRestartedForwarderWaitsForTheOwner() {
        rig.run(3_000);
        cutOffBoth();
        rig.run(3_000);
        rig.forwarder.kill();
        rig.agent.kill();
        rig.run(3_000);
        rig.forwarder.restart();
        rig.run(400);
        viewer.answers.clear();

        viewer.ask(6);

        rig.await("an answer", 1_000, () -> !viewer.answers.isEmpty());
    }

    @Test
    void aStandbyThatAloneHearsNobodyKeepsNoViewerFromAHealthyOwner() {
        Player bystander = rig.watching(2, 5);
        rig.world.network().partition(List.of(standby), List.of(rig.cluster, rig.forwarder));
        rig.run(5_000);
        SimNetwork.Partition loss = rig.world.network().partition(rig.homes, rig.agent);
        viewer.ask(6);
        rig.run(300);
        loss.heal();

        assertThat(viewer.outcome(4_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(List.of(viewer.agent, bystander.agent)).containsOnly(AgentRig.AGENT.resolve());
    }

    @Test
    void aHoldDownOutlastsATakeoverByAnAgentThatStartedAfterIt() {
        standby.kill();
        rig.narrowLine(viewer, 800);
        rig.run(100);
        standby.restart();
        rig.run(2_500);
        rig.agent.kill();
        rig.run(6_000);
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isEqualTo(800);

        rig.run(30_000);
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isGreaterThan(800);
    }

    @Test
    void aHoldDownOutlastsARestartOfTheOwnerThatWinsItsSiteBack() {
        rig.run(2_500);
        rig.narrowLine(viewer, 800);
        rig.run(300);
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(7_000);
        assertThat(rig.controllers.ledger.owner().getViewerAddress()).isEqualTo(AgentRig.AGENT.toString());
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isEqualTo(800);

        rig.run(30_000);
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isGreaterThan(800);
    }

    @Test
    void butNotIfTheStandbyCannotReachTheForwarder() {
        rig.run(2_500);
        rig.narrowLine(viewer, 800);
        rig.run(300);
        rig.world.network().partition(standby, rig.forwarder);
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(10_000);

        assertThat(rig.controllers.ledger.owner().getViewerAddress()).isEqualTo(AgentRig.AGENT.toString());
        assertThat(viewer.assignment.getKbps()).isGreaterThanOrEqualTo(800);
        OpenBug.breaks(
                "A restarted owner does not wait for its standby's hold-downs.",
                () -> assertThat(viewer.assignment.getKbps()).isEqualTo(800));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyThatStartsWithTheForwarderKeepsAHoldDownForLoss(boolean emptyDisk) {
        viewer.lossPpm = 20_000;
        rig.await("a move for loss", 30_000, () -> viewer.assignment.getReason() == Reason.LOSS);
        viewer.lossPpm = 100;
        rig.run(8_000);
        int heldKbps = viewer.assignment.getKbps();
        standby.kill();
        rig.forwarder.kill();
        if (emptyDisk) {
            rig.forwarder.disk().erase();
        }
        rig.agent.pause();
        rig.forwarder.restart();
        standby.restart();
        rig.run(200);
        rig.agent.resume();
        rig.run(15_000);
        assertThat(rig.controllers.owner().getViewerAddress()).isEqualTo(AgentRig.AGENT.toString());

        rig.agent.kill();
        rig.run(40_000);

        assertThat(viewer.assignment.getKbps()).isEqualTo(heldKbps);
    }

    @Test
    void aPlaceThatAStartingAgentFindsIsNoTryThatCouldFail() {
        rig.controllers.declare(1_500);
        rig.run(1_000);
        standby.kill();
        standby.restart();
        rig.run(5_000);
        rig.narrowLine(viewer, 800);
        rig.run(100);
        rig.agent.kill();
        rig.run(15_000);
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isGreaterThanOrEqualTo(1_500);
    }

    @Test
    void aRecordedCheckInCannotSendTheCallElsewhere() {
        rig.run(40_000);
        Player elsewhere = rig.player(2);
        elsewhere.agent = STANDBY.resolve();
        viewer.checkIns.forEach(elsewhere::sendRaw);
        rig.run(10);

        rig.controllers.declare(800);
        rig.agent.kill();
        rig.await("the move", 200, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void aClientThatNeverChecksInIsCalledOver() {
        Player old = rig.player(2);
        old.checksIn = false;
        old.tune(5);
        rig.run(2_000);
        rig.controllers.declare(800);
        rig.agent.kill();

        rig.await("the move", 200, () -> old.assignment.getKbps() == 800);
        rig.controllers.declare(100_000);
        rig.run(10);
        assertThat(old.tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void viewersThatCannotFindTheNewAgentRaiseAnAlarmAndExpireOnlyOnceTheyCould() {
        List<Player> old = IntStream.rangeClosed(2, 7).mapToObj(rig::player).toList();
        old.forEach(player -> {
            behindNat(player).checksIn = false;
            player.tune(5);
        });
        rig.run(12_000);
        assertThat(concerns()).isEmpty();

        rig.agent.kill();
        rig.run(400_000);
        assertThat(rig.holdings).hasSize(7);
        assertThat(concerns()).containsExactly("no_standby", "viewers_silent");

        old.subList(1, 6).forEach(player -> player.reporting = false);
        rig.agent.restart();
        rig.run(255_000);
        assertThat(rig.holdings).hasSize(7);
        rig.run(20_000);
        assertThat(rig.holdings).containsOnlyKeys(1L, 2L);
        assertThat(concerns()).containsExactly("mass_expiry");
    }

    private void stallOwner(long ms) {
        rig.agent.pause();
        rig.run(ms);
        rig.agent.resume();
        rig.run(500);
    }

    private List<String> concerns() {
        rig.await("vitals", 3_000, () -> rig.controllers.summary.getVitalsCount() > 0);
        return rig.controllers.summary.getVitals(0).getConcernsList().stream()
                .map(Concern::getName)
                .toList();
    }

    private SimNetwork.Partition cutOffBoth() {
        return rig.world.network().partition(List.of(rig.agent, standby), List.of(rig.cluster));
    }

    @Test
    void theControllersHearOfACutThatEndedBeforeTheTakeover() {
        rig.setCapacity(100_000);
        rig.run(10_000);
        rig.controllers.grantsClaims = false;
        rig.agent.kill();
        rig.setCapacity(100);
        rig.await("the standby's cut", 1_000, () -> viewer.assignment.getKbps() == 0);
        rig.setCapacity(100_000);
        rig.run(100);
        rig.controllers.grantsClaims = true;
        rig.run(3_000);

        assertThat(rig.controllers.endedCut.getPlacesList())
                .singleElement()
                .matches(place -> place.getViewer() == viewer.id && place.getKbps() == 0);
    }

    @Test
    void ofSeveralSuchCutsTheyHearOnlyTheLast() {
        rig.setCapacity(100_000);
        rig.run(10_000);
        rig.controllers.grantsClaims = false;
        rig.agent.kill();
        rig.setCapacity(1_000);
        rig.await("the first cut", 1_000, () -> viewer.assignment.getKbps() == 800);
        rig.setCapacity(100);
        rig.await("the second", 1_000, () -> viewer.assignment.getKbps() == 0);
        rig.setCapacity(100_000);
        rig.run(100);
        rig.controllers.grantsClaims = true;
        rig.run(3_000);

        List<Integer> toldKbps = rig.controllers.endedCut.getPlacesList().stream()
                .map(place -> place.getKbps())
                .toList();
        assertThat(toldKbps).contains(0);
        OpenBug.breaks(
                "A standby's cuts reach the history as one.",
                () -> assertThat(toldKbps).contains(800));
    }

    private long epoch() {
        return rig.controllers.owner().getEpoch();
    }

    private static Player behindNat(Player player) {
        player.behindNat = true;
        return player;
    }
}
