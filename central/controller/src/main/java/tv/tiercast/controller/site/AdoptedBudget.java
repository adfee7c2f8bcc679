package tv.tiercast.controller.site;

import java.util.List;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** A site's own budget, with those of the controllers' declarations that the site has not heard of. */
final class AdoptedBudget {
    private AdoptedBudget() {}

    /** @param ours oldest first */
    static Budget of(Budget sites, List<Declaration> ours) {
        Budget budget = sites;
        for (Declaration declaration : ours) {
            Declaration known = Budgets.find(sites, declaration.getSource());
            if (known != null || !isForgotten(declaration, sites)) {
                Declaration next = known != null && stepsInAfter(declaration, known)
                        ? Budgets.after(known, declaration)
                        : declaration;
                budget = Budgets.take(
                        budget, next.toBuilder().clearFoundNothing().build());
            }
        }
        return budget;
    }

    /** Whether the site lacks the source because it has ended, and later ones have taken its place. */
    private static boolean isForgotten(Declaration declaration, Budget sites) {
        return SourceQuota.mayHaveForgotten(sites, declaration)
                && sites.getDeclarationsList().stream()
                        .anyMatch(other -> other.getMadeWallMs() > declaration.getMadeWallMs());
    }

    /** A turn that was borrowed from our ledger is meant to follow the source's newest declaration, which ours lacked. */
    private static boolean stepsInAfter(Declaration ours, Declaration known) {
        return ours.getBorrowed() != 0 && ours.getMadeWallMs() > known.getMadeWallMs() && !Budgets.isNewer(ours, known);
    }
}
