package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.extractor.Extractors.byName;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.ration.SiteSurvey;

/** Work that is spared shows in no record, so these read the planner's survey. Each look at a channel replaces its entry. */
class KeptSurveyTest {
    private static final int[] LADDER = {400, 4_500};

    @Test
    void ridersAreSettledWithoutALookAtTheirChannel() {
        TestSite site = fullSite();
        ride(site, 9);
        site.commit(Work.NONE); // the first change after a quiet spell is reviewed at once
        Object before = entryOf(site, 1);

        for (long viewer = 10; viewer < 15; viewer++) {
            ride(site, viewer);

            assertThat(site.kbps(viewer)).isEqualTo(4_500);
            assertThat(entryOf(site, 1)).isNotNull().isSameAs(before);
        }
    }

    @Test
    void theNextSurveyLooksAtThatChannel() {
        TestSite site = fullSite();
        ride(site, 10);
        Object before = entryOf(site, 1);

        site.report(2, LinkState.of(9_000, 0));
        site.run(500);
        site.commit(Work.NONE);

        assertThat(entryOf(site, 1)).isNotNull().isNotSameAs(before);
    }

    @Test
    void oneSurveyOutlastsTheRejectedDraftsOfARush() {
        Crowd crowd = new Crowd(Lineup.builtIn(), 1);
        TestSite site = crowd.site(0, 700);
        site.budget(site.needKbps() * 4 / 10);
        site.run(20_000);
        SiteSurvey before = surveyOf(site);

        for (long viewer = 1; viewer <= 700; viewer++) {
            site.submit(List.of(crowd.join(site, viewer)));
            site.run(100);

            assertThat(surveyOf(site)).as("after viewer %d", viewer).isNotNull().isSameAs(before);
        }
    }

    /** It sends channels 1 and 2 at their best, and a basic viewer of channel 3 waits for uplink. */
    private static TestSite fullSite() {
        TestSite site = new TestSite(SmallLineups.lineup(4, LADDER, LADDER, LADDER), 9_900);
        site.join(1, 1, STANDARD, 4_500);
        site.join(2, 2, STANDARD, 4_500);
        site.join(3, 3, BASIC, 4_500);
        site.run(20_000);
        return site;
    }

    private static void ride(TestSite site, long viewer) {
        site.commit(Work.of(List.of(site.request(viewer, 1, "tv", BASIC, TestSite.FAST))));
    }

    private static Object entryOf(TestSite site, int channel) {
        return ((List<?>) byName("channels").apply(surveyOf(site))).get(channel - 1);
    }

    private static SiteSurvey surveyOf(TestSite site) {
        return (SiteSurvey) byName("survey").apply(site.planner);
    }
}
