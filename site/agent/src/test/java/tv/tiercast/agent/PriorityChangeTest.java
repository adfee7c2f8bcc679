package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;

/** The scripted controllers' own keys bear no overrides, as those of version 0.1 do not. */
class PriorityChangeTest {
    private final AgentRig rig = new AgentRig();

    private final Player viewer = rig.watching(1, 5);
    private long version = 10;

    @Test
    void aClearedOverrideEndsForASilentViewerThatNoRunningAgentHasHeard() {
        rule(CRITICAL);
        viewer.reporting = false;
        viewer.deaf = true;
        rig.agent.restart();
        rig.run(2_000);
        assertThat(held()).isEqualTo(CRITICAL);
        rule(null);
        assertThat(held()).isEqualTo(STANDARD);
    }

    @Test
    void soDoesOneWhoseAgentHadTheSiteBeforeItsForwarderWasBack() {
        rule(CRITICAL);
        viewer.reporting = false;
        viewer.deaf = true;
        rig.forwarder.kill();
        rig.agent.restart();
        rig.run(8_000);
        assertThat(rig.controllers.owner().getEpoch()).isEqualTo(2);
        rig.forwarder.restart();
        rig.run(4_000);
        rule(null);
        assertThat(held()).isEqualTo(STANDARD);
    }

    @Test
    void soDoesOneWhoseSiteHasLostItsDisk() {
        rule(CRITICAL);
        restartTheSite(rig.forwarder.disk()::erase);
        rule(null);
        assertThat(held()).isEqualTo(STANDARD);
    }

    @Test
    void anOldDiskDoesNotBringBackThePriorityOfAnEarlierTicket() {
        rule(CRITICAL);
        rig.run(1_000);
        var oldDisk = rig.forwarder.disk().copy();
        viewer.renew(SiteKey.derive(rig.master, SITE).issue(1, CRITICAL, 0));
        rig.run(3_000);
        rule(null);

        restartTheSite(() -> rig.forwarder.disk().restore(oldDisk));
        rule(null); // the scripted controllers number their own keys lower
        rig.run(3_000);

        assertThat(held()).isEqualTo(CRITICAL);
    }

    private void restartTheSite(Runnable meanwhile) {
        viewer.reporting = false;
        viewer.deaf = true;
        rig.agent.kill();
        rig.forwarder.kill();
        meanwhile.run();
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(8_000);
    }

    @Test
    void anOverrideIsNotAskedForUntilTheViewersChannelIsBack() {
        rig.controllers.publish(networkOf(130, 2));
        rig.run(100);
        viewer.tune(130);
        rig.controllers.publish(networkOf(120, 3));
        rig.run(100);
        int asked = rig.controllers.settled.size();
        rule(CRITICAL);
        rig.run(5_000);
        assertThat(rig.controllers.settled).hasSize(asked);

        rig.controllers.network = networkOf(130, 4);
        rig.world.network().resetLinks(rig.agent, rig.cluster);
        rig.run(2_000);
        assertThat(held()).isEqualTo(CRITICAL);
    }

    @Test
    void aRevokedViewerThatIsNotWatchingIsRefusedByTheNextAgentToo() {
        viewer.tune(0);
        rule(PriorityOverrides.REVOKED);
        rig.agent.restart();
        rig.run(1_000);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
    }

    @Test
    void anOverrideTakesEffectUnaskedAndOutlastsTheTicketUntilItIsCleared() {
        long key = rig.controllers.ledger.requestKey(rig.controllers.ledger.slotOf(1));
        int answers = viewer.answers.size();
        rule(CRITICAL);
        assertThat(held()).isEqualTo(CRITICAL);
        assertThat(rig.controllers.ledger.requestKey(rig.controllers.ledger.slotOf(1)))
                .isEqualTo(key);
        assertThat(viewer.answers).hasSize(answers);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);

        viewer.tune(6);
        rig.run(5_000);
        assertThat(held()).isEqualTo(CRITICAL);
        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(3);

