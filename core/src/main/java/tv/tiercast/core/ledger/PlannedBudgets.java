package tv.tiercast.core.ledger;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.PlannedStart;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;

/**
 * Declarations that start later. Only the controllers move one from stage to stage, by a time that two of their clocks bear out,
 * and each move is a revision. No clock at a site has a say.
 */
public final class PlannedBudgets {
    /** A site is fitted so long before the start. That is time for a failover, and then for two key frames. */
    public static final long LEAD_MS = 15_000;

    private PlannedBudgets() {}

    /** Each start is a source of its own, so that it neither replaces nor is replaced by what is declared meanwhile. */
    public static String nameOf(String source, long startWallMs) {
        return source + "@" + Instant.ofEpochMilli(startWallMs).truncatedTo(ChronoUnit.SECONDS);
    }

    /** The declaration, binding nothing until that time, and lasting from then. */
    public static Declaration startingAt(long startWallMs, Declaration declaration) {
        return declaration.toBuilder()
                .setWithdrawn(true)
                .setStart(PlannedStart.newBuilder().setWallMs(startWallMs))
                .setExpiresWallMs(declaration.getLastsMs() == 0 ? 0 : startWallMs + declaration.getLastsMs())
                .build();
    }

    /** What has no start has started. */
    public static Stage stageOf(Declaration declaration) {
        return declaration.hasStart() ? declaration.getStart().getStage() : Stage.STARTED;
    }

    /** Whether it neither binds nor will. */
    public static boolean isOver(Declaration declaration) {
        return declaration.getWithdrawn() && stageOf(declaration) != Stage.DUE;
    }

    /** Whether one copy of a declaration has reached a later stage than the other. */
    public static boolean isFurther(Declaration copy, Declaration than) {
        return stageOf(copy).compareTo(stageOf(than)) > 0;
    }

    public static boolean isUnderMaintenance(Budget budget) {
        return LinkBudgets.declarations(budget).stream().anyMatch(one -> one.getMaintenance() && !one.getWithdrawn());
    }

    /** Its mark of maintenance and its note, to follow other words about it. Empty if it has neither. */
    public static String remark(Declaration declaration) {
        return (declaration.getMaintenance() ? ", for maintenance" : "")
                + (declaration.getNote().isEmpty() ? "" : " (note: " + declaration.getNote() + ")");
    }

    /** The budget once that time has come, with all its starts and expiries. One whose whole time has passed never binds. */
    public static Budget at(long wallMs, Budget budget) {
        return at(wallMs, budget, false);
    }

    /** The same. At an unreported site shares stay due, since it may have another uplink, or have started them under one. */
    public static Budget at(long wallMs, Budget budget, boolean unreported) {
        Budget next = budget;
        for (int i = 0; i < budget.getDeclarationsCount(); i++) {
            Declaration one = budget.getDeclarations(i);
            if (nextStageWallMs(one, unreported) <= wallMs) {
                Stage stage = one.getStart().getWallMs() <= wallMs ? Stage.STARTED : Stage.FITTING;
                next = next.toBuilder().setDeclarations(i, in(stage, one)).build();
            }
        }
        return Budgets.expire(next, wallMs);
    }

    /** The budget with each share that is due reckoned from this normal budget. One that binds keeps its figure. */
    public static Budget under(long normalKbps, Budget budget) {
        Budget next = budget;
        for (int i = 0; i < budget.getDeclarationsCount(); i++) {
            Declaration one = budget.getDeclarations(i);
            long kbps = Math.round(one.getShare() * (double) normalKbps);
            if (one.getShare() > 0 && stageOf(one) == Stage.DUE && one.getKbps() != kbps) {
                next = next.toBuilder()
                        .setDeclarations(i, one.toBuilder().setKbps(kbps))
                        .build();
            }
        }
        return next;
    }

    /** When time will next change the budget; {@link Long#MAX_VALUE} if it never will. */
    public static long nextChangeWallMs(Budget budget, boolean unreported) {
        long firstMs = Budgets.nextExpiryWallMs(budget);
        for (Declaration one : budget.getDeclarationsList()) {
            firstMs = Math.min(firstMs, nextStageWallMs(one, unreported));
        }
        return firstMs;
    }

    /** What the link may still carry while viewers wait for key frames. That leaves out the cuts that have yet to start. */
    public static long untilStartKbps(Ledger ledger) {
        Budget budget = ledger.budget();
        long kbps = ledger.budgetKbps();
        for (int i = budget.getDeclarationsCount() - 1; i >= 0; i--) {
            if (stageOf(budget.getDeclarations(i)) == Stage.FITTING) {
                budget = budget.toBuilder().removeDeclarations(i).build();
                kbps = Budgets.effectiveKbps(budget);
            }
        }
        return kbps;
    }

    /** A new figure for work that has begun binds at once, or the budget would be lifted in between. */
    static Declaration replacing(@Nullable Declaration before, Declaration next) {
        return before != null && before.hasStart() && !before.getWithdrawn() && stageOf(next) == Stage.DUE
                ? in(stageOf(before), next)
                : next;
    }

    private static Declaration in(Stage stage, Declaration declaration) {
        return declaration.toBuilder()
                .setWithdrawn(false)
                .setStart(declaration.getStart().toBuilder().setStage(stage))
                .build();
    }

    private static long nextStageWallMs(Declaration declaration, boolean unreported) {
        return switch (stageOf(declaration)) {
            case DUE ->
                unreported && declaration.getShare() > 0
                        ? Long.MAX_VALUE
                        : declaration.getStart().getWallMs() - LEAD_MS;
            case FITTING -> declaration.getStart().getWallMs();
            default -> Long.MAX_VALUE;
        };
    }
}
