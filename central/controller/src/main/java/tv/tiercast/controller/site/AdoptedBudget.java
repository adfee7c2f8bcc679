package tv.tiercast.controller.site;

import java.util.List;
import tv.tiercast.core.ledger.DeclarationJoin;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** The controllers' declarations, joined with those that a site hands back. */
final class AdoptedBudget {
    private AdoptedBudget() {}

    /**
     * Joins the two.
     *
     * @param unreportedIn the generation in which the site is reporting; 0 if it has already
     */
    static Budget of(Budget ours, List<Declaration> handedBack, long unreportedIn) {
        Budget sites = Budget.newBuilder().addAllDeclarations(handedBack).build();
        List<Declaration> kept = ours.getDeclarationsList().stream()
                .filter(one -> (unreportedIn != 0 && one.getUnreportedIn() == unreportedIn)
                        || !SourceQuota.hasForgotten(sites, one, call -> true))
                .toList();
        List<Declaration> taken = handedBack.stream()
                .filter(one -> !SourceQuota.hasForgotten(ours, one, call -> call.getUnreportedIn() == 0))
                .toList();
        return ours.toBuilder()
                .clearDeclarations()
                .addAllDeclarations(DeclarationJoin.of(DeclarationJoin.datedAfter(kept, taken, unreportedIn), taken))
                .build();
    }
}
