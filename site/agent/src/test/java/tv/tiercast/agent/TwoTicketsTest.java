package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.testing.KnownBug;

class TwoTicketsTest {
    private final AgentRig rig = new AgentRig();

    @Test
    void theBetterOfTwoTicketsCountsForAsLongAsItIsInUse() {
        rig.watching(1, 5);
        rig.run(500);
        Player upgraded = new Player(rig, SiteKey.derive(rig.master, SITE).issue(1, Priority.PREMIUM, 0));
        upgraded.tune(5);
        rig.run(5_000);
        long changes = rig.controllers.ledger.throughSeq();
        rig.run(30_000);

        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(changes);
        assertThat(priority()).isEqualTo(Priority.PREMIUM);

        upgraded.reporting = false;
        rig.run(15_000);
        assertThat(priority()).isEqualTo(Priority.STANDARD);
    }

    @Test
    void aLullInTheOldTicketsUseDoesNotMakeItTheOneThatCounts() {
        Player old = rig.watching(1, 5);
        rig.run(500);
        new Player(rig, SiteKey.derive(rig.master, SITE).issue(1, Priority.PREMIUM, 0)).tune(5);
        rig.run(5_000);
        old.reporting = false;
        rig.run(12_000);
        old.reporting = true;
        rig.run(25_000);

        assertThat(priority()).isEqualTo(Priority.PREMIUM);
    }

    @Test
    void aTicketThatHasExpiredYieldsToItsRival() {
        rig.watching(1, 5);
        rig.run(500);
        long expiresS = rig.home.wallMs() / 1_000 + 20;
        new Player(rig, SiteKey.derive(rig.master, SITE).issue(1, Priority.PREMIUM, expiresS)).tune(5);
        rig.run(10_000);
        assertThat(priority()).isEqualTo(Priority.PREMIUM);

        rig.run(20_000);
        assertThat(priority()).isEqualTo(Priority.STANDARD);
    }

    @ParameterizedTest
    @ValueSource(ints = {12_000, 25_000, 90_000})
    void aLowerTicketThatIsSeldomShownChangesNothing(int everyMs) {
        Player old = rig.watching(1, 5);
        old.reporting = false;
        upgrade();
        long changes = rig.controllers.ledger.throughSeq();

        showSeldom(old, everyMs);

        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(changes);
        assertThat(priority()).isEqualTo(Priority.PREMIUM);
    }

    @Test
    void aHigherTicketThatIsSeldomShownCountsInBetween() {
        rig.watching(1, 5);
        Player upgraded = upgrade();
        upgraded.reporting = false;
        showSeldom(upgraded, 25_000);
        long changes = rig.controllers.ledger.throughSeq();

        showSeldom(upgraded, 25_000);

        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(changes);
        assertThat(priority()).isEqualTo(Priority.PREMIUM);
    }

    @Test
    void aRequestOfThePlayerWithTheLowerTicketKeepsThePriority() {
        Player old = rig.watching(1, 5);
        upgrade();
        int asked = rig.controllers.settled.size();

        old.tune(6);

        assertThat(rig.controllers.settled.get(asked).getPriority()).isEqualTo(Priority.PREMIUM);
    }

    @Test
    @KnownBug("the first call of a second player, if it is a request, is the very message of an honest downgrade")
    void norDoesItsFirstRequestAfterASilenceLowerIt() {
        Player old = rig.watching(1, 5);
        old.reporting = false;
        upgrade();
        rig.run(40_000);
        int asked = rig.controllers.settled.size();

        old.tune(6);

        assertThat(rig.controllers.settled.get(asked).getPriority()).isEqualTo(Priority.PREMIUM);
    }

    @Test
    void aNewAgentWaitsForTheHigherTicketButNotForEver() {
        rig.watching(1, 5);
        upgrade().reporting = false;
        rig.agent.restart();

        rig.run(6_000);
        assertThat(priority()).isEqualTo(Priority.PREMIUM);
        rig.run(10_000);
        assertThat(priority()).isEqualTo(Priority.STANDARD);
    }

    private Player upgrade() {
        rig.run(12_500);
        Player upgraded = new Player(rig, SiteKey.derive(rig.master, SITE).issue(1, Priority.PREMIUM, 0));
        upgraded.tune(5);
        rig.run(5_000);
        return upgraded;
    }

    private void showSeldom(Player player, int everyMs) {
        for (int i = 0; i < 4; i++) {
            rig.run(everyMs - 2_000);
            player.reporting = true;
            rig.run(2_000);
            player.reporting = false;
        }
    }

    private Priority priority() {
        return rig.controllers.ledger.priority(rig.controllers.ledger.slotOf(1));
    }
}
