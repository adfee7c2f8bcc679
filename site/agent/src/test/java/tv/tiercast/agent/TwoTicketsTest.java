package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.Address;

/** One viewer runs two players, each with a ticket of its own. The first's is standard. */
class TwoTicketsTest {
    private final AgentRig rig = new AgentRig();
    private SiteKey key = SiteKey.derive(rig.master, SITE);
    private long issuedUs = 1_000_000;

    @ParameterizedTest
    @CsvSource({"PREMIUM, 1000", "PREMIUM, 12000", "PREMIUM, 90000", "BASIC, 1000", "BASIC, 25000"})
    void theNewestTicketCountsHoweverOftenAnOlderIsShown(Priority newest, int everyMs) {
        Player old = watch(next(STANDARD, 0));
        watch(next(newest, 0)).reporting = false;
        long changes = rig.controllers.ledger.throughSeq();

        showEvery(old, everyMs);

        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(changes);
        assertThat(priority()).isEqualTo(newest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderPlayersFirstRequestAfterASilenceKeepsThePriority(boolean itsTicketIsDated) {
        Player old = watch(itsTicketIsDated ? next(STANDARD, 0) : key.issue(1, STANDARD, 0));
        old.reporting = false;
        watch(next(PREMIUM, 0));
        rig.run(40_000);
        int asked = rig.controllers.settled.size();

        old.tune(6);

        assertThat(rig.controllers.settled.get(asked).getPriority()).isEqualTo(PREMIUM);
    }

    @ParameterizedTest
    @CsvSource({"PREMIUM, false", "PREMIUM, true", "BASIC, false", "BASIC, true"})
    void aNewOwnerThatHearsOnlyTheOlderTicketKeepsThePriority(Priority newest, boolean standby) {
        if (standby) {
            rig.startStandby("standby", Address.loopback(7501));
        }
        Player old = watch(next(STANDARD, 0));
        switchOff(watch(next(newest, 0)));

        rig.agent.restart();
        rig.run(30_000);
        assertThat(priority()).isEqualTo(newest);
        old.tune(6);
        assertThat(priority()).isEqualTo(newest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTicketThatHasExpiredYieldsToAnOlderOne(boolean restart) {
        watch(next(STANDARD, 0));
        switchOff(watch(next(PREMIUM, 30)));
        if (restart) {
            rig.agent.restart();
        }
        rig.run(15_000);
        assertThat(priority()).isEqualTo(PREMIUM);
        rig.run(15_000);
        assertThat(priority()).isEqualTo(STANDARD);
    }

    @Test
    void aTicketWhoseKeyIsRetiredYieldsToAnOlderOne() {
        watch(next(STANDARD, 0));
        TicketKey second = MasterKeys.generate(2, rig.world.random()::nextLong);
        rig.controllers.masters = List.of(rig.master, second);
        rig.run(45_000);
        key = SiteKey.derive(second, SITE);
        switchOff(watch(next(PREMIUM, 0)));
        assertThat(priority()).isEqualTo(PREMIUM);

        rig.controllers.masters = List.of(rig.master, MasterKeys.generate(3, rig.world.random()::nextLong));
        rig.run(45_000);
        assertThat(priority()).isEqualTo(STANDARD);
    }

    @Test
    void aRenewalAtTheSamePriorityMovesNobodyAndOutlastsARestart() {
        watch(next(STANDARD, 0));
        Player upgraded = watch(next(PREMIUM, 30));
        long number = upgraded.assignment.getNumber();
        List<Integer> rates = List.copyOf(rig.ratesHeld.get(1L));
        upgraded.renew(next(PREMIUM, 3_600));
        rig.run(3_000);
        switchOff(upgraded);

        rig.agent.restart();
        rig.run(60_000);

        assertThat(priority()).isEqualTo(PREMIUM);
        long openedIn = rig.controllers.log.stream()
                .filter(record -> record.getOwner().getEpoch() == 2)
                .findFirst()
                .orElseThrow()
                .getVersion();
        assertThat(rig.controllers.ledger.number(0)).isEqualTo(openedIn);
        assertThat(rig.ratesHeld.get(1L)).isEqualTo(rates);
        assertThat(rig.controllers.log)
                .filteredOn(record -> record.getVersion() > number)
                .allMatch(record -> record.getChangesCount() == 0);
    }

    @Test
    void aNewSessionStartsFromItsOwnTicket() {
        Player old = watch(next(STANDARD, 0));
        Player upgraded = watch(next(PREMIUM, 0));
        upgraded.tune(0);
        switchOff(upgraded);
        rig.run(2_000);

        old.tune(5);

        assertThat(priority()).isEqualTo(STANDARD);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 25_000})
    void ofTwoTicketsWithoutAnIssueTimeTheHigherCountsSteadily(int everyMs) {
        Player old = watch(key.issue(1, STANDARD, 0));
        watch(key.issue(1, PREMIUM, 0));
        long changes = rig.controllers.ledger.throughSeq();

        showEvery(old, everyMs);

        assertThat(rig.controllers.ledger.throughSeq()).isEqualTo(changes);
        assertThat(priority()).isEqualTo(PREMIUM);
    }

    @ParameterizedTest
    @EnumSource(names = {"PREMIUM", "BASIC"})
    void aPlayerCanStillReplaceSuchATicketWithAnother(Priority next) {
        watch(key.issue(1, STANDARD, 0)).renew(key.issue(1, next, 0));
        rig.run(1_000);
        assertThat(priority()).isEqualTo(next);
    }

    /** @param lastsS 0 for ever */
    private Ticket next(Priority priority, long lastsS) {
        TicketTerm.Builder term = TicketTerm.newBuilder().setIssuedUs(++issuedUs);
        term.setExpiresS(lastsS == 0 ? 0 : rig.home.wallMs() / 1_000 + lastsS);
        return key.issue(1, priority, term.build(), "");
    }

    private Player watch(Ticket ticket) {
        Player player = new Player(rig, ticket);
        player.tune(5);
        rig.run(4_500);
        return player;
    }

    private static void switchOff(Player player) {
        player.reporting = false;
        player.deaf = true;
        player.checksIn = false;
    }

    private void showEvery(Player player, int everyMs) {
        for (int i = 0; i < 4; i++) {
            player.reporting = false;
            rig.run(everyMs - 1_000);
            player.reporting = true;
            rig.run(2_000);
        }
    }

    private Priority priority() {
        return rig.controllers.ledger.priority(rig.controllers.ledger.slotOf(1));
    }
}
