package tv.tiercast.controller.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** A site's own budget, with those of the controllers' declarations that the site has not heard of. */
public final class AdoptedBudget {
    private AdoptedBudget() {}

    public static Budget of(Budget sites, List<Declaration> ours) {
        return of(sites, ours, 0);
    }

    /**
     * Joins the two.
     *
     * @param ours oldest first
     * @param unreportedIn the generation in which the site is reporting; 0 if it has already
     */
    public static Budget of(Budget sites, List<Declaration> ours, long unreportedIn) {
        Budget budget = sites;
        for (Declaration declaration : ours) {
            Declaration known = Budgets.find(sites, declaration.getSource());
            if (followsUnheardWithdrawal(declaration, known, budget)) {
                budget = Budgets.endReading(budget, declaration.getSource());
            }
            boolean sinceLoss = unreportedIn != 0 && declaration.getUnreportedIn() == unreportedIn;
            if (known != null || sinceLoss || !isForgotten(declaration, sites)) {
                Declaration next = known != null && stepsInAfter(declaration, known, sinceLoss)
                        ? Budgets.after(known, declaration)
                        : declaration;
                budget = Budgets.take(
                        budget, next.toBuilder().clearFoundNothing().build());
            }
        }
        return budget;
    }

    /** Marks the borrowed turns that are new at an unreported site. They follow all that it holds, whatever the clocks say. */
    public static Budget marked(Budget before, Budget next, long unreportedIn) {
        if (unreportedIn == 0 || next.equals(before)) {
            return next;
        }
        Budget.Builder marked = next.toBuilder();
        for (Declaration.Builder declaration : marked.getDeclarationsBuilderList()) {
            if (declaration.getBorrowed() != 0 && !before.getDeclarationsList().contains(declaration.build())) {
                declaration.setUnreportedIn(unreportedIn);
            }
        }
        return marked.build();
    }

    /** Whether it has replaced a withdrawal that would have ended the site's reading of its source. */
    private static boolean followsUnheardWithdrawal(Declaration ours, @Nullable Declaration known, Budget sites) {
        Declaration reading = Budgets.find(sites, Budgets.readingOf(ours.getSource()));
        return reading != null
                && reading.getMadeWallMs() < ours.getWithdrewWallMs()
                && (known == null || known.getMadeWallMs() < ours.getWithdrewWallMs());
    }

    /** Whether the site lacks the source because it has ended, and later ones have taken its place. */
    public static boolean isForgotten(Declaration declaration, Budget sites) {
        return SourceQuota.mayHaveForgotten(sites, declaration)
                && sites.getDeclarationsList().stream()
                        .anyMatch(other -> other.getMadeWallMs() > declaration.getMadeWallMs());
    }

    /** A turn that was borrowed from our ledger is meant to follow the source's newest declaration, which ours lacked. */
    private static boolean stepsInAfter(Declaration ours, Declaration known, boolean sinceLoss) {
        return ours.getBorrowed() != 0
                && (sinceLoss || ours.getMadeWallMs() > known.getMadeWallMs())
                && !Budgets.isNewer(ours, known);
    }
}
