package tv.tiercast.controller.site;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * The operators' declarations that took effect at a site. They are read off the committed records, so the audit trail
 * has a declaration exactly if the ledger had it. They wait here until the trail is next copied into the settings.
 */
final class DeclarationHistory {
    /** As many as the whole trail keeps. */
    private static final int MOST_KEPT = 500;

    private static final int ALWAYS_KEPT = 16;
    private static final long OTHERS_KEPT_MS = TimeUnit.MINUTES.toMillis(15);

    private final ArrayDeque<Declaration> declared = new ArrayDeque<>(0);

    void add(Budget before, Budget after) {
        for (Declaration declaration : after.getDeclarationsList()) {
            Declaration earlier = Budgets.find(before, declaration.getSource());
            boolean isNew = earlier == null || earlier.getSequence() < declaration.getSequence();
            boolean lapsedUnused = declaration.getWithdrawn() && declaration.getExpiresWallMs() != 0;
            if (isNew && declaration.getCall() != 0 && !declaration.getFoundNothing() && !lapsedUnused) {
                keep(declaration);
            }
        }
    }

    void keep(Declaration declaration) {
        declared.add(declaration);
        long oldMs = declaration.getMadeWallMs() - OTHERS_KEPT_MS;
        while (declared.size() > (declared.getFirst().getMadeWallMs() < oldMs ? ALWAYS_KEPT : MOST_KEPT)) {
            declared.removeFirst();
        }
    }

    /** Oldest first. */
    Collection<Declaration> all() {
        return Collections.unmodifiableCollection(declared);
    }
}
