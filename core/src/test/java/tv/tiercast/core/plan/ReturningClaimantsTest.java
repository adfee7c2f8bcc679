package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;

/** A successor has measured none of 5,000 premium viewers. Each of their 100 channels could be raised. */
class ReturningClaimantsTest {
    private static final int CHANNELS = 100;

    private final TestSite site = new TestSite(
            SmallLineups.lineup(
                    4,
                    LongStream.range(0, CHANNELS)
                            .mapToObj(channel -> new int[] {400, 4_500})
                            .toArray(int[][]::new)),
            1_000_000);

    ReturningClaimantsTest() {
        site.submit(LongStream.range(0, 5_000)
                .mapToObj(id -> site.request(id + 1, (int) (id % CHANNELS) + 1, "tv", PREMIUM, TestSite.FAST))
                .toList());
        site.budget(400 * CHANNELS);
        List.copyOf(site.links.keySet()).forEach(viewer -> site.report(viewer, LinkState.NONE));
        site.budget(1_000_000);
        site.takeOver(true);
        site.run(10_000);
    }

    @Test
    void thoseWhoComeBackTogetherAreRaisedTogether() {
        int before = site.records.size();
        for (long viewer = 1; viewer <= CHANNELS; viewer++) {
            site.report(viewer, TestSite.FAST);
            site.run(1);
        }
        site.run(50);

        assertThat(site.records.subList(before, site.records.size()))
                .filteredOn(record -> record.getChangesCount() > 0)
                .hasSizeLessThan(5);
        assertThat(LongStream.rangeClosed(1, CHANNELS).map(site::kbps)).containsOnly(4_500L);
    }
}
