package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;

/** Requests that are planned without a measurement of the asker, or of the others. */
class UnmeasuredRequestsTest {
    private final TestSite site = new TestSite(Lineup.builtIn(), 100_000);

    @Test
    void anAskerAtAnUnmeasuredSiteOpensNoGroupThatLowersOthers() {
        int[] ceilings = {400, 800, 1500, 2500};
        for (int i = 0; i < ceilings.length; i++) {
            site.join(i + 1, 1, BASIC, ceilings[i]);
        }
        site.reporting = false;
        site.run(6_000);

        assertThat(site.tune(5, 1, "tv", CRITICAL).getChangesList()).hasSize(1);
        assertThat(site.kbps(5)).isEqualTo(2500);
    }

    @Test
    void anAskerAtAnUnmeasuredSiteStillGetsItsGoalIfThereIsAGroupToSpare() {
        site.join(1, 1, CRITICAL, 400);
        site.reporting = false;
        site.run(6_000);

        site.join(2, 1, BASIC, 2500);

        assertThat(site.kbps(2)).isEqualTo(2500);
    }

    @Test
    void aSilentViewerDoesNotRiseByAskingForItsOwnChannel() {
        site.join(1, 1, PREMIUM, 800);

        site.submit(List.of(site.request(1, 1, "tv", PREMIUM, LinkState.NONE)));

        assertThat(site.kbps(1)).isEqualTo(800);
    }
}
