package tv.tiercast.api.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetOutcome.State;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.wire.Staleness;
import tv.tiercast.runtime.BadInputException;

/**
 * Makes a declaration that has no sequence. Its copies are harmless only if they all bear one number, so each site's turn is
 * fixed first by a dry run. Sites whose shard gives none hold up no others, and are asked about again.
 */
record TurnTaking(
        Function<BudgetRequest, CompletableFuture<BudgetAnswer>> dryRun,
        Function<BudgetRequest, CompletableFuture<BudgetAnswer>> send) {
    /** Whether a dry run's answer has something to act on, or nothing left to wait for. */
    static boolean getsOn(BudgetAnswer turns) {
        return turns.getSitesList().stream().anyMatch(TurnTaking::hasTurn)
                || turns.getSitesList().stream().noneMatch(TurnTaking::lacksTurn);
    }

    CompletableFuture<BudgetAnswer> declare(BudgetRequest request) {
        if (request.getBudgetsCount() == 0) {
            return send.apply(request);
        }
        boolean withdraws = request.getBudgets(0).getWithdraw();
        if (request.getBudgetsList().stream().anyMatch(entry -> entry.getWithdraw() != withdraws)) {
            throw new BadInputException("a call that both declares and withdraws needs a sequence");
        }
        // The sequence only makes the copies one call in the audit trail, since each entry has its turn.
        return declare(request, System.currentTimeMillis());
    }

    private CompletableFuture<BudgetAnswer> declare(BudgetRequest request, long label) {
        return dryRun.apply(request.toBuilder().setDryRun(true).build()).thenCompose(turns -> {
            BudgetRequest.Builder now = request.toBuilder().clearBudgets().setSequence(label);
            BudgetRequest.Builder later = request.toBuilder().clearBudgets();
            for (BudgetOutcome site : turns.getSitesList()) {
                if (hasTurn(site)) {
                    now.addBudgets(entry(site, request).setTurn(site.getTurn()));
                } else if (lacksTurn(site)) {
                    later.addBudgets(entry(site, request));
                }
            }
            if (now.getBudgetsCount() == 0) {
                return completedFuture(merge(turns, turns, turns));
            }
            CompletableFuture<BudgetAnswer> rest = later.getBudgetsCount() == 0
                    ? completedFuture(turns)
                    : declare(later.build(), label).exceptionally(failure -> turns);
            return send.apply(now.build()).thenCombine(rest, (made, madeLater) -> merge(turns, madeLater, made));
        });
    }

    private static BudgetEntry.Builder entry(BudgetOutcome site, BudgetRequest request) {
        BudgetEntry.Builder entry = BudgetEntry.newBuilder().setSite(site.getSite());
        if (request.getBudgets(0).getWithdraw()) {
            return entry.setWithdraw(true);
        }
        return site.hasShare() ? entry.setShare(site.getShare()) : entry.setKbps(site.getBudgetKbps());
    }

    /** In the dry run's order, each site's last outcome. */
    private static BudgetAnswer merge(BudgetAnswer turns, BudgetAnswer earlier, BudgetAnswer last) {
        Map<Integer, BudgetOutcome> outcomes = new HashMap<>();
        List.of(turns, earlier, last)
                .forEach(answer -> answer.getSitesList().forEach(site -> outcomes.put(site.getSite(), site)));
        BudgetAnswer.Builder all = last.toBuilder().clearSites();
        for (BudgetOutcome asked : turns.getSitesList()) {
            BudgetOutcome site = outcomes.getOrDefault(asked.getSite(), asked);
            all.addSites(
                    lacksTurn(site) ? site.toBuilder().setState(State.UNKNOWN).build() : site);
        }
        return Staleness.isMarked(turns) ? Staleness.marked(all.build()) : all.build();
    }

    private static boolean hasTurn(BudgetOutcome site) {
        return site.getState() == State.DRY_RUN && !site.getTurn().isEmpty();
    }

    private static boolean lacksTurn(BudgetOutcome site) {
        return (site.getState() == State.DRY_RUN || site.getState() == State.UNKNOWN)
                && site.getTurn().isEmpty();
    }
}
