package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;

/**
 * A full site has a channel in two groups. A critical join closes the lower one, which holds a weak viewer and a rider, whose
 * link carries the higher.
 */
class OwedRidesTest {
    private static final int NARROW_KBPS = 3_200;
    private static final int WIDE_KBPS = 50_000;

    private final AgentRig rig = new AgentRig();
    private final Player critical = player(1, Priority.CRITICAL, 6_500);
    private final Player weak = player(2, Priority.BASIC, NARROW_KBPS);
    private final Player rider = player(3, Priority.BASIC, NARROW_KBPS);
    private final Player newcomer = player(4, Priority.CRITICAL, WIDE_KBPS);

    @BeforeEach
    void fillTheSite() {
        NetworkConfig.Builder next = rig.controllers.network.toBuilder();
        next.setVersion(next.getVersion() + 1).getPolicyBuilder().setMinScore(0, 4.2);
        rig.controllers.publish(next.build());
        rig.controllers.declare(RAISED_KBPS + JOIN_KBPS + 100);
        critical.tune(5);
        weak.tune(5);
        rider.tune(5);
        newcomer.tune(Ledger.MAX_CHANNEL + 1);
        rig.run(20_000);
        assertThat(rig.ratesHeld.get(critical.id)).last().isEqualTo(RAISED_KBPS);
    }

    @Test
    void aRiderThatTheSurveyLeftOutForItsRequestIsMeasuredAllTheSame() {
        widenTheRidersLink();
        storeIn(1_800);
        rig.run(100);
        rider.ask(5);
        rig.run(1_750);

        newcomer.ask(6);

        assertThatItRides(2_000);
    }

    @Test
    void aRequestThatOvertakesAReportCostsNoRideThoughTicksHaveBeenScarce() {
        widenTheRidersLink();
        rider.deaf = true;
        rider.reportDelayMs = 1_100;
        rig.run(15_000);
        rider.deaf = false;
        rider.tune(5);
        rider.reportDelayMs = 0;
        rig.run(1_500);

        newcomer.ask(6);

        assertThatItRides(100);
    }

    @Test
    void aJoinWaitsForReportsThatItHasOvertaken() {
        widenTheRidersLink();
        List<Player> members = List.of(critical, weak, rider, newcomer);
        members.forEach(player -> player.reportDelayMs = 5_000);
        rig.run(4_500);
        members.forEach(player -> player.reportDelayMs = 0);

        newcomer.ask(6);

        assertThatItRides(2_500);
    }

