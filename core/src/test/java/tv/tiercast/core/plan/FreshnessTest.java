package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Survey;

class FreshnessTest {
    private final TestSite site = new TestSite(Lineup.builtIn(), 100_000);

    @Test
    void aMoveFollowsTheLinkAndNamesItsOldestMeasurement() {
        site.tune(1, 1, "tv", STANDARD);
        int records = site.records.size();

        site.report(1, LinkState.of(1500, 0));
        site.run(500);

        assertThat(site.changesSince(records))
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(1500, Reason.OWN_LINK));
        assertThat(site.records.get(records).getOldestMeasurementMs()).isEqualTo(site.nowMs - 3000);
    }

    @Test
    void aMeasurementAboutToExpireIsNotUsed() {
        site.tune(1, 1, "tv", STANDARD);
        site.report(1, LinkState.of(1500, 0));
        site.takeSurvey();

        site.nowMs += 1900;
        assertThat(site.commit(Work.NONE)).isNull();

        site.run(500);
        assertThat(site.kbps(1)).as("once a survey vouches for it again").isEqualTo(1500);
    }

    @Test
    void anUnmeasuredViewerMovesOnlyDownAndOnlyForBudget() {
        site.tune(1, 1, "phone", STANDARD);
        site.tune(2, 1, "tv", STANDARD);
        site.leave(1);
        site.tune(1, 1, "phone", STANDARD);
        site.leave(2);
        site.reporting = false;
        site.nowMs += 5000;

        site.run(60_000);
        assertThat(site.kbps(1)).as("not consolidated").isEqualTo(4500);

        SiteRecord cut = site.budget(1000);
        assertThat(cut.getChangesList())
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(800, Reason.BUDGET));
        assertThat(cut.hasOldestMeasurementMs()).isFalse();

        site.budget(100_000);
        site.run(60_000);
        assertThat(site.kbps(1)).isEqualTo(800);

        site.reporting = true;
        site.run(10_000);
        assertThat(site.kbps(1)).isEqualTo(2500);
    }

    @Test
    void unmeasuredViewersGiveUpAGroupWhenAWeakLinkNeedsOne() {
        fillAChannelWithUnmeasured(STANDARD);

        SiteRecord record = site.submit(List.of(site.request(9, 1, "tv", STANDARD, LinkState.of(400, 0))));

        assertThat(record.getChangesList())
                .extracting(Change::getViewer, Change::getKbps, Change::getReason)
                .containsExactly(tuple(9L, 400, Reason.REQUESTED), tuple(1L, 2500, Reason.CONSOLIDATION));
    }

    /** The lowest tier alone would serve the weak link better, which must not keep it off the menu. */
    @ParameterizedTest
    @CsvSource({"800, 400", "1900, 1500"})
    void aCutStillLowersUnmeasuredViewersBeforeParkingOrLoweringOthers(long budgetKbps, int criticalKbps) {
        fillAChannelWithUnmeasured(Priority.BASIC);
        site.submit(List.of(site.request(5, 1, "tv", STANDARD, LinkState.of(400, 0))));
        site.submit(List.of(site.request(6, 2, "tv", Priority.CRITICAL, LinkState.of(1500, 0))));

        site.commit(Work.of(Budgets.of(budgetKbps)));

        assertThat(LongStream.rangeClosed(1, 5).mapToObj(site::kbps)).containsOnly(400);
        assertThat(site.kbps(6)).isEqualTo(criticalKbps);
    }

    @Test
    void aGroupThatACutClosesNoLongerCrowdsOutAViewerOfTheSamePriority() {
        site.submit(List.of(
                site.request(1, 1, "tv", Priority.CRITICAL, LinkState.of(4500, 0)),
                site.request(2, 1, "tablet", STANDARD, LinkState.of(4500, 0)),
                site.request(3, 1, "tv", Priority.CRITICAL, LinkState.of(800, 0)),
                site.request(4, 1, "tv", Priority.PREMIUM, LinkState.of(2500, 0)),
                site.request(5, 1, "phone", STANDARD, LinkState.of(1500, 0))));
        site.report(2, LinkState.NONE);
        site.run(1000);
        site.report(1, LinkState.of(400, 0));
        site.takeSurvey();

        site.budget(6800);

        assertThat(LongStream.rangeClosed(1, 5).mapToObj(site::kbps)).containsExactly(400, 2500, 800, 2500, 1500);
    }

    @Test
    void anUnmeasuredViewersGroupIsGivenUpOnlyIfItCannotBeReopened() {
        site.submit(List.of(
                site.request(1, 1, "tv", Priority.CRITICAL, LinkState.of(4500, 0)),
                site.request(2, 1, "tablet", Priority.CRITICAL, LinkState.of(2500, 0)),
                site.request(3, 1, "tv", Priority.PREMIUM, LinkState.of(1500, 0)),
                site.request(4, 1, "tablet", Priority.BASIC, LinkState.of(400, 0)),
                site.request(5, 1, "tablet", Priority.CRITICAL, LinkState.of(400, 0)),
                site.request(6, 1, "tv", Priority.PREMIUM, LinkState.of(4500, 0)),
                site.request(7, 3, "tv", STANDARD, LinkState.of(1500, 0))));
        LongStream.of(2, 3, 4, 6, 7).forEach(viewer -> site.report(viewer, LinkState.NONE));
        site.run(1000);
        site.report(5, LinkState.of(800, 0));
        site.run(1000);
        site.report(6, LinkState.of(800, 0));
        site.takeSurvey();

        site.budget(10_300);

        assertThat(site.kbps(2)).isEqualTo(2500);
    }

    private void fillAChannelWithUnmeasured(Priority priority) {
        int[] ceilings = {4500, 2500, 1500, 800};
        for (int i = 0; i < ceilings.length; i++) {
            site.submit(List.of(site.request(i + 1, 1, "tv", priority, LinkState.of(ceilings[i], 0))));
            site.report(i + 1, LinkState.NONE);
        }
    }

    @Test
    void aStateFromBeforeAChannelChangeDoesNotUndoIt() {
        site.submit(List.of(site.request(1, 1, "tv", STANDARD, LinkState.of(400, 0))));
        site.measurements.accept(0, full(site.ledger.version(), LinkState.of(400, 0)));
        site.commit(Work.of(List.of(site.request(1, 4, "tv", STANDARD, TestSite.FAST))));

        site.planner = new SitePlanner();
        assertThat(site.commit(Work.NONE)).isNull();

        site.measurements.accept(0, full(site.ledger.version(), LinkState.of(400, 0)));
        assertThat(site.commit(Work.NONE).getChanges(0).getKbps()).isEqualTo(400);
    }

    @Test
    void aStateThatWasIgnoredCountsOnceALaterSurveyVouchesForIt() {
        site.tune(1, 1, "tv", STANDARD);
        long version = site.ledger.version();
        site.measurements.accept(0, full(version - 1, LinkState.of(1500, 0)));
        assertThat(site.plan(Work.NONE)).isNull();

        Survey.Builder nothingNew = Survey.newBuilder().setOldestMeasurementMs(site.nowMs);
        site.measurements.accept(0, nothingNew.setSurveyedVersion(version).build());
        site.commit(Work.NONE);

        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    @Test
    void aStateThatIsListedAgainAfterAChannelChangeCounts() {
        site.submit(List.of(site.request(1, 1, "tv", STANDARD, LinkState.of(1500, 0))));
        site.commit(Work.of(List.of(site.request(1, 2, "tv", STANDARD, TestSite.FAST))));
        assertThat(site.kbps(1)).isGreaterThan(1500);

        site.report(1, LinkState.of(1500, 0));
        site.run(500);

        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    /** The site may install both moves as one, and would then hold the viewer down for a link that never failed. */
    @Test
    void aRiseWithNoSurveySinceARegroupingIsNotPutDownToTheLink() {
        NetworkConfig.Builder network = BuiltIn.network(4).toBuilder();
        network.getPolicyBuilder().setMaxGroups(1);
        TestSite merged = new TestSite(Lineup.of(network.build()), 100_000);
        merged.tune(1, 1, "tv", STANDARD);
        long surveyed = merged.ledger.version();
        merged.join(2, 1, STANDARD, 400);
        assertThat(merged.kbps(1)).isEqualTo(400);
        merged.commit(Work.of(List.of(merged.leaving(2))));
        int records = merged.records.size();

        merged.report(1, TestSite.FAST);
        merged.measurements.accept(
                0, merged.nextSurvey().toBuilder().setSurveyedVersion(surveyed).build());
        merged.commit(Work.NONE);

        assertThat(merged.changesSince(records))
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(4500, Reason.CONSOLIDATION));
    }

    private Survey full(long surveyedVersion, int link) {
        return Survey.newBuilder()
                .setFull(true)
                .setSurveyedVersion(surveyedVersion)
                .setOldestMeasurementMs(site.nowMs)
                .addViewer(1)
                .addLink(link)
                .build();
    }
}
