package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedAnswersTest {
    private final List<CompletableFuture<Integer>> put = new ArrayList<>();
    private final SharedAnswers<String, Integer> answers = new SharedAnswers<>(question -> {
        put.add(new CompletableFuture<>());
        return put.get(put.size() - 1);
    });

    @Test
    void thoseWhoAskMeanwhileShareTheNextAnswerAndNotTheOneUnderWay() {
        CompletableFuture<Integer> first = answers.ask("north");
        List<CompletableFuture<Integer>> later = List.of(answers.ask("north"), answers.ask("north"));
        assertThat(put).hasSize(1);

        put.get(0).complete(1);
        put.get(1).complete(2);

        assertThat(first).isCompletedWithValue(1);
        assertThat(later).map(answer -> answer.getNow(0)).containsExactly(2, 2);
        assertThat(put).hasSize(2);
    }

    @Test
    void aFailureEndsOnlyItsOwnAsking() {
        CompletableFuture<Integer> failed = answers.ask("north");
        CompletableFuture<Integer> other = answers.ask("south");
        put.get(0).completeExceptionally(new IllegalStateException());
        CompletableFuture<Integer> again = answers.ask("north");
        put.get(2).complete(3);

        assertThat(failed).isCompletedExceptionally();
        assertThat(other).isNotDone();
        assertThat(again).isCompletedWithValue(3);
    }
}
