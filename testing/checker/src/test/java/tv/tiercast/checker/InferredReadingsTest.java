package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;

import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.UplinkPath;

/** A forwarder's own word excuses a cut only after real loss. The site draws 9,000 kbit/s. */
class InferredReadingsTest {
    @Test
    void aCutNeedsAnOverfullUplinkOrSeveralBadFeeds() {
        assertThat(cutsEarly(infers(onPath(6_000), 5_000)).findings()).isEmpty();
        assertThat(cutsEarly(infers(onPath(10_000, 0), 5_000)).findings()).isEmpty();
        assertThat(cutsEarly(infers(onPath(10_000, 1, 2), 5_000)).findings()).isEmpty();
        assertThat(cutsEarly(infers(onPath(10_000, 1), 5_000)).broken()).containsOnly("fresh");
        assertThat(cutsEarly(infers(onPath(9_000), 5_000)).broken()).containsOnly("fresh");
    }

    @Test
    void soDoesOneThatWaitsToBeStored() {
        assertThat(cuts(infers(onPath(6_000), 5_000)).findings()).isEmpty();
        assertThat(cuts(infers(onPath(10_000), 5_000)).findings())
                .singleElement()
                .asString()
                .contains("it inferred 5000");
    }

    @Test
    void anEarlyCutRestsOnNoLossThatIsOverFiveSecondsOld() {
        for (int atS : new int[] {8, 9}) {
            Story story = infers(onPath(6_000), 5_000).site(path(10_000)).waitsUntil(atS);
            assertThat(cutsEarly(story).findings())
                    .hasSize(atS - 8)
                    .allMatch(line -> line.contains("it cut early to an inferred 5000"));
        }
    }

    @Test
    void theFigureExcusesNoDeeperCutAndNoneAfterItsEnd() {
        assertThat(cutsEarly(infers(onPath(6_000), 5_600)).broken()).contains("durable");
        Story ended = cuts(infers(onPath(6_000), 5_000))
                .site(SiteEvent.newBuilder().setInferred(LinkCapacity.getDefaultInstance()));
        ended.at(9)
                .site(SiteEvent.newBuilder()
                        .setCounters(Counters.newBuilder().setAtUs(9_000_000).setLoadKbps(4_900)));
        assertThat(ended.findings()).anyMatch(line -> line.contains("it still keeps to 5000"));
    }

    private static Story onPath(long kbps, int... badFeeds) {
        return Story.chainOfTwo().site(path(kbps, badFeeds)).at(3);
    }

    private static SiteEvent.Builder path(long kbps, int... badFeeds) {
        UplinkPath.Builder path = UplinkPath.newBuilder().setKbps(kbps);
        for (int channel : badFeeds) {
            path.getFeedLossBuilder().addGroupsBuilder().setChannel(channel).setLossPpm(30_000);
        }
        return SiteEvent.newBuilder().setPath(path);
    }

    private static Story infers(Story story, long kbps) {
        return story.site(
                SiteEvent.newBuilder().setInferred(LinkCapacity.newBuilder().setKbps(kbps)));
    }

    private static Story cutsEarly(Story story) {
        return story.cutsEarly(5_000, holds(4, 2, 400, BUDGET));
    }

    private static Story cuts(Story story) {
        return story.budget(5_000).delivers(holds(4, 2, 400, BUDGET));
    }
}
