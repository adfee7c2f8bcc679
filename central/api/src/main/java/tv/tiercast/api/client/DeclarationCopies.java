package tv.tiercast.api.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetOutcome.State;
import tv.tiercast.runtime.OperationFailedException;

/**
 * The copies of one declaration, of which any may take effect. One controller's refusal says nothing of the others' copies,
 * so it is reported only once each of those has been refused too, or can no longer be sent.
 */
final class DeclarationCopies {
    /** What a copy's outcome at a site says of the whole call, from least to most. */
    private static final List<State> WEIGHT =
            List.of(State.REFUSED, State.UNKNOWN, State.SUPERSEDED, State.DUE, State.PENDING, State.IN_FORCE);

    private final List<BudgetAnswer> answers = new ArrayList<>();
    private final CompletableFuture<Boolean> allBack = new CompletableFuture<>();
    private int unanswered;
    private boolean ended;

    /** Why a copy that was sent has no answer. */
    private @Nullable String lost;

    /** Makes one attempt, which must ask before it sends anything. */
    BudgetAnswer send(Function<BooleanSupplier, BudgetAnswer> attempt) {
        AtomicBoolean sent = new AtomicBoolean();
        BudgetAnswer answer = null;
        String doubt = null;
        try {
            answer = attempt.apply(() -> {
                sent.set(maySend());
                return sent.get();
            });
            return answer;
        } catch (Connection.Unavailable e) {
            doubt = e.noEffect ? null : e.getMessage();
            throw e;
        } finally {
            if (sent.get()) {
                onBack(answer, doubt);
            }
        }
    }

    /** The call's outcome, given the first that ended it. */
    CompletableFuture<BudgetAnswer> conclude(CompletableFuture<BudgetAnswer> first) {
        return first.exceptionallyCompose(failure -> end().thenApply(unused -> judge(failure)))
                .thenCompose(answer -> answer.getSitesList().stream().anyMatch(site -> site.getState() == State.REFUSED)
                        ? end().thenApply(unused -> judge(null))
                        : completedFuture(answer));
    }

    private synchronized boolean maySend() {
        unanswered += ended ? 0 : 1;
        return !ended;
    }

    private synchronized void onBack(@Nullable BudgetAnswer answer, @Nullable String doubt) {
        if (answer != null) {
            answers.add(answer);
        }
        lost = doubt == null ? lost : doubt;
        if (--unanswered == 0 && ended) {
            allBack.complete(true);
        }
    }

    private synchronized CompletableFuture<Boolean> end() {
        ended = true;
        return unanswered == 0 ? completedFuture(true) : allBack;
    }

    private synchronized BudgetAnswer judge(@Nullable Throwable failure) {
        if (failure != null && answers.isEmpty()) {
            Throwable cause =
                    failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
            throw lost == null
                    ? new CompletionException(cause)
                    : new OperationFailedException(
                            "the outcome is unknown, and the call is safe to repeat. One copy may"
                                    + " yet take effect (" + lost + "), although: " + cause.getMessage());
        }
        Map<Integer, BudgetOutcome> bySite = new LinkedHashMap<>();
        answers.stream()
                .flatMap(answer -> answer.getSitesList().stream())
                .forEach(site -> bySite.merge(
                        site.getSite(),
                        site,
                        BinaryOperator.maxBy(Comparator.comparingInt(one -> WEIGHT.indexOf(one.getState())))));
        BudgetAnswer.Builder all =
                answers.get(answers.size() - 1).toBuilder().clearSites().addAllSites(bySite.values());
        for (BudgetOutcome.Builder site : all.getSitesBuilderList()) {
            if (lost != null && site.getState() == State.REFUSED) {
                site.setState(State.UNKNOWN)
                        .setError("one copy has no answer (" + lost + "), and another was refused: " + site.getError());
            }
        }
        return all.build();
    }
}
