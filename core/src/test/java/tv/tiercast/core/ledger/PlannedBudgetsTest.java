package tv.tiercast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class PlannedBudgetsTest {
    private static final long START_MS = TimeUnit.DAYS.toMillis(9);
    private static final long FITS_MS = START_MS - PlannedBudgets.LEAD_MS;
    private static final long END_MS = START_MS + 60_000;
    private static final Budget NORMAL = Budgets.of(1_000);

    private final Budget planned = Budgets.take(NORMAL, plan("works", 1, 300));

    @Test
    void aCutBindsFromItsLeadUntilItsEnd() {
        assertThat(kbpsAt(FITS_MS - 1, planned)).isEqualTo(1_000);
        assertThat(kbpsAt(FITS_MS, planned)).isEqualTo(300);
        assertThat(kbpsAt(END_MS - 1, planned)).isEqualTo(300);
        assertThat(kbpsAt(END_MS, planned)).isEqualTo(1_000);
        assertThat(PlannedBudgets.nextChangeWallMs(PlannedBudgets.at(END_MS, planned), false))
                .isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aRiseWaitsForItsStart() {
        Budget rise = Budgets.take(NORMAL, plan("works", 1, 1_200));

        assertThat(kbpsAt(START_MS - 1, rise)).isEqualTo(1_000);
        assertThat(kbpsAt(START_MS, rise)).isEqualTo(1_200);
    }

    @Test
    void aLateCopyDoesNotUndoItsCancellation() {
        Budget cancelled = Budgets.take(planned, withdrawal("works").build());

        assertThat(cancelled.getDeclarations(0).getFoundNothing()).isFalse();
        assertThat(kbpsAt(START_MS, Budgets.take(cancelled, plan("works", 1, 300))))
                .isEqualTo(1_000);
    }

    @Test
    void aNewFigureForWorkThatHasBegunLiftsNothingInBetween() {
        Budget amended = Budgets.take(PlannedBudgets.at(START_MS, planned), plan("works", 2, 200));

        assertThat(Budgets.effectiveKbps(amended)).isEqualTo(200);
    }

    @Test
    void whatIsDueIsNeverForgottenAndKeepsItsPlaceAmongTheLive() {
        Budget budget = planned;
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            budget = Budgets.take(
                    budget,
                    withdrawal("gone" + source)
                            .setMadeWallMs(TimeUnit.DAYS.toMillis(2))
                            .build());
            budget = Budgets.take(budget, plan("other" + source, 1, 900));
        }

        assertThat(kbpsAt(START_MS, budget)).isEqualTo(300);
        assertThat(budget.getDeclarationsList())
                .filteredOn(Declaration::hasStart)
                .hasSize(SourceQuota.MAX_PLANNED);
    }

    @Test
    void plansLeaveRoomForAnUrgentCut() {
        Budget budget = planned;
        String objection = null;
        for (int night = 0; objection == null; night++) {
            Declaration next = plan("night" + night, 1, 900);
            objection = SourceQuota.objection(budget, next);
            budget = Budgets.take(budget, next);
        }
        Declaration urgent = Declaration.newBuilder()
                .setSource("urgent")
                .setSequence(1)
                .setKbps(200)
                .build();

        assertThat(Budgets.effectiveKbps(Budgets.take(budget, urgent))).isEqualTo(200);
        assertThat(objection).isEqualTo("the site already has 48 live planned budgets");
    }

    private static long kbpsAt(long wallMs, Budget budget) {
        return Budgets.effectiveKbps(PlannedBudgets.at(wallMs, budget));
    }

    private static Declaration.Builder withdrawal(String source) {
        return Declaration.newBuilder().setSource(source).setSequence(2).setWithdrawn(true);
    }

    private static Declaration plan(String source, long sequence, long kbps) {
        return PlannedBudgets.startingAt(
                START_MS,
                Declaration.newBuilder()
                        .setSource(source)
                        .setSequence(sequence)
                        .setKbps(kbps)
                        .setLastsMs(END_MS - START_MS)
                        .build());
    }
}
