package tv.tiercast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.Usage;

class CpuTimelineTest {
    private static final long MS = 1_000_000;

    @Test
    void unevenReadingsOfSeveralMachinesAddUpSecondBySecond() {
        CpuTimeline one = new CpuTimeline();
        one.add(-900 * MS, Map.of("agent-0", 0L));
        one.add(0, Map.of("agent-0", 700 * MS));
        one.keepOnlyLast();
        one.add(500 * MS, Map.of("agent-0", 1_200 * MS));
        one.add(2_500 * MS, Map.of("agent-0", 5_200 * MS, "agent-1", 2_000 * MS, "viewers-0", 500 * MS));
        CpuTimeline other = new CpuTimeline();
        other.add(7_000 * MS, Map.of());
        other.add(11_000 * MS, Map.of("agent-2", 4_000 * MS));

        Usage sum = CpuTimeline.sum(
                CpuTimeline.sum(Usage.getDefaultInstance(), one.usage().build()),
                other.usage().build());

        assertThat(sum.getSecondsList()).extracting(Usage::getAgentCores).containsExactly(3.0, 4.0);
        assertThat(sum.getAgentCores()).isEqualTo(3.6);
        assertThat(sum.getAudienceCores()).isEqualTo(0.2);
    }
}