    @Test
    void soItDoesForThoseOfAPacedScreenOnASharedLine() {
        Player screen = screen(5, "home", -1);
        Player mate = screen(6, "home", -1);
        List<Player> members = List.of(critical, weak, rider, newcomer, screen, mate);
        screen.tune(5);
        mate.tune(5);
        rig.run(8_000);
        members.forEach(player -> player.reportDelayMs = 5_000);
        rig.run(4_500);
        members.forEach(player -> player.reportDelayMs = 0);
        assertThat(rig.ratesHeld.get(screen.id)).containsExactly(JOIN_KBPS);

        newcomer.ask(6);

        assertThat(newcomer.outcome(2_500).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(rig.ratesHeld.get(screen.id)).containsExactly(JOIN_KBPS, RAISED_KBPS);
    }

    @Test
    void aJoinWaitsForTheNextReportOfARiderWhoseLastIsTooOldForASlowLog() {
        widenTheRidersLink();
        storeIn(1_500);
        rig.await("a report", 1_100, hasSentMore());
        rider.reporting = false;
        rig.run(2_950);

        newcomer.ask(6);
        rig.run(20);
        rider.reporting = true;

        assertThatItRides(4_000);
    }

    @Test
    void noJoinWaitsWhileReportsAreReadAndRecordsStoredInGoodTime() {
        rider.reporting = false;
        rig.run(5_000);
        rider.bandwidthKbps = 7_000; // enough for the higher group, but not on a lone report
        rider.reporting = true;
        rig.await("a report", 1_100, hasSentMore());
        rig.run(20);

        newcomer.ask(6);

        assertThat(newcomer.outcome(100).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_200, 1_600, 2_000})
    void norAtAnOwnerThatIsOnlyNew(long afterMs) {
        rider.bandwidthKbps = 7_000;
        rig.agent.kill();
        rig.agent.restart();
        rig.await("the new owner", 5_000, () -> rig.controllers.ledger.owner().getEpoch() > 1);
        rig.run(afterMs);

        newcomer.ask(6);

        assertThat(newcomer.outcome(100).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
    }

    @Test
    void norForAViewerThatHasFallenSilent() {
        widenTheRidersLink();
        rider.reporting = false;
        rig.run(5_000);
        rig.controllers.announcedCommitMs = 1_000;
        rig.controllers.announce();
        rig.run(100);

        newcomer.ask(6);

        assertThat(newcomer.outcome(100).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
    }

    @Test
    void aLoweringIsPlannedAgainIfItsLogHasOutlastedTheReportsThatSpokeAgainstARide() {
        newcomer.reporting = false;
        rig.run(6_000);
        rig.controllers.commitMs = 7_000;
        newcomer.ask(6);
        rig.run(100);

        rider.bandwidthKbps = WIDE_KBPS;
        rig.run(6_000);
        rig.controllers.commitMs = 0;

        assertThatItRides(3_000);
    }

    @Test
    void aJoinIsNotRefusedForAPassingSpellInWhichNoReportCouldBeStoredInTime() {
        widenTheRidersLink();
        rig.controllers.announcedCommitMs = 5_000;
        rig.controllers.announce();
        rig.run(600);

        newcomer.ask(6);
        rig.run(1_500);
        storeIn(0);

        assertThatItRides(2_000);
    }

    @Test
    void aBudgetThatCutsNothingDoesNotEndThatWait() {
        widenTheRidersLink();
        rig.controllers.announcedCommitMs = 5_000;
        rig.controllers.announce();
        rig.run(3_000);
        newcomer.ask(6);
        rig.run(100);

        rig.controllers.declare(RAISED_KBPS + JOIN_KBPS + 101);
        rig.run(500);
        storeIn(0);

        assertThatItRides(2_000);
    }

    /** A lane that has been behind leaves a punctual viewer with as few reports. */
    @ParameterizedTest
    @CsvSource({"true, ''", "false, ''", "true, home", "false, home"})
    void aLoneReportIsEnoughForARideThatNoRequestWaitsFor(boolean paced, String port) {
        assertThat(ratesOfAScreenWithALoneReport(paced, port, paced ? -1 : WIDE_KBPS))
                .containsExactly(JOIN_KBPS, RAISED_KBPS);
    }

    @Test
    void butNoScreenRidesPastWhatItsLineCarries() {
        assertThat(ratesOfAScreenWithALoneReport(true, "home", 4_000))
                .doesNotContain(RAISED_KBPS)
                .last()
                .isNotEqualTo(JOIN_KBPS);
    }

    /** Its group closes as a critical viewer's link narrows. Its mate on that port reports this rate, or is paced too. */
    private List<Integer> ratesOfAScreenWithALoneReport(boolean paced, String port, int mateKbps) {
        Player screen = screen(5, port, paced ? -1 : WIDE_KBPS);
        Player mate = screen(6, port, mateKbps);
        screen.reporting = false;
        mate.reporting = false;
        screen.tune(5);
        mate.tune(5);
        mate.reporting = mateKbps < RAISED_KBPS && mateKbps > 0;
        newcomer.bandwidthKbps = NARROW_KBPS;
        rig.run(5_000);
        newcomer.tune(5);
        rig.run(6_000);
        assertThat(rig.ratesHeld.get(screen.id)).containsExactly(JOIN_KBPS);

        newcomer.bandwidthKbps = 1_000;
        int sent = screen.sent.size();
        screen.reporting = true;
        rig.await("a report", 1_100, () -> screen.sent.size() > sent);
        screen.reporting = false;
        rig.run(4_000);

        assertThat(rig.ratesHeld.get(weak.id).get(1)).isLessThan(JOIN_KBPS);
        return rig.ratesHeld.get(screen.id);
    }

    private Player screen(long id, String port, int bandwidthKbps) {
        Player screen = new Player(
                rig, SiteKey.derive(rig.master, SITE).issue(id, Priority.BASIC, TicketTerm.getDefaultInstance(), port));
        screen.bandwidthKbps = bandwidthKbps;
        screen.receivedKbps = bandwidthKbps < 0 ? JOIN_KBPS : -1;
        return screen;
    }

    private void widenTheRidersLink() {
        rider.bandwidthKbps = WIDE_KBPS;
        rig.run(6_000);
        assertThat(rig.ratesHeld.get(rider.id)).containsExactly(JOIN_KBPS);
    }

    private void storeIn(long ms) {
        rig.controllers.commitMs = ms;
        rig.controllers.announcedCommitMs = ms;
        rig.controllers.announce();
    }

    private BooleanSupplier hasSentMore() {
        int sent = rider.sent.size();
        return () -> rider.sent.size() > sent;
    }

    private void assertThatItRides(long withinMs) {
        assertThat(newcomer.outcome(withinMs).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        rig.run(3_000);
        assertThat(rig.ratesHeld.get(weak.id).get(1)).isLessThan(JOIN_KBPS);
        assertThat(rig.ratesHeld.get(rider.id)).containsExactly(JOIN_KBPS, RAISED_KBPS);
    }

    private Player player(long id, Priority priority, int bandwidthKbps) {
        Player player = new Player(rig, SiteKey.derive(rig.master, SITE).issue(id, priority, 0));
        player.bandwidthKbps = bandwidthKbps;
        return player;
    }
}
