package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;

/** Fallbacks at a site whose controllers plan, and must take each into their ledger. */
class MendedFallbackTest {
    private final AgentRig rig = new AgentRig(Planning.AT_CONTROLLERS);
    private final ScriptedControllers controllers = rig.controllers;
    private final Player viewer = rig.watching(1, 5);

    MendedFallbackTest() {
        controllers.answersMends = false;
        controllers.allowFallbacks();
        rig.run(300);
    }

    @Test
    void aCutThatIsPassedOnCountsOnlyOnceTheSiteHasBeenServedForAWhile() {
        controllers.served = false;
        rig.run(3_000);
        passOnCut(1);
        controllers.served = true;
        rig.run(1_000);
        passOnCut(2);
        rig.run(1_200);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);

        passOnCut(3);

        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
    }

    @Test
    void theQuestionWaitsForTheTellingUnlessARequestWaitsForIt() {
        rig.setCapacity(1_000);
        rig.await("the fallback", 100, () -> viewer.assignment.getKbps() == 800);
        rig.run(7);
        assertThat(controllers.mends).isEmpty();

        viewer.ask(6);

        rig.await("the question", 8, () -> !controllers.mends.isEmpty());
    }

    @Test
    void aJoinWhoseAdmissionIsWithdrawnIsAskedForAgain() {
        controllers.withholding = true;
        Player newcomer = rig.player(2);
        newcomer.ask(6);
        rig.await("the admission", 100, () -> controllers.ledger.contains(2));
        controllers.settlesRequests = false;
        rig.setCapacity(1_000);
        rig.await("the question", 100, () -> !controllers.mends.isEmpty());
        controllers.withholding = false;

        controllers.commit(controllers.answering(controllers
                .moveOf(1, 800)
                .addChanges(Change.newBuilder().setViewer(2).setGone(true).setReason(Reason.BUDGET))
                .addWithdrawn(2)
                .setBudget(Budgets.of(1_000))));

        controllers.settlesRequests = true;

        assertThat(newcomer.outcome(500).getReason()).isEqualTo(Reason.BUDGET);
        assertThat(newcomer.assignment.getNumber()).isZero();
    }

    @Test
    void aNewAgentLeavesAReadingFromTheDiskToTheControllers() {
        rig.setCapacity(3_000);
        controllers.takeFromSite(budget -> Budgets.withLink(budget, OptionalLong.of(3_000)));
        rig.run(100);
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(3_000);
        assertThat(controllers.lastDigest.getLinkAssumed()).isTrue();

        rig.setCapacity(3_000);
        rig.run(1_000);
        assertThat(controllers.lastDigest.getLinkAssumed()).isFalse();
    }

    @Test
    void aStandbyMakesOneOverATableThatTheOwnerHasSinceVouchedFor() {
        rig.startStandby("standby", Address.loopback(7501));
        rig.run(5_000);
        controllers.withholding = true;
        rig.world.network().setRoundTrip(rig.agent, rig.forwarder, Duration.ofMillis(150));
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.run(3_000);
        rig.agent.pause();

        rig.setCapacity(1_000);
        rig.run(500);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(800);
    }

    @Test
    void aCutThatWasPlannedWithoutItDoesNotEndIt() {
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(100));
        rig.setCapacity(1_000);
        rig.run(5);

        // They arrive while the fallback is being saved, and the second is numbered above it.
        controllers.commitTogether(
                SiteRecord.newBuilder(), controllers.moveOf(1, 400).setBudget(Budgets.of(900)));
        rig.run(1_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 800);
    }

    @Test
    void noLinkIsSurveyedUnderIt() {
        rig.setCapacity(1_000);
        rig.await("the fallback", 100, () -> viewer.assignment.getKbps() == 800);
        int before = controllers.measurements.link(1);
        assertThat(LinkState.isFresh(before)).isTrue();

        viewer.bandwidthKbps = 900;
        rig.run(5_000);

        assertThat(controllers.measurements.link(1)).isEqualTo(before);
    }

    private void passOnCut(long sequence) {
        controllers.toOwner(ToSite.newBuilder()
                .addPassedOn(Declaration.newBuilder()
                        .setSource("noc")
                        .setSequence(sequence)
                        .setKbps(1_000)));
        rig.run(100);
    }
}
