package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Priority;

/** A site with a TV on each of 100 channels, which is load enough to open one group for phones at a time. */
class RideReliefTest {
    private static final int RIDE_KBPS = 4500;
    private static final int OWN_KBPS = 2500;

    private final TestSite site = new TestSite(Lineup.of(BuiltIn.network(101)), 10_000_000);
    private long leastKbps;

    @BeforeEach
    void turnOnTheTvs() {
        for (int channel = 1; channel <= 100; channel++) {
            site.tune(channel, channel, "tv", Priority.STANDARD);
        }
        leastKbps = site.ledger.loadKbps();
    }

    @Test
    void theChannelWithTheMostRidersGetsTheirOwnGroup() {
        List<Long> some = phones(1, 6);
        List<Long> most = phones(4, 9);
        site.run(30_000);

        assertThat(tiersOf(most)).containsOnly(OWN_KBPS);
        assertThat(tiersOf(some)).containsOnly(RIDE_KBPS);
        assertThat(site.ledger.loadKbps()).isEqualTo(leastKbps + OWN_KBPS);
    }

    @Test
    void aLoneRiderIsNotWorthAGroup() {
        List<Long> lone = phones(1, 1);
        site.run(30_000);

        assertThat(tiersOf(lone)).containsOnly(RIDE_KBPS);
    }

    @Test
    void anOpenGroupIsKeptWhenAWorthierOneOpens() {
        List<Long> first = phones(1, 3);
        site.run(30_000);
        List<Long> second = phones(4, 9);
        site.run(30_000);

        assertThat(tiersOf(first)).containsOnly(OWN_KBPS);
        assertThat(tiersOf(second)).containsOnly(OWN_KBPS);
    }

    @Test
    void anUnmeasuredRiderStays() {
        List<Long> riders = phones(1, 9);
        site.report(riders.get(0), LinkState.NONE);
        site.run(30_000);

        assertThat(tiersOf(riders)).startsWith(RIDE_KBPS, OWN_KBPS);
    }

    @Test
    void aCutClosesTheGroupBeforeAnyoneFallsShortAndItStaysClosed() {
        List<Long> riders = phones(1, 9);
        site.run(30_000);

        assertThat(site.budget(leastKbps).getChangesCount()).isEqualTo(riders.size());
        site.budget(leastKbps + 4 * OWN_KBPS);
        site.run(60_000);
        assertThat(tiersOf(riders)).containsOnly(RIDE_KBPS);
    }

    @Test
    void aRequestOfTheLowestPriorityCanHaveItsRoom() {
        List<Long> riders = phones(1, 9);
        site.run(30_000);
        site.budget(leastKbps + OWN_KBPS);

        assertThat(site.tune(101, 101, "tv", Priority.BASIC).getRefusalsList()).isEmpty();
        assertThat(tiersOf(riders)).containsOnly(RIDE_KBPS);
    }

    private List<Long> phones(int channel, int count) {
        List<Long> viewers =
                LongStream.range(0, count).map(i -> 1000L * channel + i).boxed().toList();
        viewers.forEach(viewer -> site.tune(viewer, channel, "phone", Priority.STANDARD));
        return viewers;
    }

    private List<Integer> tiersOf(List<Long> viewers) {
        return viewers.stream().map(site::kbps).toList();
    }
}
