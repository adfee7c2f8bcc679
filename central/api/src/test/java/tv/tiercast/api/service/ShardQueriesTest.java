package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.QueryAnswer;

class ShardQueriesTest {
    private final CompletableFuture<QueryAnswer> asked = new CompletableFuture<>();

    @Test
    void aSweepWaitsForTheLateAnswerOfAShardThatIsServed() {
        QueryAnswer late = new QueryAnswer(ByteString.EMPTY, 1, false);
        assertThat(ShardQueries.whileServed(asked, () -> asked.complete(late)).get())
                .isEqualTo(late);
    }

    @Test
    void aSweepGoesOnWithoutAShardThatIsNot() {
        assertThat(ShardQueries.whileServed(asked, () -> false).get()).isNull();
    }
}
