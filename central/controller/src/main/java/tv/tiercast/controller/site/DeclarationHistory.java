package tv.tiercast.controller.site;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;

/**
 * The operators' declarations that took effect at a site, and their expiries. They are read off the committed records, so the audit trail
 * has a declaration exactly if the ledger had it. They wait here until the trail is next copied into the settings.
 */
public final class DeclarationHistory {
    /** The call of the marker that stands for whatever a snapshot of 0.1.0 left out. */
    public static final long GAP_CALL = 1;

    /** As many as the whole trail keeps. */
    private static final int MOST_KEPT = 500;

    /** A declaration is committed within seconds of being made, or never. The rest allows for clocks and pauses. */
    private static final long COMMITTED_WITHIN_MS = TimeUnit.MINUTES.toMillis(15);

    /** These outlast the copy, in case one was committed even later. */
    private static final int ALWAYS_KEPT = 16;

    private final ArrayDeque<Declaration> declared = new ArrayDeque<>(0);
    private final Map<String, Declaration> replaced = new HashMap<>();

    /** Whether it ended by itself: an operator's withdrawal has no expiry. */
    public static boolean isExpiry(Declaration declaration) {
        return PlannedBudgets.isOver(declaration) && declaration.getExpiresWallMs() != 0;
    }

    /** Whether it marks the start of planned work, which is nobody's call. */
    public static boolean isStart(Declaration declaration) {
        return declaration.hasStart() && declaration.getWho().isEmpty();
    }

    void add(Budget before, Budget after, long wallMs) {
        for (Declaration declaration : after.getDeclarationsList()) {
            Declaration earlier = Budgets.find(before, declaration.getSource());
            boolean isNew = Budgets.isNewer(declaration, earlier);
            boolean lapsed = isExpiry(declaration);
            if (PlannedBudgets.isOver(declaration)) {
                replaced.remove(declaration.getSource());
            } else if (isNew && earlier != null && !PlannedBudgets.isOver(earlier) && !earlier.getLinkReading()) {
                replaced.put(declaration.getSource(), earlier);
            }
            if (declaration.getCall() == 0 || declaration.getFoundNothing()) {
                continue;
            }
            if (isNew && !lapsed) {
                keep(declaration);
            } else if (lapsed && earlier != null && !PlannedBudgets.isOver(earlier)) {
                keep(declaration.toBuilder()
                        .setCall(~declaration.getCall())
                        .setMadeWallMs(wallMs)
                        .build());
            }
        }
    }

    /** Takes two budgets that the site has delivered. Controllers that have lost history may start a plan that was cancelled. */
    void addStarts(Budget before, Budget after, long wallMs) {
        for (Declaration plan : LinkBudgets.declarations(after)) {
            if (hasStarted(plan) && plan.getCall() != 0 && !hasStarted(LinkBudgets.find(before, plan.getSource()))) {
                keep(plan.toBuilder()
                        .setCall(Long.reverse(plan.getCall()))
                        .clearWho()
                        .setMadeWallMs(wallMs)
                        .build());
            }
        }
    }

    private static boolean hasStarted(@Nullable Declaration plan) {
        return plan != null && plan.hasStart() && !plan.getWithdrawn() && PlannedBudgets.stageOf(plan) == Stage.STARTED;
    }

    /**
     * A snapshot of 0.1.0 has no history, only each source's newest declaration. Those are recovered, and a marker says
     * that earlier ones may be missing.
     */
    void load(SiteImage image, long wallMs) {
        image.getDeclaredList().forEach(this::keep);
        Budget budget = image.getLedger().getBudget();
        if (!image.getListsDeclared() && !budget.getDeclarationsList().stream().allMatch(Declaration::getLinkReading)) {
            add(Budget.getDefaultInstance(), budget, wallMs);
            keep(Declaration.newBuilder()
                    .setCall(GAP_CALL)
                    .setMadeWallMs(wallMs)
                    .build());
        }
    }

    /** Nothing is forgotten for its age alone: only once the trail in the settings has it. */
    void forgetCopied(long copiedWallMs) {
        while (declared.size() > ALWAYS_KEPT
                && declared.getFirst().getMadeWallMs() < copiedWallMs - COMMITTED_WITHIN_MS) {
            declared.removeFirst();
        }
    }

    private void keep(Declaration declaration) {
        declared.add(declaration);
        if (declared.size() > MOST_KEPT) {
            declared.removeFirst();
        }
    }

    /** What the source's live declaration took the place of. Snapshots leave it out. */
    @Nullable
    Declaration replacedBy(String source) {
        return replaced.get(source);
    }

    /** Oldest first. */
    Collection<Declaration> all() {
        return Collections.unmodifiableCollection(declared);
    }
}
