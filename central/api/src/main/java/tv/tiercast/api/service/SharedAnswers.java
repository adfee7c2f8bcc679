package tv.tiercast.api.service;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has each question open only once at a time. Those who ask it meanwhile share the next answer, so nobody gets one from before
 * it asked. Any thread may use it.
 */
final class SharedAnswers<Q, A> {
    private final Function<Q, CompletableFuture<A>> source;

    /** The questions that are open, each with its next answer if anybody waits for that. */
    private final Map<Q, Optional<CompletableFuture<A>>> open = new HashMap<>();

    SharedAnswers(Function<Q, CompletableFuture<A>> source) {
        this.source = source;
    }

    CompletableFuture<A> ask(Q question) {
        CompletableFuture<A> answer = new CompletableFuture<>();
        synchronized (open) {
            if (open.containsKey(question)) {
                return open.merge(question, Optional.of(answer), (next, ours) -> next.or(() -> ours))
                        .orElseThrow();
            }
            open.put(question, Optional.empty());
        }
        put(question, answer);
        return answer;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // its outcome goes to the answer
    private void put(Q question, CompletableFuture<A> answer) {
        CompletableFuture.completedFuture(question).thenCompose(source).whenComplete((value, failure) -> {
            takeNext(question).ifPresent(next -> put(question, next));
            if (failure == null) {
                answer.complete(value);
            } else {
                answer.completeExceptionally(failure);
            }
        });
    }

    private Optional<CompletableFuture<A>> takeNext(Q question) {
        synchronized (open) {
            Optional<CompletableFuture<A>> next = requireNonNull(open.remove(question));
            next.ifPresent(unused -> open.put(question, Optional.empty()));
            return next;
        }
    }
}
