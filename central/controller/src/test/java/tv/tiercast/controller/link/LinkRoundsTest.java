package tv.tiercast.controller.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.World;

class LinkRoundsTest {
    @Test
    void everyLinkIsVisitedOnceAPeriodAndNeverManyAtOnce() {
        World world = new World(1);
        Loop loop = world.machine("controller", new Identity(Identity.Role.CONTROLLER, "controller", SiteSet.ALL))
                .boot()
                .newLoop("sites");
        Map<Integer, List<Long>> visitsMs = new HashMap<>();
        Map<Long, Integer> visitsByMs = new HashMap<>();
        new LinkRounds<>(loop, 100, IntStream.range(0, 1_000).boxed().toList(), due -> {
            due.forEach(link ->
                    visitsMs.computeIfAbsent(link, any -> new ArrayList<>()).add(loop.nowMs()));
            visitsByMs.merge(loop.nowMs(), due.size(), Integer::sum);
        });

        world.runFor(Duration.ofMillis(1_050));

        assertThat(visitsByMs.values()).allMatch(count -> count <= LinkRounds.LINKS_PER_STEP);
        assertThat(visitsMs).hasSize(1_000);
        assertThat(visitsMs.values()).allSatisfy(times -> {
            assertThat(times).hasSizeBetween(9, 10);
            for (int i = 1; i < times.size(); i++) {
                assertThat(times.get(i) - times.get(i - 1)).isBetween(95L, 105L);
            }
        });
    }
}
