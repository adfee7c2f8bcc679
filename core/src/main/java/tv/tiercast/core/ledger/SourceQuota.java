package tv.tiercast.core.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * How many sources of one kind a site keeps. A source that has ended is remembered, since only its number stops a late
 * copy of an earlier call.
 */
public final class SourceQuota {
    /** The live declarations of a site, and as many live link readings. */
    public static final int MAX_SOURCES = 64;
    /** The live readings of one link that one token may have. */
    public static final int MAX_READINGS_PER_TOKEN = 16;

    /** How many of the declarations may be planned, so that a calendar leaves room for an urgent cut. */
    static final int MAX_PLANNED = 48;

    /** No source is forgotten sooner after its last call. */
    static final long REMEMBERED_MS = TimeUnit.DAYS.toMillis(1);

    static final int REMEMBERED_PER_LIVE = 8;

    private final String kind;
    private final int mostLive;
    private final Predicate<Declaration> covers;

    private SourceQuota(String kind, int mostLive, Predicate<Declaration> covers) {
        this.kind = kind;
        this.mostLive = mostLive;
        this.covers = covers;
    }

    /** Why the site has no room for it, or null if it has. */
    public static @Nullable String objection(Budget budget, Declaration added) {
        if (budget.getDeclarationsCount() < MAX_READINGS_PER_TOKEN) {
            return null;
        }
        List<Declaration> others = othersKept(budget, added);
        boolean isNew = Budgets.find(budget, added.getSource()) == null;
        for (SourceQuota quota : over(added)) {
            long live = others.stream()
                    .filter(quota.covers.and(other -> !PlannedBudgets.isOver(other)))
                    .count();
            if (!PlannedBudgets.isOver(added) && !isLive(budget, added) && live >= quota.mostLive) {
                return "the site already has " + quota.mostLive + " live " + quota.kind;
            }
            if (isNew && quota.count(others) >= (long) REMEMBERED_PER_LIVE * quota.mostLive) {
                return "within a day, the site has had " + quota.kind + " from " + REMEMBERED_PER_LIVE * quota.mostLive
                        + " sources; use the name of one of those";
            }
        }
        return null;
    }

    /**
     * Whether the budget lacks its source because that has ended, and later ones have taken its place.
     *
     * @param informed which of its calls were taken with all earlier ones known
     */
    public static boolean hasForgotten(Budget budget, Declaration added, Predicate<Declaration> informed) {
        return Budgets.find(budget, added.getSource()) == null
                && over(added).stream().anyMatch(quota -> quota.count(budget.getDeclarationsList()) >= quota.mostLive)
                && budget.getDeclarationsList().stream()
                        .filter(informed)
                        .anyMatch(other -> other.getMadeWallMs() - added.getMadeWallMs() >= REMEMBERED_MS);
    }

    /** The other sources that the site keeps when this one is declared, oldest first. */
    static List<Declaration> othersKept(Budget budget, Declaration added) {
        List<Declaration> kept = new ArrayList<>(budget.getDeclarationsList());
        kept.removeIf(other -> other.getSource().equals(added.getSource()));
        for (SourceQuota quota : over(added)) {
            long surplus = quota.count(kept) + 1 - quota.mostLive;
            for (var each = kept.iterator(); surplus > 0 && each.hasNext(); ) {
                Declaration other = each.next();
                if (quota.covers.test(other)
                        && PlannedBudgets.isOver(other)
                        && added.getMadeWallMs() - other.getMadeWallMs() >= REMEMBERED_MS) {
                    each.remove();
                    surplus--;
                }
            }
        }
        return kept;
    }

    private static boolean isLive(Budget budget, Declaration added) {
        Declaration known = Budgets.find(budget, added.getSource());
        return known != null && !PlannedBudgets.isOver(known);
    }

    private static List<SourceQuota> over(Declaration added) {
        if (!added.getLinkReading()) {
            SourceQuota all = new SourceQuota("declarations", MAX_SOURCES, other -> !other.getLinkReading());
            return added.hasStart()
                    ? List.of(new SourceQuota("planned budgets", MAX_PLANNED, Declaration::hasStart), all)
                    : List.of(all);
        }
        return List.of(
                new SourceQuota(
                        "link readings of this token",
                        MAX_READINGS_PER_TOKEN,
                        other -> other.getLinkReading()
                                && other.getWho().equals(added.getWho())
                                && LinkSources.linkOf(other).equals(LinkSources.linkOf(added))),
                new SourceQuota("link readings", MAX_SOURCES, Declaration::getLinkReading));
    }

    private long count(List<Declaration> declarations) {
        return declarations.stream().filter(covers).count();
    }
}
