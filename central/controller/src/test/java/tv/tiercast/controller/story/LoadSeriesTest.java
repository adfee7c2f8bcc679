package tv.tiercast.controller.story;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.ledger.Ledger;

class LoadSeriesTest {
    @Test
    void timeNeverRunsBackwardsWhenTheClockIsSetBack() {
        LoadSeries series = new LoadSeries();
        List.of(9000, 1000, 5000, 11_000).forEach(wallMs -> series.sample(wallMs, SiteFacts.of(new Ledger(0)), 0));
        assertThat(series.samples()).extracting(LoadSample::getWallMs).containsExactly(1000L, 5000L, 11_000L);
    }
}
