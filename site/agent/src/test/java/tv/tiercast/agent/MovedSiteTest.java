package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** The site goes to an agent with a forwarder of its own, which has never seen the site's note. */
class MovedSiteTest {
    private static final Address NEW_AGENT = Address.loopback(7510);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final TicketKey nextKey = MasterKeys.generate(2, rig.world.random()::nextLong);

    @Test
    void aRetiredKeyStillCountsForItsHoldersAndForNobodyElse() {
        rig.controllers.masters = List.of(nextKey);
        Player renewed = new Player(rig, SiteKey.derive(nextKey, SITE).issue(3, Priority.BASIC, 0));
        renewed.tune(5);
        rig.run(40_000);
        renewed.reporting = false;
        move();

        Player thief = rig.player(3);
        thief.agent = NEW_AGENT.resolve();
        thief.ask(0);
        rig.run(2_000);
        assertThat(thief.hints).containsOnly(Identify.Cause.BAD_TICKET);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aKeyThatTheControllersHaveLostGoesWithTheSiteAndStaysThroughARestart() {
        rig.controllers.masters = List.of(nextKey);
        rig.controllers.lostKeys = List.of(1);
        rig.run(40_000);
        Machine agent = move();
        assertThat(viewer.tune(6).getOutcome()).isEqualTo(ADMITTED);

        rig.controllers.keyNote = null;
        agent.restart();
        rig.run(5_000);
        assertThat(viewer.tune(7).getOutcome()).isEqualTo(ADMITTED);
    }

    /** Controllers that have lost history grant no such claim. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldAgentNoLongerOffersItsTableForTheSites(boolean restarts) {
        Machine agent = rig.startElsewhere(NEW_AGENT);
        rig.run(10_000);
        rig.controllers.grantsClaims = false;
        agent.kill();
        if (restarts) {
            rig.controllers.keeper = new ChainKeeper(new Ledger(SITE));
            rig.forwarder.restart();
            rig.agent.restart();
        }
        rig.run(5_000);

        assertThat(rig.controllers.lastAttach.getViewerAddress()).isNotEqualTo(NEW_AGENT.toString());
        assertThat(rig.controllers.lastAttach.getTableUnread()).isTrue();
    }

    private Machine move() {
        Machine agent = rig.startElsewhere(NEW_AGENT);
        rig.run(10_000);
        assertThat(rig.controllers.ledger.owner().getViewerAddress()).isEqualTo(NEW_AGENT.toString());
        rig.agent.kill();
        viewer.agent = NEW_AGENT.resolve();
        return agent;
    }
}
