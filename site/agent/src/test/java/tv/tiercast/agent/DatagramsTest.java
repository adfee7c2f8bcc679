package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.REFUSED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.simulator.SimNetwork;

class DatagramsTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final Player stranger = rig.player(2);

    @Test
    void replaysMoveNobodyWhileTheSessionLastsAfterItHasGoneOrUnderANewAgent() {
        rig.keepSomeoneHeard();
        viewer.tune(6);
        viewer.tune(0);
        viewer.tune(7);
        replayAndExpectNothing();
        rig.controllers.declare(800);
        rig.run(20);
        assertThat(viewer.assignment.getKbps()).as("its address was not taken").isEqualTo(800);
        rig.controllers.declare(100_000);

        viewer.tune(0);
        viewer.reporting = false;
        rig.run(270_000);
        replayAndExpectNothing();

        viewer.tune(8);
        replayAndExpectNothing();
        rig.agent.restart();
        rig.run(1_000);
        replayAndExpectNothing();
    }

    @Test
    void aRetryGetsTheSameFinalAnswer() {
        fillTheSite();
        Answer refusal = viewer.tune(6);
        rig.controllers.declare(100_000);
        rig.run(20);
        Answer admission = viewer.tune(6);
        Answer join = viewer.answers.get(0);
        viewer.answers.clear();
        List.copyOf(viewer.sent).forEach(viewer::sendRaw);
        rig.run(100);
        assertThat(refusal.getOutcome()).isEqualTo(REFUSED);
        assertThat(viewer.answers).containsOnly(join, refusal, admission);
    }

    @Test
    void aTicketUnderAKeyThatTheSiteMayLackIsNotCalledBad() {
        TicketKey next = MasterKeys.generate(2, rig.world.random()::nextLong);
        Player early = new Player(rig, SiteKey.derive(next, SITE).issue(3, Priority.BASIC, 0));
        early.ask(5);
        rig.run(1_000);

        assertThat(early.hints).containsOnly(Identify.Cause.NOT_READY);
    }

    @Test
    void aTicketOfAnotherSiteOrWithAlteredClaimsGetsNowhere() {
        Ticket basic = rig.ticket(3);
        Ticket critical = SiteKey.derive(rig.master, SITE).issue(3, Priority.CRITICAL, 0);
        Ticket raised = new Ticket(critical.claims(), critical.claimBytes(), basic.secret());
        Ticket foreign =
                new SiteKey(SITE, SiteKey.derive(rig.master, SITE + 1).toMessage()).issue(4, Priority.BASIC, 0);
        for (Ticket ticket : List.of(raised, foreign)) {
            Player player = new Player(rig, ticket);
            player.ask(5);
            rig.run(1_000);
            assertThat(player.hints).containsOnly(Identify.Cause.BAD_TICKET);
        }
        assertThat(rig.holdings).containsOnlyKeys(1L);
    }

    @Test
    void noMutationOfAGenuineDatagramHasAnEffect() {
        viewer.tune(0);
        viewer.tune(6);
        long version = rig.controllers.ledger.version();
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            stranger.sendRaw(mutate(viewer.sent.get(random.nextInt(viewer.sent.size())), random));
        }
        rig.run(1_000);
        assertThat(rig.controllers.ledger.version()).isEqualTo(version);
        assertThat(viewer.tune(7).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aTicketHolderCannotHarmTheAgentOrOthersWithAnyBody() {
        stranger.tune(9);
        Random random = new Random(2);
        rig.run(2_000);
        List<byte[]> genuine = List.copyOf(stranger.sent);
        for (int i = 0; i < 30_000; i++) {
            byte[] datagram = mutate(genuine.get(random.nextInt(genuine.size())), random);
            if (Datagrams.framed(datagram.length)) {
                Datagrams.writeHeader(datagram, Datagrams.FROM_VIEWER, SITE, 2);
                Datagrams.seal(
                        datagram,
                        datagram.length - 8,
                        rig.ticket(2).key().k0(),
                        rig.ticket(2).key().k1());
            }
            stranger.sendRaw(datagram);
            rig.run(i % 100 == 0 ? 20 : 0);
        }
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(5);
        assertThat(viewer.tune(7).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void lateAndRepeatedReportsAreDroppedAndSilenceEndsTheMeasurement() {
        viewer.bandwidthKbps = 600;
        rig.run(5_000);
        List<byte[]> weak = List.copyOf(viewer.sent);
        viewer.bandwidthKbps = 50_000;
        rig.run(60_000);
        int strong = rig.controllers.measurements.link(1);
        weak.forEach(viewer::sendRaw);
        rig.run(600);
        assertThat(LinkState.ceilingKbps(strong)).isGreaterThan(JOIN_KBPS);
        assertThat(rig.controllers.measurements.link(1)).isEqualTo(strong);
        viewer.reporting = false;
        rig.run(5_000);
        assertThat(rig.controllers.measurements.link(1)).isEqualTo(LinkState.NONE);
    }

    @Test
    void aFloodOfReportsIsShedWhileRequestsAreServedAndStatesStayFresh() {
        stranger.tune(9);
        rig.run(1_000);
        byte[] report = stranger.sent.get(stranger.sent.size() - 1);
        for (int tenth = 0; tenth < 6; tenth++) {
            IntStream.range(0, 30_000).forEach(i -> stranger.sendRaw(report));
            rig.run(50);
            assertThat(viewer.tune(10 + tenth).getOutcome()).isEqualTo(ADMITTED);
        }
        rig.run(600);
        assertThat(LinkState.isFresh(rig.controllers.measurements.link(1))).isTrue();
    }

    @Test
    void aViewerSurvivesAChangeOfAddressAndARestartOfItsOwn() {
        viewer.changeAddress();
        rig.controllers.declare(800);
        rig.await("the move", 1_100, () -> viewer.assignment.getKbps() == 800);
        viewer.reporting = false;
        rig.controllers.declare(100_000);
        assertThat(rig.player(1).tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void anExpiredTicketKeepsItsPictureEvenThroughARestartButAsksForNothingNew() {
        rig.keepSomeoneHeard();
        long expiresS = rig.home.wallMs() / 1_000 + 10;
        Player brief = new Player(rig, SiteKey.derive(rig.master, SITE).issue(3, Priority.BASIC, expiresS));
        brief.tune(5);
        rig.run(20_000);
        rig.agent.restart();
        rig.run(300_000);
        assertThat(rig.holdings).containsKey(3L);
        assertThat(brief.tune(6).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
        assertThat(brief.tune(0).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void keysRotateWithoutDroppingAViewer() {
        TicketKey next = MasterKeys.generate(2, rig.world.random()::nextLong);
        rig.controllers.masters = List.of(next);
        rig.keepSomeoneHeard();
        Player renewed = new Player(rig, SiteKey.derive(next, SITE).issue(3, Priority.BASIC, 0));
        assertThat(renewed.tune(5).getOutcome()).isEqualTo(ADMITTED);
        rig.run(300_000);
        assertThat(rig.holdings).containsKey(1L);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
        viewer.reporting = false;
        Player sameViewer = new Player(rig, SiteKey.derive(next, SITE).issue(1, Priority.PREMIUM, 0));
        assertThat(sameViewer.tune(6).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.controllers.ledger.priority(rig.controllers.ledger.slotOf(1)))
                .isEqualTo(Priority.PREMIUM);
    }

    @Test
    void aMemberWhoseKeyIsRetiredCanReadTheClockAgainAndLeave() {
        rig.controllers.masters = List.of(MasterKeys.generate(2, rig.world.random()::nextLong));
        rig.run(35_000);
        rig.homeLoop.execute(() -> viewer.session.onWake(rig.homeLoop.nowNanos() / 1_000));

        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aMemberWhoseKeyIsRetiredWatchesOnThroughARestart() {
        rig.controllers.masters = List.of(MasterKeys.generate(2, rig.world.random()::nextLong));
        rig.keepSomeoneHeard();
        rig.run(35_000);
        rig.agent.restart();
        rig.run(300_000);

        assertThat(rig.holdings).containsKey(1L);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.TICKET_EXPIRED);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aMemberWatchesOnIfItsKeyIsRetiredWhileItsAgentIsDown() {
        rig.agent.kill();
        rig.controllers.masters = List.of(MasterKeys.generate(2, rig.world.random()::nextLong));
        rig.keepSomeoneHeard();
        viewer.reporting = false;
        rig.agent.restart();
        rig.run(40_000);
        rig.agent.restart();
        rig.run(10_000);
        viewer.reporting = true;
        rig.run(300_000);

        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aRetiredKeyCountsForNobodyButItsHoldersAfterARestart() {
        TicketKey next = MasterKeys.generate(2, rig.world.random()::nextLong);
        rig.controllers.masters = List.of(next);
        Player renewed = new Player(rig, SiteKey.derive(next, SITE).issue(3, Priority.BASIC, 0));
        renewed.tune(5);
        rig.run(10_000);
        renewed.reporting = false;
        rig.agent.restart();
        rig.run(1_000);

        for (Player thief : List.of(rig.player(3), stranger)) {
            thief.ask(0);
            rig.run(2_000);
            assertThat(thief.hints).containsOnly(Identify.Cause.BAD_TICKET);
        }
        assertThat(rig.holdings).containsOnlyKeys(1L, 3L);
    }

    @Test
    void aRetryGetsTheSameRefusalFromTheNextAgent() {
        fillTheSite();
        Answer refusal = viewer.tune(6);
        rig.agent.restart();

        assertThat(refusal.getReason()).isEqualTo(Reason.BUDGET);
        assertThat(answerToRetry(refusal, 6)).isEqualTo(refusal);
    }

    @Test
    void whatACutOffAgentRefusedByItselfStaysRefusedUnderTheNextThoughForAnotherReason() {
        SimNetwork.Partition cut = rig.cutOff();
        rig.run(3_000);
        Answer refusal = viewer.tune(6);
        rig.agent.restart();
        cut.heal();

        assertThat(refusal.getOutcome()).isEqualTo(REFUSED);
        assertThat(answerToRetry(refusal, 6))
                .extracting(Answer::getOutcome, Answer::getReason)
                .containsExactly(REFUSED, Reason.AGENT_CHANGED);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(5);
    }

    @Test
    void anAdmittedJoinIsNotRefusedLongAfterItsSessionHasEnded() {
        rig.keepSomeoneHeard();
        Answer admission = viewer.settled;
        viewer.reporting = false;
        rig.run(600_000);
        rig.homeLoop.execute(() -> viewer.session.onWake(rig.homeLoop.nowNanos() / 1_000));

        retry(admission, 5);
        rig.run(1_000);
        assertThat(viewer.answers).extracting(Answer::getOutcome).doesNotContain(REFUSED);
        assertThat(answerToRetry(admission, 5)).isEqualTo(admission);
        assertThat(answerToRetries(admission, 6).getOutcome()).isEqualTo(REFUSED);
        assertThat(rig.holdings).doesNotContainKey(1L);
    }

    @Test
    void anAgentThatStartedSinceRefusesItWithNoEffectAndAdmitsANewJoin() {
        rig.keepSomeoneHeard();
        Answer admission = viewer.settled;
        viewer.reporting = false;
        rig.run(600_000);
        rig.agent.restart();
        rig.run(2_000);
        rig.homeLoop.execute(() -> viewer.session.onWake(rig.homeLoop.nowNanos() / 1_000));

        assertThat(answerToRetries(admission, 5).getOutcome()).isEqualTo(REFUSED);
        assertThat(rig.holdings).doesNotContainKey(1L);
        assertThat(viewer.tune(5).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aViewerWhoseReportsAreOutrunFromSeveralAddressesStillHearsOfItsMoves() {
        viewer.reporting = false;
        rig.run(1_000);
        stranger.sendRaw(nextReport());
        rig.run(1_000);
        stranger.changeAddress();
        stranger.sendRaw(nextReport());
        rig.controllers.declare(800);
        rig.run(1_000);
        byte[] report = nextReport();
        stranger.sendRaw(report);
        rig.run(5);
        viewer.sendRaw(report);
        rig.run(20);

        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
    }

    @Test
    void aRacedCopyOfAReportDivertsNothing() {
        viewer.reporting = false;
        rig.run(1_000);
        byte[] report = nextReport();
        stranger.sendRaw(report);
        rig.run(5);
        viewer.sendRaw(report);
        rig.run(5);
        rig.controllers.declare(800);
        rig.run(500);

        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
    }

    private byte[] nextReport() {
        viewer.session.measured(rig.homeLoop.nowNanos() / 1_000, 50_000, -1, 0, 0);
        return Arrays.copyOf(viewer.buffer(), viewer.session.writeReport(viewer.buffer()));
    }

    private void fillTheSite() {
        stranger.tune(5);
        rig.controllers.leaveRoomForGroups(1);
        rig.run(20);
    }

    /** The agent may meet the first retry of a very old request with a call for a Hello. */
    private Answer answerToRetries(Answer first, int channel) {
        retry(first, channel);
        return answerToRetry(first, channel);
    }

    /** Repeats a settled request, once the viewer has the present agent's clock. */
    private Answer answerToRetry(Answer first, int channel) {
        retry(first, channel);
        rig.await("an answer", 1_000, () -> !viewer.answers.isEmpty());
        return viewer.answers.get(0);
    }

    private void retry(Answer first, int channel) {
        rig.run(10_000);
        byte[] report = nextReport();
        viewer.answers.clear();
        viewer.sendSealed(Datagrams.readFromViewer(report, report.length).toBuilder()
                .setRequest(Request.newBuilder()
                        .setMadeUnder(first.getMadeUnder())
                        .setId(first.getId())
                        .setChannel(channel)
                        .setDevice("tv"))
                .build());
    }

    private void replayAndExpectNothing() {
        rig.run(50);
        long version = rig.controllers.ledger.version();
        List<byte[]> recording = new ArrayList<>(viewer.sent);
        recording.forEach(stranger::sendRaw);
        Collections.reverse(recording);
        recording.forEach(stranger::sendRaw);
        rig.run(100);
        assertThat(rig.controllers.ledger.version()).isEqualTo(version);
    }

    private static byte[] mutate(byte[] genuine, Random random) {
        byte[] copy = Arrays.copyOf(genuine, random.nextInt(4) == 0 ? 1 + random.nextInt(120) : genuine.length);
        for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
            copy[random.nextInt(copy.length)] ^= (byte) (1 + random.nextInt(255));
        }
        return copy;
    }
}
