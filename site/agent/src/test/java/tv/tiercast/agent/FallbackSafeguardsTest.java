package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.testing.OpenBug;

/** What keeps a fallback from reusing a number, or from being undone by a plan that knows nothing of it. */
class FallbackSafeguardsTest {
    private final AgentRig rig = new AgentRig();
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    FallbackSafeguardsTest() {
        rig.run(300);
    }

    @Test
    void aNewAgentMakesNoneOverATableFromAnOldDisk() {
        var oldDisk = rig.forwarder.disk().copy();
        controllers.raiseGoals();
        rig.run(100);
        controllers.settlesRequests = false;
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(6_000);

        rig.setCapacity(1_000);
        rig.run(500);

        assertThat(rig.holdings).as("a fallback would be delivered").isEmpty();
    }

    /** The rig's monitor says nothing unless a test makes it. */
    @Test
    void noneIsMadeForAReadingFromAnOldDiskUntilAMonitorRepeatsIt() {
        commitReading(3_000);
        var oldDisk = rig.forwarder.disk().copy();
        commitReading(9_000);
        controllers.raiseGoals();
        rig.run(100);
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        rig.forwarder.restart();
        rig.run(3_000);
        assertThat(viewer.assignment.getKbps()).isEqualTo(4_500);
        assertThat(controllers.summary.getLinkKbps()).isEqualTo(9_000);

        rig.setCapacity(3_000);

        rig.await("the fallback", 100, () -> viewer.assignment.getKbps() == JOIN_KBPS);
    }

    private void commitReading(long kbps) {
        rig.setCapacity(kbps);
        rig.run(100);
    }

    @Test
    void aStandbyMakesNoneOverATableWhoseLastMomentsItMayHaveMissed() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        controllers.withholding = true;
        rig.agent.pause();
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.run(3_000);

        rig.setCapacity(1_000);
        rig.run(500);

