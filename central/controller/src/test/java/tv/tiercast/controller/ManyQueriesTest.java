package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.QueryAnswer;

class ManyQueriesTest {
    @Test
    void asManyAsFiveSweepsOfTheMostShardsAreNotRefused() {
        TestCluster cluster = new TestCluster();
        cluster.controllers.subList(1, 3).forEach(machine -> machine.pause());

        List<CompletableFuture<QueryAnswer>> open = IntStream.range(0, 5 * 1024)
                .mapToObj(unused -> cluster.operator(0).query(0, new byte[4]))
                .toList();
        cluster.run(100);

        assertThat(open).noneMatch(CompletableFuture::isCompletedExceptionally);
    }
}
