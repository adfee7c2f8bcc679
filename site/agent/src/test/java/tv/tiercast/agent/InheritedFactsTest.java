package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** What a new owner knows of a viewer must be what the last one knew, or else change nothing. */
class InheritedFactsTest {
    private static final Address SECOND = Address.loopback(7501);
    private static final int CROWD = 6_000;

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aViewerThatRenewedItsTicketSinceItCheckedInHearsTheNewOwner() {
        viewer.behindNat = true;
        checkIn();
        viewer.checksIn = false;
        renewAs(CRITICAL);

        assertHearsOfAMoveAfterATakeover();
    }

    @Test
    void aTicketThatTheLastOwnerNeverPassedOnKeepsItsPriority() {
        Machine standby = checkIn();
        viewer.checksIn = false;
        rig.world.network().partition(standby, rig.forwarder);
        renewAs(CRITICAL);
        viewer.reporting = false;
        viewer.deaf = true;
        rig.agent.kill();
        rig.forwarder.restart();
        rig.world.network().healAll();
        rig.run(10_000);

        assertThat(rig.controllers.ledger.owner().getViewerAddress()).isEqualTo(SECOND.toString());
        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(CRITICAL);
    }

    @Test
    void aRenewalThatTheLastOwnerCouldNotCommitCountsOnceTheViewerSpeaks() {
        checkIn();
        rig.controllers.settlesRequests = false;
        viewer.renew(SiteKey.derive(rig.master, SITE).issue(1, CRITICAL, 0));
        rig.run(2_000);
        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(STANDARD);
        rig.agent.kill();
        rig.controllers.settlesRequests = true;
        rig.run(3_000);

        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(CRITICAL);
    }

    @Test
    void aViewerThatMovedSinceItCheckedInHearsTheNewOwner() {
        checkIn();
        viewer.checksIn = false;
        viewer.changeAddress();
        rig.run(2_000);

        assertHearsOfAMoveAfterATakeover();
    }

    @Test
    void aViewerBehindANatChecksInAgainWhenItMoves() {
        viewer.behindNat = true;
        checkIn();
        viewer.changeAddress();
        rig.run(2_500);

        assertHearsOfAMoveAfterATakeover();
    }

    @ParameterizedTest
    @ValueSource(ints = {6_000, 60_000})
    void aViewerBehindANatThatWasOfflineWhenTheStandbyCameHearsIt(int offlineMs) {
        viewer.behindNat = true;
        viewer.deaf = true;
        viewer.mute = true;
        rig.startStandby("standby", SECOND);
        rig.run(offlineMs);
        viewer.deaf = false;
        viewer.mute = false;
        rig.run(18_000);

        assertHearsOfAMoveAfterATakeover();
    }

    @ParameterizedTest
    @ValueSource(ints = {6_000, 100_000})
    void soDoesOneThatWasHeardMeanwhileAndLostEveryNotice(int deafMs) {
        viewer.behindNat = true;
        viewer.deaf = true;
        rig.startStandby("standby", SECOND);
        rig.run(deafMs);
        viewer.deaf = false;
        rig.run(18_000);

        assertHearsOfAMoveAfterATakeover();
    }

    @Test
    void aViewerThatHasCheckedInGetsNoMoreNotices() {
        checkIn();
        rig.run(1_000);
        int unasked = viewer.received - viewer.checkIns.size();
        rig.run(100_000);

        assertThat(viewer.received - viewer.checkIns.size()).isEqualTo(unasked);
    }

    @Test
    void aViewerBehindANatWhoseOwnerDiesBeforeItsFirstCheckInFindsTheNewOne() {
        checkIn();
        Player newcomer = rig.player(2);
        newcomer.behindNat = true;
        newcomer.tune(5);
        assertThat(newcomer.checkIns).isEmpty();
        rig.controllers.declare(800);
        rig.agent.kill();

        rig.await("the move", 2_000, () -> newcomer.assignment.getKbps() == 800);
    }

