package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;

/** Many screens name one port. */
class CrowdedLineTest {
    private final AgentRig rig = new AgentRig();

    @Test
    void theSixtyFifthIsRefusedUntilAnotherLeaves() {
        List<Player> screens = LongStream.rangeClosed(1, 65)
                .mapToObj(id -> new Player(rig, onThePort(id)))
                .toList();
        screens.forEach(screen -> screen.ask(5));
        rig.run(2_000);
        List<Player> refused = screens.stream()
                .filter(screen -> screen.settled.getReason() == Reason.LINE_FULL)
                .toList();
        assertThat(refused).hasSize(1);
        assertThat(rig.holdings).hasSize(64);

        Player member = screens.get(refused.get(0).id == 1 ? 1 : 0);
        assertThat(member.tune(6).getOutcome()).isEqualTo(ADMITTED);
        member.tune(0);
        assertThat(refused.get(0).tune(5).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void soIsOneThatAsksANewAgentBeforeThatHasOpenedTheSite() {
        LongStream.rangeClosed(1, 64).forEach(id -> new Player(rig, onThePort(id)).tune(5));
        rig.controllers.settlesRequests = false;
        rig.agent.restart();
        rig.run(300);
        Player late = new Player(rig, onThePort(65));
        late.ask(5);
        rig.run(100);
        rig.controllers.settlesRequests = true;

        assertThat(late.outcome(5_000).getReason()).isEqualTo(Reason.LINE_FULL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 170, 340})
    void joinsThatWaitThroughASurveyKeepTheirPlaces(int phaseMs) {
        List<Player> screens = LongStream.rangeClosed(1, 130)
                .mapToObj(id -> new Player(rig, onThePort(id)))
                .toList();
        screens.forEach(screen -> screen.tune(0));
        rig.run(phaseMs);
        rig.controllers.served = false;
        rig.run(260);
        for (int i = 0; i < screens.size(); i++) {
            screens.get(i).ask(5);
            rig.run(i < 64 ? 0 : 4);
        }
        rig.controllers.served = true;
        rig.run(3_000);

        assertThat(screens)
                .filteredOn(screen -> screen.settled.getOutcome() == ADMITTED)
                .hasSize(64);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void joinsThatReachANewOwnerBeforeItsOpeningFindTheLineFull(int afterMs) {
        LongStream.rangeClosed(1, 64).forEach(id -> new Player(rig, onThePort(id)).tune(5));
        rig.controllers.commitMs = 400;
        rig.agent.kill();
        rig.agent.restart();
        rig.run(afterMs);

        assertThat(new Player(rig, onThePort(65)).tune(5).getReason()).isEqualTo(Reason.LINE_FULL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 400})
    void anOverflowLowersOnlyTheLowestPriorityThroughATakeover(int afterStoringMs) {
        rig.startStandby("standby", SiteThatPlans.STANDBY);
        List<Player> screens = List.of(watching(1, Priority.CRITICAL, 50_000), watching(2, Priority.BASIC, 50_000));
        receive(screens, 0);
        rig.run(8_000);
        receive(screens, 250_000);
        rig.await("the move to be stored", 8_000, () -> rig.controllers.kbpsOf(2) < JOIN_KBPS);
        receive(screens, 0);
        rig.run(afterStoringMs);

        rig.agent.kill();
        rig.run(1_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(rig.holdings.get(2L).getKbps()).isLessThan(JOIN_KBPS);
    }

    private static void receive(List<Player> screens, int lossPpm) {
        for (Player screen : screens) {
            screen.bandwidthKbps = -1;
            screen.receivedKbps = (int) (JOIN_KBPS * (1 - lossPpm / 1e6));
            screen.lossPpm = lossPpm;
        }
    }

    @Test
    void aScreenThatWaitsForAnAnswerHasNoBetterMateLoweredInItsPlace() {
        Player critical = watching(1, Priority.CRITICAL, 50_000);
        Player basic = watching(2, Priority.BASIC, 50_000);
        rig.controllers.commitMs = 300;
        critical.bandwidthKbps = JOIN_KBPS + 1_200;
        basic.bandwidthKbps = JOIN_KBPS + 1_200;
        for (int i = 0; i < 20; i++) {
            basic.tune(2);
        }
        rig.run(2_000);

        assertThat(rig.ratesHeld.get(1L)).containsOnly(JOIN_KBPS);
        assertThat(basic.assignment.getKbps()).isLessThanOrEqualTo(1_200);
    }

    /** The critical screen's Wi-Fi has room for its own group alone, so only its mate's reports show the line. */
    @Test
    void itsReportsStillShowWhatTheLineCarries() {
        Player critical = watching(1, Priority.CRITICAL, 50_000);
        Player basic = watching(2, Priority.BASIC, 50_000);
        critical.bandwidthKbps = JOIN_KBPS + 200;
        critical.lossPpm = 10;
        rig.run(5_000);

        rig.controllers.commitMs = 700;
        for (int i = 0; i < 5; i++) {
            basic.tune(2);
        }
        rig.run(2_000);

        assertThat(rig.ratesHeld.get(1L)).containsOnly(JOIN_KBPS);
    }

    /** Only the two together show that the overflow is the line's. */
    @Test
    void norHasItWhereBothReportOnlyWhatTheyReceive() {
        List<Player> screens = List.of(watching(1, Priority.CRITICAL, 50_000), watching(2, Priority.BASIC, 50_000));
        rig.controllers.commitMs = 300;
        for (Player screen : screens) {
            screen.bandwidthKbps = -1;
            screen.receivedKbps = JOIN_KBPS * 3 / 4;
            screen.lossPpm = 250_000;
        }

        for (int i = 0; i < 15; i++) {
            screens.get(1).tune(2);
        }

        assertThat(rig.ratesHeld.get(1L)).containsOnly(JOIN_KBPS);
    }

    @Test
    void aJoinGetsWhatARaiseOnItsWayLeaves() {
        Player first = watching(1, Priority.STANDARD, 6_500);
        rig.controllers.commitMs = 300;
        rig.controllers.raiseGoals();
        rig.run(100);
        Player second = new Player(rig, onThePort(2));
        second.bandwidthKbps = 6_500;
        second.tune(2);
        rig.run(100);

        assertThat(first.assignment.getKbps()).isEqualTo(RAISED_KBPS);
        assertThat(rig.ratesHeld.get(2L)).allMatch(kbps -> kbps <= 6_500 - RAISED_KBPS);
    }

    @Test
    void aJoinWithoutReportsGetsWhatAJoinOnItsWayLeaves() {
        Player first = new Player(rig, onThePort(1));
        first.bandwidthKbps = JOIN_KBPS + 1_500;
        Player second = new Player(rig, onThePort(2));
        second.reporting = false;
        List.of(first, second).forEach(screen -> screen.tune(0));
        rig.run(3_000);
        rig.controllers.commitMs = 300;

        first.ask(1);
        rig.run(20);
        second.tune(2);
        rig.run(100);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(rig.ratesHeld.get(2L)).isNotEmpty().allMatch(kbps -> kbps <= 1_500);
    }

    /** Without a mate's request, nothing would keep it from that trial. */
    @Test
    void aPacedScreensRequestPutsOffNoTrialOfItsMate() {
        List<Player> screens = List.of(watching(1, Priority.CRITICAL, 50_000), watching(2, Priority.BASIC, 50_000));
        receive(screens, 0);
        rig.run(8_000);
        rig.controllers.commitMs = 700;
        screens.get(1).ask(7);
        rig.run(20);

        rig.controllers.raiseGoals();
        rig.await("the trial to be stored", 1_200, () -> rig.controllers.kbpsOf(1) > JOIN_KBPS);
    }

    @Test
    void aRateOnThePortLeavesAJoinHeldToWhatItsHomeReports() {
        rig.controllers.ratePorts("pon*", 50_000);
        watching(1, Priority.CRITICAL, JOIN_KBPS + 1_500);
        watching(2, Priority.BASIC, JOIN_KBPS + 1_500);
        rig.controllers.raiseGoals();
        rig.run(30_000);

        assertThat(rig.ratesHeld.get(1L)).containsOnly(JOIN_KBPS);
        assertThat(rig.ratesHeld.get(2L)).isNotEmpty().allMatch(kbps -> kbps <= 1_500);
    }

    /** Half of them are on each of two channels, and the line carries only one of those groups. */
    @Test
    void membersThatComeToItByNewTicketsAllShareItsLine() {
        List<Player> screens =
                LongStream.rangeClosed(1, 70).mapToObj(rig::player).toList();
        for (Player screen : screens) {
            screen.bandwidthKbps = JOIN_KBPS + 500;
            screen.tune(5 + (int) screen.id % 2);
            screen.renew(onThePort(screen.id));
        }
        rig.run(8_000);

        assertThat(screens.stream()
                        .filter(screen ->
                                LinkState.ceilingKbps(rig.controllers.measurements.link(screen.id)) >= JOIN_KBPS)
                        .map(screen -> screen.assignment.getChannel())
                        .distinct())
                .hasSizeLessThan(2);
    }

    /** It watches the channel with its own number. */
    private Player watching(int viewer, Priority priority, int lineKbps) {
        Player screen = new Player(rig, onThePort(viewer, priority));
        screen.bandwidthKbps = lineKbps;
        screen.tune(viewer);
        rig.run(5_000);
        return screen;
    }

    private Ticket onThePort(long viewer) {
        return onThePort(viewer, Priority.STANDARD);
    }

    private Ticket onThePort(long viewer, Priority priority) {
        return SiteKey.derive(rig.master, SITE).issue(viewer, priority, TicketTerm.getDefaultInstance(), "pon1");
    }
}
