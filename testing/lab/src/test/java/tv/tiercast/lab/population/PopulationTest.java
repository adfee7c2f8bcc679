package tv.tiercast.lab.population;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.ledger.Priority;

class PopulationTest {
    private static final Scenario DEFAULTS = Scenario.parse("");
    private final Population population = new Population(DEFAULTS);

    @Test
    void aSiteDependsOnTheSeedButNotOnTheFleet() {
        assertThat(describe(new Population(DEFAULTS.withSites(3000)), 7)).isEqualTo(describe(population, 7));
        assertThat(describe(new Population(DEFAULTS.withSeed(2)), 7)).isNotEqualTo(describe(population, 7));
    }

    @Test
    void theFleetHasTheScenariosSizeAndMix() {
        List<ViewerProfile> all = IntStream.range(0, 60)
                .boxed()
                .flatMap(site -> population.firstAudience(site).stream())
                .toList();
        double size = all.size();

        assertThat(size).isCloseTo(40_020, withinPercentage(3));
        assertThat(all.stream().map(ViewerProfile::id).distinct()).hasSameSizeAs(all);
        assertThat(all.get(all.size() - 1).site()).isEqualTo(59);
        assertThat(all.stream().filter(viewer -> viewer.device().equals("tv")).count() / size)
                .isCloseTo(0.5, within(0.01));
        assertThat(all.stream()
                                .filter(viewer -> viewer.priority() == Priority.PREMIUM)
                                .count()
                        / size)
                .isCloseTo(0.18, within(0.01));
        assertThat(all.stream().filter(viewer -> viewer.channel() == 1).count() / size)
                .isCloseTo(0.152, within(0.01));
        assertThat(population.network().getSitesList())
                .hasSize(60)
                .allSatisfy(site -> assertThat(site.getUplinkKbps()).isBetween(2_000_000L, 10_000_000L));
    }

    @Test
    void needCountsAGroupOnce() {
        Population tvs = new Population(Scenario.parse("{devices: {tv: 1}, channels: {count: 1}}"));

        assertThat(tvs.needKbps(0)).isEqualTo(4500);
    }

    @Test
    void surfingKeepsTheHourlyRate() {
        SplittableRandom random = new SplittableRandom(1);
        double[] gapsS = DoubleStream.generate(() -> population.habits().nextZapS(random))
                .limit(100_000)
                .toArray();

        assertThat(3600 / DoubleStream.of(gapsS).average().orElseThrow()).isCloseTo(20, withinPercentage(3));
        assertThat(DoubleStream.of(gapsS).filter(gap -> gap < 10).count()).isGreaterThan(60_000);
        assertThat(new Population(Scenario.parse("zaps_per_hour: 0")).habits().firstZapS(random))
                .isInfinite();
    }

    private static List<String> describe(Population population, int site) {
        return population.firstAudience(site).stream()
                .map(viewer -> viewer.device() + viewer.priority() + viewer.channel() + " "
                        + viewer.link().bandwidthKbps(5))
                .toList();
    }
}