        assertThat(rig.holdings).as("a fallback would be delivered").isEmpty();
    }

    @Test
    void aStandbyMakesOneOverATableThatTheOwnerHasSinceVouchedFor() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        rig.world.network().setRoundTrip(rig.agent, rig.forwarder, Duration.ofMillis(150));
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.run(3_000);
        controllers.withholding = true;
        rig.agent.pause();

        rig.setCapacity(1_000);
        rig.run(500);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
    }

    @Test
    void theStandbysCopyLeavesTheForwarderBeforeTheOwnerMayTellAnyone() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        List<Machine> told = new ArrayList<>();
        rig.world.network().tapFrames((from, to, frame) -> {
            if (from.equals(rig.forwarder) && bearsAnInstall(frame)) {
                told.add(to);
            }
            return frame;
        });

        rig.setCapacity(1_000);
        rig.run(100);

        assertThat(told).containsExactly(standby, rig.agent);
    }

    /** A limit: the standby and the controllers have what they would have had without the dip. */
    @Test
    void aCutThatIsLostWithEveryCopyIsTakenBackUnderANewNumber() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        controllers.settlesRequests = false;
        var lag = rig.world.network().blockOneWay(List.of(rig.forwarder), List.of(standby));
        rig.setCapacity(1_000);
        rig.run(20);
        viewer.reporting = false;
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);

        loseTheForwardersDiskAnd(rig.agent);
        lag.heal();
        controllers.settlesRequests = true;
        rig.run(10_000);

        assertThat(viewer.assignment.getKbps())
                .isEqualTo(rig.holdings.get(1L).getKbps())
                .isEqualTo(JOIN_KBPS);
        OpenBug.breaks(
                "Viewers hear of a fallback without waiting for the standby to have it.",
                () -> assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800));
        rig.setCapacity(1_000);
        rig.await("the next cut", 100, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void aCutThatOnlyTheStandbyHasIsKeptIfThatDialsTheForwarderFirst() {
        loseACutAndRestartTheOwnerAfter(500);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
    }

    @Test
    void soItShouldBeIfTheOwnerDoes() {
        loseACutAndRestartTheOwnerAfter(0);

        OpenBug.breaks(
                "A restarted owner does not wait for a standby that has yet to dial a restarted forwarder.",
                () -> assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aRecordDoesNotReuseTheNumberOfAStandbysFallbackThatTheOwnerNeverHeardOf(boolean restartedBefore) {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        if (restartedBefore) {
            rig.forwarder.kill();
            rig.forwarder.restart();
            rig.run(2_000);
            controllers.raiseGoals();
            rig.run(5_000);
            assertThat(viewer.assignment.getKbps()).isEqualTo(4_500);
        }
        loseAFallbackOf(standby);

        controllers.declare(400);
        viewer.reporting = true;
        rig.run(5_000);

        assertThat(viewer.assignment.getKbps()).isEqualTo(rig.holdings.get(1L).getKbps());
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void noFallbackReusesTheNumberOfALostOneWhileNoControllerAnswers(boolean standbyReturns) {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        loseAFallbackOf(standby);
        long heardNumber = viewer.assignment.getNumber();
        if (standbyReturns) {
            standby.restart();
            rig.run(5_000);
        }

        rig.setCapacity(500);
        rig.run(1_000);

        assertThat(rig.holdings.get(1L).getNumber()).isNotEqualTo(heardNumber);
    }

    @Test
    void theOwnerSkipsALostFallbacksNumbersAtOnceSoThatItsNextIsHeard() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        loseAFallbackOf(standby);

        rig.setCapacity(500);
        rig.run(300);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(400);
        assertThat(viewer.assignment.getKbps()).isEqualTo(400);
    }

    /** A limit: the standby may have come back unseen, as in the next test, and have taken the site. */
    @Test
    void anOwnerWhoseStandbyHasLeftKeepsItsAssignmentsAfterTheForwardersRestartUntilThereIsAQuorum() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        standby.kill();
        rig.run(2_000);
        controllers.settlesRequests = false;
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.run(3_000);

        rig.setCapacity(1_000);
        rig.run(500);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);
        controllers.settlesRequests = true;
        controllers.term++; // so that what they dropped is sent again
        rig.await("the cut", 500, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void noFallbackReusesTheNumberOfOneByAStandbyThatCameBackUnseen() {
        Machine standby = rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        controllers.grantsClaims = false;
        controllers.settlesRequests = false;
        standby.kill();
        rig.run(2_000);
        var isolation = isolateTheOwner();
        standby.restart();
        viewer.ask(6); // so that it calls the standby
        rig.run(3_000);
        rig.setCapacity(1_000);
        rig.run(1_000);
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
        long heardNumber = viewer.assignment.getNumber();
        loseTheForwardersDiskAnd(standby);
        isolation.heal();
        rig.run(5_000);

        rig.setCapacity(500);
        rig.run(2_000);

        assertThat(rig.holdings.values()).noneMatch(holding -> holding.getNumber() == heardNumber);
    }

    /** The viewer hears of it and the owner does not. Then the standby and the forwarder's disk are lost. */
    private void loseAFallbackOf(Machine standby) {
        var isolation = isolateTheOwner();
        rig.setCapacity(1_000);
        rig.await("the standby's fallback", 300, () -> viewer.assignment.getKbps() == 800);
        viewer.reporting = false;
        rig.run(5);
        loseTheForwardersDiskAnd(standby);
        isolation.heal();
        rig.run(2_000);
    }

    private SimNetwork.Partition isolateTheOwner() {
        return rig.world.network().partition(List.of(rig.agent), List.of(rig.forwarder, rig.homes));
    }

    private void loseACutAndRestartTheOwnerAfter(long ms) {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        controllers.settlesRequests = false;
        rig.setCapacity(1_000);
        rig.run(20);
        viewer.reporting = false;
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);

        loseTheForwardersDiskAnd(rig.agent);
        rig.run(ms);
        controllers.settlesRequests = true;
        rig.agent.restart();
        rig.run(10_000);
    }

    private void loseTheForwardersDiskAnd(Machine agent) {
        agent.kill();
        rig.forwarder.powerLoss();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
    }

    private static boolean bearsAnInstall(byte[] frame) {
        try {
            return FromForwarder.parseFrom(frame).getEventsList().stream()
                    .anyMatch(event -> event.hasApplied() || event.hasInstalled());
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void anAgentDoesNotTakeItsOwnPauseForASlowDisk() {
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(50));
        controllers.raiseGoals();
        rig.run(20);
        rig.agent.pause();
        rig.run(600);
        rig.agent.resume();
        rig.run(500);

        controllers.settlesRequests = false;
        rig.setCapacity(3_000);

        rig.await("the fallback", 200, () -> viewer.assignment.getKbps() == JOIN_KBPS);
    }

    @Test
    void oneSlowSyncIsHeldAgainstTheDiskForSomeSecondsOnly() {
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(900)); // one sync may take only half of that
        controllers.raiseGoals();
        rig.await("the raise", 1_500, () -> viewer.assignment.getKbps() == 4_500);
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(1));
        rig.run(200);
        controllers.settlesRequests = false;
        rig.setCapacity(3_000);
        rig.run(1_000);
        assertThat(viewer.assignment.getKbps()).isEqualTo(4_500);

        rig.await("the fallback", 4_000, () -> viewer.assignment.getKbps() == JOIN_KBPS);
    }

    @Test
    void aStandbyThatAwaitsTheTableKeepsOneThatIsSavedMeanwhile() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(400));
        rig.setCapacity(1_000);
        rig.run(5);
        // The standby is granted the site, and its fence waits behind the fallback for the disk.
        rig.agent.kill();
        rig.await("the fallback", 1_000, () -> rig.holdings.get(1L).getKbps() == 800);
        rig.run(5);
        rig.forwarder.powerLoss();
        rig.forwarder.disk().erase();
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(1));
        rig.forwarder.restart();
        rig.run(3_000);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
    }

    @ParameterizedTest
    @CsvSource({"false, 800", "true, " + JOIN_KBPS})
    void oneThatWasNotConfirmedIsPutBackWithALostTableUnlessTheSiteIsCutOff(boolean cutOff, int kbps) {
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(100));
        rig.setCapacity(1_000);
        rig.run(5);
        var deafness = rig.world.network().blockOneWay(List.of(rig.forwarder), List.of(rig.agent));
        rig.await("the fallback", 1_000, () -> rig.holdings.get(1L).getKbps() == 800);
        rig.forwarder.powerLoss();
        rig.forwarder.disk().erase();
        rig.forwarder.restart();
        if (cutOff) {
            rig.cutOff();
        }
        rig.run(6_000);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);

        deafness.heal();
        rig.run(3_000);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(kbps);
        assertThat(viewer.assignment.getKbps()).isEqualTo(kbps);
    }
}