        rule(null);
        assertThat(held()).isEqualTo(STANDARD);
    }

    @Test
    void aRevokedViewerWatchesOnAsBasicAndCanOnlyLeave() {
        rig.keepSomeoneHeard();
        rule(PriorityOverrides.REVOKED);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
        rig.run(300_000);
        assertThat(held()).isEqualTo(BASIC);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(5);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void anOverrideThatCrossesARequestStillCounts() {
        rig.controllers.withholding = true;
        viewer.ask(6);
        rig.run(20);
        rig.controllers.withholding = false;
        rule(BASIC);
        assertThat(viewer.outcome(5_000).getOutcome()).isEqualTo(ADMITTED);
        rig.run(1_000);
        assertThat(held()).isEqualTo(BASIC);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"false, TICKET_EXPIRED", "true, STOPPED"})
    void aWaitingRequestIsRefusedOnceItsViewerIsRevoked(boolean stopped, Reason reason) {
        viewer.tune(0);
        askWhileTheForwarderIsAway(stopped ? PriorityOverrides.STOPPED : PriorityOverrides.REVOKED);

        assertThat(viewer.outcome(5_000).getReason()).isEqualTo(reason);
        assertThat(rig.holdings).isEmpty();
    }

    @Test
    void aWaitingRequestIsPlannedAtThePriorityThatItsViewerHasByThen() {
        askWhileTheForwarderIsAway(BASIC);

        assertThat(viewer.outcome(5_000).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.assignment.getPriority()).isEqualTo(BASIC);
    }

    @Test
    void aJoinThatWasUnderWayBeforeARevocationIsCalledMisrankedUntilItIsSettled() {
        viewer.tune(0);
        rig.controllers.settlesRequests = false;
        viewer.ask(6);
        rig.run(20);
        rule(PriorityOverrides.REVOKED);
        assertThat(rig.controllers.summary.getMisrankedList()).containsExactly(1L);

        rig.controllers.settlesRequests = true;
        viewer.outcome(5_000);
        rig.await("the news", 5_000, () -> rig.controllers.summary.getMisrankedCount() == 0);
    }

    private void askWhileTheForwarderIsAway(Priority ruling) {
        rig.forwarder.kill();
        rig.run(20);
        viewer.ask(6);
        rig.run(20);
        rule(ruling);
        rig.forwarder.restart();
    }

    @Test
    void theNextAgentFindsTheOverrideAtTheForwarder() {
        rule(BASIC);
        rig.agent.kill();
        rig.agent.restart();
        rig.run(8_000);
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        rig.run(1_000);
        assertThat(held()).isEqualTo(BASIC);
    }

    @Test
    void aNewTicketCountsWithoutARetuneUnlessItHasExpired() {
        viewer.reporting = false;
        SiteKey key = SiteKey.derive(rig.master, SITE);
        Player expired = new Player(rig, key.issue(1, CRITICAL, 1));
        assertThat(expired.tune(5).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
        rig.run(4_000);
        assertThat(held()).isEqualTo(STANDARD);

        expired.reporting = false;
        // Only to make it say Hello: this request never leaves the agent.
        assertThat(new Player(rig, key.issue(1, PREMIUM, 0))
                        .tune(Ledger.MAX_CHANNEL + 1)
                        .getReason())
                .isEqualTo(Reason.UNKNOWN_CHANNEL);
        rig.run(4_000);
        assertThat(held()).isEqualTo(PREMIUM);
    }

    @Test
    void aClearedViewerIsCalledMisrankedUntilItsOwnPriorityIsDelivered() {
        rule(CRITICAL);
        assertThat(rig.controllers.summary.getMisrankedList()).isEmpty();
        rig.forwarder.pause();

        rule(null);
        for (int i = 0; i < 30; i++) {
            assertThat(rig.controllers.summary.getMisrankedList()).containsExactly(1L);
            rig.run(100);
        }
        rig.forwarder.resume();
        rig.await("the news", 5_000, () -> rig.controllers.summary.getMisrankedCount() == 0);

        assertThat(held()).isEqualTo(STANDARD);
    }

    @Test
    void theAgentSaysAtOnceWhichRulingsItHas() {
        for (int ruling = 0; ruling < 5; ruling++) {
            rule(STANDARD);
            assertThat(rig.controllers.keysVersionHeard).isEqualTo(version - 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 3600, ADMITTED", "-2, -3600, REFUSED"})
    void ticketsExpireByTheControllersClock(int agentAheadHours, long lastsS, Answer.Outcome outcome) {
        rig.agent.setWallOffset(Duration.ofHours(agentAheadHours));
        rig.run(500);
        long expiresS = rig.controllers.wallMs.getAsLong() / 1_000 + lastsS;

        Player newcomer = new Player(rig, SiteKey.derive(rig.master, SITE).issue(2, CRITICAL, expiresS));

        assertThat(newcomer.tune(5).getOutcome()).isEqualTo(outcome);
    }

    @Test
    void anEarlierRulingThatComesLateUndoesNoOverride() {
        rule(BASIC);
        version = 5;
        rule(CRITICAL);
        assertThat(held()).isEqualTo(BASIC);
    }

    @Test
    void aRestoredClusterRulesOnlyOnceItHasNumberedPastTheSite() {
        rule(BASIC);
        rig.world.network().resetLinks(rig.agent, rig.cluster);
        rig.run(3_000);
        version = 5;
        rule(PREMIUM);
        assertThat(held()).isEqualTo(BASIC);

        version = 10_000;
        rule(PREMIUM);
        assertThat(held()).isEqualTo(PREMIUM);
    }

    @Test
    void aViewerStaysMeasuredWhileItsNewPriorityWaitsToBeStored() {
        rig.controllers.settlesRequests = false;
        rule(CRITICAL);
        rig.run(600);

        viewer.bandwidthKbps = 1_000;
        rig.run(4_000);

        assertThat(held()).isEqualTo(STANDARD);
        assertThat(LinkState.ceilingKbps(rig.controllers.measurements.link(1))).isEqualTo(800);
    }

    private void rule(Priority priority) {
        SiteKeys keys = MasterKeys.forSite(rig.controllers.masters, version++, SITE).toBuilder()
                .setOverrides(PriorityOverrides.NONE
                        .with(9, PREMIUM)
                        .with(1, priority)
                        .columns())
                .build();
        rig.controllers.overrides = keys.getOverrides();
        rig.controllers.toOwner(ToSite.newBuilder().setKeys(keys));
        rig.run(100);
    }

    private Priority held() {
        return rig.holdings.get(1L).getPriority();
    }

    private static NetworkConfig networkOf(int channels, long version) {
        return ScriptedControllers.network(channels).toBuilder()
                .setVersion(version)
                .build();
    }
}
