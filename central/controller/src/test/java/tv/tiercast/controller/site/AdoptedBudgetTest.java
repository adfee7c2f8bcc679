package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CallClock;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class AdoptedBudgetTest {
    private static final long BASE_KBPS = 1_000;

    @Test
    void aWithdrawalSinceTheLossEndsWhateverTheSiteHoldsOfItsSource() {
        Budget sites = take(Budgets.of(BASE_KBPS), made("noc", 7, 20).build());
        Declaration.Builder withdrawal = made("noc", 2, 30).setWithdrawn(true).setBorrowed(1);
        Budget adopted = adopted(sites, List.of(withdrawal.build()));
        assertThat(Budgets.effectiveKbps(adopted)).isEqualTo(BASE_KBPS);
        assertThat(Budgets.effectiveKbps(take(adopted, made("noc", 8, 40).build())))
                .as("the source's own next one")
                .isEqualTo(3);

        Declaration earlier = withdrawal.setMadeWallMs(10).build();
        assertThat(Budgets.effectiveKbps(adopted(sites, List.of(earlier)))).isEqualTo(Budgets.effectiveKbps(sites));
        assertThat(adopted(sites, List.of(earlier)))
                .as("one from before the site's declaration")
                .isEqualTo(take(
                        take(Budgets.of(BASE_KBPS), earlier), made("noc", 7, 20).build()));
    }

    @Test
    void aSourceThatTheSiteHasForgottenStaysEndedButOneThatItNeverHeardOfIsAdded() {
        Declaration ended = made("first", 1, 10).build();
        Budget sites = Budgets.withdraw(take(Budgets.of(BASE_KBPS), ended), "first", 2);
        long laterMs = TimeUnit.DAYS.toMillis(2);
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            sites = take(
                    sites, made("later" + source, 1, laterMs).setWithdrawn(true).build());
        }
        assertThat(Budgets.find(sites, "first")).isNull();
        assertThat(Budgets.effectiveKbps(adopted(sites, List.of(ended)))).isEqualTo(BASE_KBPS);
        assertThat(Budgets.effectiveKbps(
                        adopted(sites, List.of(made("pending", 1, laterMs + 10).build()))))
                .isEqualTo(3);
    }

    @Test
    void aCallSinceTheLossIsNoSignThatTheSitesOlderCutHasEnded() {
        Budget backedUp = Budgets.of(BASE_KBPS);
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            backedUp = take(
                    backedUp, made("ended" + source, 1, 10).setWithdrawn(true).build());
        }
        Budget sites = take(backedUp, made("noc", 1, 20).build());
        Declaration late =
                made("poller", 1, TimeUnit.DAYS.toMillis(2)).setKbps(900).build();
        List<Declaration> ours = CallClock.take(backedUp, late, 9).getDeclarationsList();

        assertThat(Budgets.effectiveKbps(adopted(sites, ours, 9))).isEqualTo(3);
        assertThat(Budgets.effectiveKbps(adopted(sites, ours)))
                .as("once it is granted")
                .isEqualTo(3);
    }

    @Test
    void aReadingStaysWithdrawnThoughItsSourceHasDeclaredSince() {
        Declaration.Builder reading = made(Budgets.readingOf("noc"), 5, 10).setLinkReading(true);
        Budget sites = take(Budgets.of(BASE_KBPS), reading.build());
        Budget ours = take(sites, made("noc", 1, 20).setWithdrawn(true).build());
        ours = take(ours, made("noc", 2, 30).setKbps(500).build());
        assertThat(Budgets.effectiveKbps(adopted(sites, ours.getDeclarationsList())))
                .isEqualTo(500);

        Budget later = take(sites, reading.setSequence(6).setMadeWallMs(25).build());
        assertThat(Budgets.effectiveKbps(adopted(later, ours.getDeclarationsList())))
                .isEqualTo(3);
    }

    @Test
    void aReadingThatOnlyTheSiteHoldsStaysWithdrawnToo() {
        Budget sites = take(
                Budgets.of(BASE_KBPS),
                made(Budgets.readingOf("noc"), 5, 10).setLinkReading(true).build());
        Budget ours = take(
                Budgets.of(BASE_KBPS), made("noc", 1, 20).setWithdrawn(true).build());
        ours = take(ours, made("noc", 2, 30).setKbps(500).build());
        assertThat(Budgets.effectiveKbps(adopted(sites, ours.getDeclarationsList())))
                .isEqualTo(500);
    }

    @Test
    void aTurnThatWasBorrowedSinceTheLossFollowsTheSitesThoughItsClockWasAhead() {
        Budget sites =
                take(Budgets.of(BASE_KBPS), made("noc", 7, 600).setKbps(500).build());
        Budget restored = Budgets.of(BASE_KBPS);
        Budget ours = CallClock.take(restored, made("noc", 1, 30).setBorrowed(1).build(), 9);
        assertThat(Budgets.effectiveKbps(adopted(sites, ours.getDeclarationsList(), 9)))
                .isEqualTo(3);
        assertThat(adopted(sites, ours.getDeclarationsList(), 10))
                .as("out of a backup")
                .isEqualTo(sites);
    }

    private static Declaration.Builder made(String source, long sequence, long wallMs) {
        return Declaration.newBuilder()
                .setSource(source)
                .setSequence(sequence)
                .setKbps(3)
                .setMadeWallMs(wallMs);
    }

    @Test
    void aBackupsReadingDoesNotReplaceALaterOneAfterAnotherTokenHasPushed() {
        Declaration.Builder reading = Declaration.newBuilder()
                .setSource(Budgets.readingOf("snmp"))
                .setLinkReading(true)
                .setSequence(1)
                .setWho("a");
        Declaration backedUp =
                reading.clone().setBorrowed(3).setMadeWallMs(10).setKbps(500).build();
        Budget sites = take(Budgets.of(BASE_KBPS), backedUp);
        sites = take(
                sites,
                reading.clone()
                        .setWho("b")
                        .setBorrowed(1)
                        .setMadeWallMs(20)
                        .setKbps(400)
                        .build());
        sites = take(sites, reading.setBorrowed(1).setMadeWallMs(30).setKbps(50).build());

        assertThat(Budgets.effectiveKbps(adopted(sites, List.of(backedUp)))).isEqualTo(50);
    }

    private static Budget take(Budget budget, Declaration call) {
        return CallClock.take(budget, call, 0);
    }

    private static Budget adopted(Budget sites, List<Declaration> ours) {
        return adopted(sites, ours, 0);
    }

    private static Budget adopted(Budget sites, List<Declaration> ours, long unreportedIn) {
        return AdoptedBudget.of(
                Budgets.of(BASE_KBPS).toBuilder().addAllDeclarations(ours).build(),
                sites.getDeclarationsList(),
                unreportedIn);
    }
}
