package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.SiteKey;

/** Two screens watch one channel on a line of 6,500 kbit/s. */
class RelayedScreensTest {
    private final AgentRig rig = new AgentRig();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void screensOnOneChannelShareItsGroupUnlessARelaySendsEachACopy(boolean relayed) {
        List<Player> screens = List.of(screen(1, relayed), screen(2, relayed));
        for (Player screen : screens) {
            screen.tune(1);
            rig.run(5_000);
        }
        rig.controllers.raiseGoals();
        rig.run(20_000);

        assertThat(screens.stream()
                        .mapToInt(screen -> screen.assignment.getKbps())
                        .sum())
                .isBetween(relayed ? JOIN_KBPS : 2 * RAISED_KBPS, relayed ? 6_500 : 2 * RAISED_KBPS);
    }

    @Test
    void aRelayedJoinFindsNoRoomInItsMatesGroup() {
        screen(1, false).tune(1);
        rig.run(5_000);
        rig.controllers.raiseGoals();
        rig.run(2_000);
        Player second = screen(2, true);
        second.tune(1);

        assertThat(second.assignment.getKbps()).isBetween(1, 6_500 - RAISED_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void aNewAgentKnowsWhichSilentScreensHaveCopies(boolean relayed, boolean reranked) {
        rig.controllers.ratePorts("pon", 2 * JOIN_KBPS + RAISED_KBPS - 1);
        for (long viewer = 1; viewer <= 2; viewer++) {
            Player mate = screen(viewer, relayed, "pon/home" + viewer);
            mate.tune(1);
            mate.mute = true;
        }
        if (reranked) {
            rig.controllers.overrides = PriorityOverrides.NONE
                    .with(1, Priority.PREMIUM)
                    .with(2, Priority.PREMIUM)
                    .columns();
            rig.agent.restart();
            rig.run(3_000);
            assertThat(rig.holdings.get(1L).getPriority()).isEqualTo(Priority.PREMIUM);
        }
        rig.agent.restart();
        rig.run(2_000);
        Player neighbour = screen(3, false, "pon/home3");
        neighbour.tune(2);
        rig.run(5_000);
        rig.controllers.raiseGoals();
        rig.run(5_000);

        assertThat(neighbour.assignment.getKbps()).isEqualTo(relayed ? JOIN_KBPS : RAISED_KBPS);
    }

    private Player screen(long viewer, boolean relayed) {
        return screen(viewer, relayed, "line1");
    }

    private Player screen(long viewer, boolean relayed, String port) {
        Player screen = new Player(
                rig,
                SiteKey.derive(rig.master, SITE)
                        .issue(viewer, Priority.STANDARD, TicketTerm.getDefaultInstance(), port));
        screen.relayed = relayed;
        screen.bandwidthKbps = 6_500;
        return screen;
    }
}
