package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.SiteRequest;

/** A full site sends channels 1 and 2 at their best, and a basic viewer of channel 3 waits for uplink. */
class FreeRequestsTest {
    private static final int[] LADDER = {400, 4_500};

    private final TestSite site = new TestSite(SmallLineups.lineup(4, LADDER, LADDER, LADDER, LADDER), 9_900);

    FreeRequestsTest() {
        site.join(1, 1, STANDARD, 4_500);
        site.join(2, 2, STANDARD, 4_500);
        site.join(3, 3, BASIC, 4_500);
        site.run(20_000);
    }

    @Test
    void ridersAndLeavesShareARecordUpToTheFirstRequestThatNeedsUplink() {
        List<SiteRequest> requests =
                List.of(asking(4, 1, BASIC), site.leaving(3), asking(5, 2, PREMIUM), asking(6, 4, BASIC));

        assertThat(site.commit(Work.of(requests)).getChangesList())
                .extracting(Change::getViewer)
                .containsExactly(4L, 3L, 5L);
        assertThat(List.of(site.kbps(4), site.kbps(5))).containsOnly(4_500);
    }

    @Test
    void noRecordLeavesAGroupToItsOwnRiders() {
        List<SiteRequest> requests = List.of(asking(4, 1, BASIC), site.leaving(1));

        assertThat(site.commit(Work.of(requests)).getThroughSeq())
                .isEqualTo(requests.get(0).getSeq());
    }

    @Test
    void aRiderWithRoomToRiseIsStillMadeItsOffer() {
        site.submit(List.of(asking(4, 3, PREMIUM), asking(5, 1, BASIC)));

        assertThat(site.kbps(4)).isEqualTo(4_500);
    }

    @Test
    void aCrowdAtALargeSiteTakesFewRecords() {
        Crowd crowd = new Crowd(Lineup.builtIn(), 1);
        TestSite large = crowd.site(0, 20_000);
        large.budget(large.needKbps() * 3 / 10);
        large.run(10_000);
        List<SiteRequest> joins = new ArrayList<>();
        for (long viewer = 20_001; viewer <= 21_000; viewer++) {
            joins.add(crowd.join(large, viewer));
        }
        int before = large.records.size();

        large.submit(joins);

        assertThat(large.records.size() - before).isLessThan(100);
    }

    private SiteRequest asking(long viewer, int channel, Priority priority) {
        return site.request(viewer, channel, "tv", priority, TestSite.FAST);
    }
}
