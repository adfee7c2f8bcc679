package tv.tiercast.agent.fallback;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** Operators' cuts that a controller has passed on to a site, until their records come. */
final class PassedCuts {
    /** Only a record that is right behind is waited for. In a storm, most come later than a fallback is done. */
    static final long PATIENCE_MS = 1;

    /** By now the site has fallen back, or has had no right to. */
    private static final long KEPT_MS = 500;

    private static final int MOST_KEPT = 8;

    private record Passed(Declaration declaration, long atMs) {}

    private final List<Passed> passed = new ArrayList<>(0);

    /** The newest that have outlived a fallback. A controller that cannot commit one goes on passing it. */
    private final Queue<Declaration> spent = EvictingQueue.create(MOST_KEPT);

    /** Returns whether it is news. Every replica passes it on. */
    boolean add(Declaration declaration, long nowMs) {
        boolean news = !spent.contains(declaration)
                && passed.size() < MOST_KEPT
                && passed.stream().noneMatch(known -> known.declaration.equals(declaration));
        return news && passed.add(new Passed(declaration, nowMs));
    }

    /** A fallback has been answered. If the leader has not heard of its cut, another would only be undone again. */
    void onAnswered(long madeMs) {
        passed.removeIf(cut -> madeMs - cut.atMs >= PATIENCE_MS && spent.add(cut.declaration));
    }

    /** {@code budget} with the cuts that are overdue. Those that {@code committed} has, or has outdone, are forgotten. */
    Budget addOverdue(Budget budget, Budget committed, long nowMs) {
        if (passed.isEmpty()) {
            return budget;
        }
        passed.removeIf(cut -> nowMs - cut.atMs > KEPT_MS
                || Budgets.take(committed, cut.declaration).equals(committed));
        Budget next = budget;
        for (Passed cut : passed) {
            next = nowMs - cut.atMs >= PATIENCE_MS ? Budgets.take(next, cut.declaration) : next;
        }
        return next;
    }
}
