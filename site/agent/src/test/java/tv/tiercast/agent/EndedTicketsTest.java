package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.agent.web.SimulatedBrowser;
import tv.tiercast.agent.web.SimulatedWebPort;
import tv.tiercast.agent.web.SimulatedWebPort.Connection;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.simulator.SimDisk;

/** One ticket governs a session. Any other has no say in it, and is shut out once it has ended. */
class EndedTicketsTest {
    private final AgentRig rig = new AgentRig();
    private SimulatedWebPort web = openWebPort();
    private boolean dated = true;
    private long issuedUs;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExpiredPassIsOfNoUseInALaterSessionEvenAfterARestart(boolean withIssueTimes) {
        dated = withIssueTimes;
        Ticket old = next(STANDARD, 10, "");
        tune(old, 5).close();
        tune(old, 0).close();
        rig.run(15_000);
        Ticket own = next(STANDARD, 10, "");
        tune(own, 6).close();
        assertThat(greet(web.connectWithPassOf(old))).isEmpty();

        restartAgent();

        assertThat(greet(web.connectWithPassOf(old))).isEmpty();
        assertThat(greet(web.connectWithPassOf(own))).isNotEmpty();
    }

    @Test
    void aReplacedTicketUnderARetiredKeyCanNeitherReadNorEndTheSession() {
        Ticket old = next(STANDARD, 0, "");
        Player viewer = new Player(rig, old);
        viewer.tune(5);
        replaceKey();
        viewer.renew(next(STANDARD, 0, ""));
        rig.run(2_000);

        Player thief = new Player(rig, old);
        thief.ask(0);
        rig.run(3_000);

        assertThat(thief.hints).containsOnly(Identify.Cause.BAD_TICKET);
        assertThat(rig.holdings).containsKey(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedTicketThatSpokeLastIsToldNothingOnceItHasExpired(boolean reportsOn) {
        Player old = new Player(rig, next(STANDARD, 20, ""));
        old.tune(5);
        tune(next(STANDARD, 0, ""), 5).close();
        rig.run(5_000);
        old.reporting = reportsOn;
        rig.run(20_000);
        assertThat(old.hints.contains(Identify.Cause.BAD_TICKET)).isEqualTo(reportsOn);

        rig.controllers.declare(800);
        rig.run(3_000);

        assertThat(old.assignment.getKbps()).isGreaterThan(rig.holdings.get(1L).getKbps());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsUnderAnOlderTicketLeaveTheViewerOnItsLine(boolean withItsPass) {
        Ticket old = next(STANDARD, 0, "");
        Player mate = new Player(rig, key().issue(2, STANDARD, TicketTerm.getDefaultInstance(), "home"));
        Player viewer = new Player(rig, next(STANDARD, 0, "home"));
        mate.bandwidthKbps = 3_600;
        viewer.bandwidthKbps = 3_600;
        mate.tune(5);
        viewer.tune(6);
        rig.run(10_000);
        Connection older = withItsPass ? web.connectWithPassOf(old) : web.connect(old);

        for (int call = 0; call < 1_000; call++) {
            older.greet();
            rig.run(30);
            assertThat(rig.controllers.kbpsOf(1) + rig.controllers.kbpsOf(2)).isLessThanOrEqualTo(3_600);
        }
    }

    @Test
    void socketsWhoseTicketHasEndedNeitherHearOfALaterSessionNorKeepItOut() {
        Ticket old = next(STANDARD, 10, "");
        List<Connection> sockets =
                Stream.generate(() -> web.connect(old)).limit(8).toList();
        sockets.forEach(this::greet);
        sockets.forEach(Connection::takeHeard);
        rig.run(15_000);

        tune(next(STANDARD, 0, ""), 5);

        assertThat(rig.holdings).containsKey(1L);
        assertThat(sockets).allMatch(socket -> socket.takeHeard().isEmpty());
    }

    @Test
    void aSocketWhoseTicketHasExpiredHearsItsOwnSessionToTheEndAndNoMore() {
        Connection socket = tune(next(STANDARD, 10, ""), 5);
        rig.run(15_000);
        socket.takeHeard();
        socket.tune(0);
        rig.run(1_000);
        assertThat(socket.takeHeard()).anyMatch(told -> told.getAnswer().getOutcome() == ADMITTED);

        tune(next(STANDARD, 0, ""), 6);

        assertThat(socket.takeHeard()).allMatch(told -> told.getAssignment().getChannel() == 0);
    }

    @Test
    void aLeaveUnderATicketThatHasExpiredCanBeRepeatedAndEndsNoLaterSession() {
        Ticket expiring = next(STANDARD, 10, "");
        tune(expiring, 5).close();
        rig.run(15_000);
        String again = "{'id': " + post("/v1/leave", "{}", expiring).get("id") + "}";
        assertThat(rig.holdings).isEmpty();

        assertThat(post("/v1/leave", again, expiring).path("outcome").asText()).isEqualTo("admitted");
        assertThat(post("/v1/tune", "{'channel': 5, 'device': 'tv'}", expiring)
                        .path("error")
                        .asText())
                .contains("expired");

        tune(next(STANDARD, 0, ""), 6).close();
        assertThat(post("/v1/leave", again, expiring).path("error").asText()).contains("expired");
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void aRenewalThatOnlyItsPassShowsTakesTheSessionOver() {
        Ticket old = next(CRITICAL, 10, "");
        tune(old, 5).close();

        greet(web.connectWithPassOf(next(STANDARD, 0, "")));
        rig.run(15_000);

        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(STANDARD);
        assertThat(greet(web.connectWithPassOf(old))).isEmpty();
        tune(old, 0);
        assertThat(rig.holdings).containsKey(1L);
    }

    @Test
    void anExpiredTicketEndsNoSessionAtAnAgentThatHasYetToReadTheTable() {
        Ticket old = next(STANDARD, 1, "");
        rig.run(3_000);
        tune(next(STANDARD, 0, ""), 5).close();
        var apart = rig.world.network().partition(rig.agent, rig.forwarder);
        restartAgent();

        Player stale = new Player(rig, old);
        stale.ask(0);
        rig.run(2_000);
        apart.heal();
        rig.run(15_000);

        assertThat(rig.holdings).containsKey(1L);
        assertThat(stale.settled.getReason()).isEqualTo(Reason.TICKET_EXPIRED);
    }

    @Test
    void aTicketThatWasShownBetweenSessionsDoesNotSetTheNextOnesPriority() {
        Ticket own = next(CRITICAL, 0, "");
        greet(web.connect(next(STANDARD, 0, "")));

        new Player(rig, own).tune(5);
        rig.run(3_000);

        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(CRITICAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewestTicketOutlastsItsKeyThoughAnOlderSpokeLast(boolean restart) {
        Ticket first = next(STANDARD, 0, "");
        Ticket second = next(STANDARD, 0, "");
        tune(first, 5).close();
        tune(second, 6).close();
        greet(web.connect(first));
        replaceKey();
        if (restart) {
            restartAgent();
        }

        assertThat(greet(web.connect(first))).isEmpty();
        tune(second, 0);
        assertThat(rig.holdings).isEmpty();
    }

    @Test
    void aTicketOutlastsItsKeyThoughTheSiteRestartsOnADiskFromBeforeThatKey() {
        var oldDisk = rig.forwarder.disk().copy();
        replaceKey();
        Ticket ticket = next(STANDARD, 0, "");
        tune(ticket, 5).close();
        replaceKey();
        restartTheSiteOn(oldDisk);

        assertThat(greet(web.connect(ticket))).anyMatch(ToViewer::hasAssignment);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsItCalledBadBeforeTheSiteHasBeenOpened(boolean diskHasTheViewer) {
        Player viewer = new Player(rig, next(STANDARD, 0, ""));
        new Player(rig, rig.ticket(2)).tune(6);
        if (diskHasTheViewer) {
            viewer.tune(5);
        }
        var oldDisk = rig.forwarder.disk().copy();
        replaceKey();
        Ticket ticket = next(STANDARD, 0, "");
        viewer.renew(ticket);
        rig.run(1_000);
        viewer.tune(7);
        replaceKey();
        rig.controllers.settlesRequests = false;

        restartTheSiteOn(oldDisk);
        assertThat(viewer.hints).contains(Identify.Cause.NOT_READY).doesNotContain(Identify.Cause.BAD_TICKET);

        rig.controllers.settlesRequests = true;
        rig.controllers.term++; // so that what they dropped is sent again
        rig.run(5_000);
        assertThat(viewer.hints).doesNotContain(Identify.Cause.BAD_TICKET);
        assertThat(greet(web.connect(ticket))).anyMatch(ToViewer::hasAssignment);
    }

    @Test
    void aRenewalThatACutOffSiteCannotRecordStillOutlastsItsExpiry() {
        tune(next(STANDARD, 10, ""), 5).close();
        rig.cutOff();
        rig.run(3_000);
        Ticket renewed = next(STANDARD, 15, "");
        greet(web.connect(renewed));
        rig.run(20_000);
        assertThat(greet(web.connect(renewed))).isNotEmpty();

        rig.world.network().healAll();
        rig.run(15_000);
        restartAgent();

        tune(renewed, 0);
        assertThat(rig.holdings).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void soItDoesIfItsAgentIsReplacedInTheCutOff(boolean restartBefore, boolean restartAfter) {
        Ticket first = next(STANDARD, 10, "");
        tune(first, 5).close();
        rig.cutOff();
        rig.run(3_000);
        if (restartBefore) {
            restartAgent();
        }
        Ticket unused = next(STANDARD, 15, "");
        Ticket renewed = next(CRITICAL, 15, "");
        greet(web.connect(renewed));
        rig.run(20_000);
        if (restartAfter) {
            restartAgent();
        }
        rig.world.network().healAll();
        rig.run(15_000);

        assertThat(greet(web.connect(unused))).isEmpty();
        assertThat(greet(web.connect(renewed))).anyMatch(ToViewer::hasAssignment);
        rig.run(1_000);
        assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(CRITICAL);
        assertThat(greet(web.connect(first))).isEmpty();
    }

    @Test
    void aNotedRenewalIsOfNoUseInALaterSessionThoughAnOldDiskBringsItBack() {
        Ticket lasting = next(STANDARD, 0, "");
        tune(lasting, 5).close();
        rig.cutOff();
        rig.run(3_000);
        Ticket renewed = next(CRITICAL, 15, "");
        greet(web.connect(renewed));
        rig.run(20_000);
        var oldDisk = rig.forwarder.disk().copy();
        rig.world.network().healAll();
        rig.run(15_000);
        tune(renewed, 0).close();
        tune(lasting, 6).close();
        restartTheSiteOn(oldDisk);

        assertThat(greet(web.connect(renewed))).isEmpty();
    }

    @Test
    void anOlderPassHearsNoAssignmentAndTakesNeitherThePriorityNorTheNewsFromItsViewer() {
        Ticket older = next(STANDARD, 0, "");
        Player viewer = new Player(rig, next(CRITICAL, 0, ""));
        viewer.tune(5);
        rig.run(4_000);
        viewer.reporting = false;
        rig.run(100);

        List<ToViewer> heard = greet(web.connectWithPassOf(older));
        rig.controllers.declare(800);
        rig.run(2_000);

        assertThat(heard).isNotEmpty().noneMatch(ToViewer::hasAssignment);
        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
        assertThat(viewer.assignment.getPriority()).isEqualTo(CRITICAL);
    }

    /** @param lastsS 0 for ever */
    private Ticket next(Priority priority, long lastsS, String port) {
        TicketTerm.Builder term = TicketTerm.newBuilder().setIssuedUs(dated ? ++issuedUs : 0);
        term.setExpiresS(lastsS == 0 ? 0 : rig.home.wallMs() / 1_000 + lastsS);
        return key().issue(1, priority, term.build(), port);
    }

    private SiteKey key() {
        return SiteKey.derive(MasterKeys.newest(rig.controllers.masters), SITE);
    }

    private void replaceKey() {
        int id = MasterKeys.newest(rig.controllers.masters).getId() + 1;
        rig.controllers.masters = List.of(MasterKeys.generate(id, rig.world.random()::nextLong));
        rig.run(45_000);
    }

    private void restartTheSiteOn(SimDisk.Copy disk) {
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(disk);
        rig.forwarder.restart();
        restartAgent();
    }

    private void restartAgent() {
        rig.agent.restart();
        rig.run(15_000);
        web = openWebPort();
    }

    private SimulatedWebPort openWebPort() {
        return new SimulatedWebPort(
                rig.agent.program(AgentNode.class).entrances().get(0));
    }

    private Connection tune(Ticket ticket, int channel) {
        Connection connection = web.connect(ticket);
        connection.tune(channel);
        rig.run(1_000);
        return connection;
    }

    private JsonNode post(String path, String body, Ticket ticket) {
        SimulatedBrowser browser = web.browser();
        browser.post(path, body, "Authorization", "Bearer " + ticket.toText());
        rig.run(1_000);
        return browser.takeHeard().get(0);
    }

    private List<ToViewer> greet(Connection connection) {
        connection.greet();
        rig.run(100);
        return connection.takeHeard();
    }
}
