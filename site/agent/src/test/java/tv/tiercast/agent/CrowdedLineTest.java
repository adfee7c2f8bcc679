package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

    private Ticket onThePort(long viewer) {
        return SiteKey.derive(rig.master, SITE)
                .issue(viewer, Priority.STANDARD, TicketTerm.getDefaultInstance(), "pon1");
    }
}
