package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.StepLimits;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.TicketClaims;

/** A screen that says nothing to a new agent still takes up its part of a port. */
class QuietScreenTest {
    private static final int SPARE_KBPS = 1_200;

    private final AgentRig rig = new AgentRig();

    @BeforeEach
    void rateThePorts() {
        rig.controllers.ratePorts("pon*", JOIN_KBPS + SPARE_KBPS);
        rig.run(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 77})
    void itsNeighbourIsNotRaisedAfterARestart(long issuedUs) {
        assertKeepsItsRoom(watching(ticket(1, issuedUs, "pon1/home1"), 5));
    }

    @Test
    void norIfItCameToThePortByANewTicket() {
        Player moved = watching(ticket(1, 0, "pon2/home1"), 5);
        moved.renew(ticket(1, 0, "pon1/home1"));
        rig.run(2_000);

        assertKeepsItsRoom(moved);
    }

    @Test
    void aPortThatIsTooLongForTheLedgerCostsNoRecords() {
        TicketClaims claims = ticket(1, 0, "").claims().toBuilder()
                .setPort("p".repeat(StepLimits.MAX_PORT_CHARS + 1))
                .build();
        ByteString bytes = claims.toByteString();
        watching(new Ticket(claims, bytes, SiteKey.derive(rig.master, SITE).secretFor(bytes)), 5);
        long version = rig.controllers.ledger.version();
        rig.run(10_000);

        assertThat(rig.holdings).containsKey(1L);
        assertThat(rig.controllers.ledger.version()).isEqualTo(version);
    }

    private void assertKeepsItsRoom(Player quiet) {
        watching(ticket(2, 0, "pon1/home2"), 6);
        quiet.reporting = false;

        rig.agent.restart();
        rig.run(20_000);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(rig.ratesHeld.get(2L)).allMatch(kbps -> kbps <= SPARE_KBPS);
    }

    private Player watching(Ticket ticket, int channel) {
        Player screen = new Player(rig, ticket);
        screen.tune(channel);
        rig.run(5_000);
        return screen;
    }

    private Ticket ticket(long viewer, long issuedUs, String port) {
        TicketTerm term = TicketTerm.newBuilder().setIssuedUs(issuedUs).build();
        return SiteKey.derive(rig.master, SITE)
                .issue(viewer, viewer == 1 ? Priority.CRITICAL : Priority.BASIC, term, port);
    }
}