    @Test
    void soDoesOneThatWasGivenTheAddressOfASpareAgent() {
        viewer.behindNat = true;
        viewer.others = List.of(SECOND.resolve());
        rig.run(60_000);
        rig.agent.kill();
        rig.controllers.declare(800);
        rig.startStandby("second", SECOND);

        rig.await("the move", 25_000, () -> viewer.assignment.getKbps() == 800);
    }

    @Test
    void aStrandedViewerOutlastsARestartOfTheNewOwner() {
        rig.keepSomeoneHeard();
        rig.agent.kill();
        Machine second = rig.startStandby("second", SECOND);
        rig.run(8_000);
        second.restart();
        rig.run(300_000);

        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aViewerThatSleptWhileItsOnlyAgentMovedIsCalledWhenItWakes() {
        viewer.reporting = false;
        viewer.deaf = true;
        rig.startRival("rival", SECOND);
        rig.run(5_000);
        rig.agent.kill();
        rig.run(100_000);
        viewer.reporting = true;
        viewer.deaf = false;

        rig.await("the call", 17_000, () -> viewer.agent.equals(SECOND.resolve()));
    }

    @Test
    void aViewerBehindANatThatHasNotCheckedInIsRedirectedFromTheOldAddress() {
        viewer.behindNat = true;
        viewer.checksIn = false;
        rig.startStandby("standby", SECOND);
        rig.run(4_000);
        assertHearsOfAMoveOnceItsOldAgentIsBack();
    }

    @Test
    void soIsOneWhoseOnlyAgentWasReplacedAtAnotherAddress() {
        viewer.behindNat = true;
        rig.agent.kill();
        rig.startStandby("second", SECOND);
        assertHearsOfAMoveOnceItsOldAgentIsBack();
    }

    @Test
    void anAgentThatIsToldToTakeALargeSiteFirstHearsOfItsLastViewer() {
        Player last = lowerTheLastOfACrowd();
        rig.startRival("rival", SECOND);
        rig.run(6_000);

        assertIsHeldDownAtTheSecondAgent(last);
    }

    private Player lowerTheLastOfACrowd() {
        rig.gatherQuietCrowd(CROWD);
        Player last = rig.watching(2, 5);
        rig.narrowLine(last, 800);
        rig.run(100);
        return last;
    }

    private void assertIsHeldDownAtTheSecondAgent(Player player) {
        assertThat(player.agent).isEqualTo(SECOND.resolve());
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(player.id)))
                .isEqualTo(800);
    }

    private Machine checkIn() {
        Machine standby = rig.startStandby("standby", SECOND);
        rig.run(4_000);
        assertThat(viewer.checkIns).isNotEmpty();
        return standby;
    }

    private void renewAs(Priority priority) {
        viewer.renew(SiteKey.derive(rig.master, SITE).issue(1, priority, 0));
        rig.run(2_000);
        assertThat(rig.controllers.ledger.priority(rig.controllers.ledger.slotOf(1)))
                .isEqualTo(priority);
    }

    private void assertHearsOfAMoveAfterATakeover() {
        rig.controllers.declare(800);
        rig.agent.kill();
        rig.await("the move", 200, () -> viewer.assignment.getKbps() == 800);
    }

    private void assertHearsOfAMoveOnceItsOldAgentIsBack() {
        rig.agent.kill();
        rig.await(
                "the takeover",
                20_000,
                () -> rig.controllers.ledger.owner().getViewerAddress().equals(SECOND.toString()));
        rig.run(2_000);
        int received = viewer.received;
        rig.controllers.declare(800);
        rig.await("the delivery", 2_000, () -> rig.holdings.get(1L).getKbps() == 800);
        rig.run(60_000);
        assertThat(viewer.received).as("datagrams that its NAT has let in").isEqualTo(received);
        assertThat(rig.holdings).containsKey(1L);

        rig.agent.restart();
        rig.await("the move", 15_000, () -> viewer.assignment.getKbps() == 800);
    }
}
