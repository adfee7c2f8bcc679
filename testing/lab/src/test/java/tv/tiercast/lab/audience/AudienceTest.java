package tv.tiercast.lab.audience;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RecentReports;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.protocol.ledger.Priority;

/** Holds the lab's figures against a site whose behaviour is known. All times are simulated. */
class AudienceTest {
    private static final String SITE = """
            duration_s: 20
            sites: {count: 1, viewers: 500, spread: 0}
            devices: {tv: 1}
            messages_lost: 0
            """;
    private static final String STILL =
            SITE + "zaps_per_hour: 0\nturnover_per_hour: 0\nreports: {lost: 0, duplicated: 0, late: 0}\n";

    @Test
    void offersTheScenariosLoad() {
        ToyRun run = new ToyRun(SITE + "zaps_per_hour: 360\nturnover_per_hour: 36\n");
        JsonNode summary = run.finishAfter(20.5);

        assertThat(summary.at("/viewers").asInt()).isBetween(497, 503);
        assertThat(run.site.watching()).hasSize(500);
        assertThat(summary.at("/reports_per_s").asInt()).isBetween(485, 510);
        assertThat(summary.at("/requests/admitted").asInt()).isBetween(950, 1_250);
        assertThat(summary.at("/requests/pending").asInt()).isZero();
        assertThat(summary.at("/tune_ms/p50").asDouble()).isBetween(7.0, 9.0);
        assertThat(summary.at("/moves_per_viewer_hour").asDouble()).isZero();
        assertThat(summary.at("/cold_start_s").asDouble()).isPositive();
    }

    @Test
    void nobodyJoinsBeforeTheCheckerCanSeeIt() {
        ToyRun run = new ToyRun(STILL);
        run.finishAfter(1);
        List<SiteEvent> recorded = new ArrayList<>();
        History history = run.history();
        history.readPart(history.parts().get(0), (SiteEvent event) -> recorded.add(event));

        SiteEvent watched =
                recorded.stream().filter(SiteEvent::hasDelivery).findFirst().orElseThrow();
        assertThat(watched.getDelivery().getHoldingsList()).isEmpty();
        assertThat(recorded)
                .filteredOn(SiteEvent::hasRequest)
                .hasSize(500)
                .allMatch(join -> join.getAtUs() > watched.getAtUs() + ReplayedSite.SLACK_US);
    }

    @Test
    void aLargeLaneOffersTheSameLoadAndMakesItsRequestsBetweenBeats() {
        ToyRun run = new ToyRun("{duration_s: 2, sites: {count: 1, viewers: 16000, spread: 0}, messages_lost: 0}");
        JsonNode summary = run.finishAfter(2.5);

        assertThat(summary.at("/reports_per_s").asInt()).isBetween(15_900, 16_100);
        assertThat(summary.at("/request_lag_ms/n").asInt()).isGreaterThan(100);
        assertThat(summary.at("/request_lag_ms/max").asDouble()).isLessThan(1);
        assertThat(summary.at("/is_measurement").asBoolean()).isTrue();
    }

    @Test
    void viewersWhoComeLaterCrowdNoSocket() {
        ToyRun run = new ToyRun("""
                duration_s: 3
                sites: {count: 1, viewers: 100, spread: 0}
                events: [{at_s: 0, do: arrive, share: 44, over_s: 1}]
                """);
        run.pass(3);

        assertThat(run.site.watching().stream()
                        .collect(groupingBy(member -> member.address, counting()))
                        .values())
                .hasSize(3)
                .allMatch(viewers -> viewers <= 2_000);
    }

    @Test
    void aStalledLabSaysSoAndHidesNoWait() {
        ToyRun run = new ToyRun(SITE + "zaps_per_hour: 360\n");
        run.pass(5);
        run.shareMachine.pause();
        run.pass(1);
        run.shareMachine.resume();
        JsonNode summary = run.finishAfter(14.5);

        assertThat(summary.at("/request_lag_ms/max").asDouble()).isBetween(800.0, 1_010.0);
        assertThat(summary.at("/tune_ms/max").asDouble()).isBetween(800.0, 1_020.0);
        assertThat(summary.at("/lab_doubts")).hasSize(2);
    }

    @Test
    void losesDelaysAndRepeatsReports() {
        ToyRun run = new ToyRun(SITE + "reports: {lost: 0.3, duplicated: 0.2, late: 0.1, late_max_s: 2}\n");
        run.pass(20);
        List<ToySite.Heard> heard = run.site.reports;
        long distinct = heard.stream()
                .map(each -> List.of(each.viewer(), each.report().getMeasuredMs()))
                .distinct()
                .count();

        assertThat(distinct).isBetween(6_800L, 7_200L);
        assertThat(heard.size() - distinct).isBetween(1_250L, 1_550L);
        assertThat(heard.stream().filter(each -> ageMs(each) > 1_000).count()).isBetween(500L, 800L);
        assertThat(heard).allMatch(each -> ageMs(each) >= 0);
    }

    @Test
    void timesALinkCutAndWhatTheUplinkDrops() {
        ToyRun run = new ToyRun(STILL + "events: [{at_s: 5, do: budget, by: link, to_mbps: 100, for_s: 4}]");
        JsonNode summary = run.finishAfter(20.5);

        assertThat(summary.at("/time_to_fit_ms/n").asInt()).isEqualTo(500);
        assertThat(summary.at("/time_to_fit_ms/max").asDouble()).isBetween(400.0, 403.0);
        assertThat(summary.at("/over_budget_ms/max").asDouble()).isBetween(400.0, 403.0);
        assertThat(summary.at("/recovery_s").asDouble()).isBetween(0.4, 0.403);
        assertThat(summary.at("/reversals_per_viewer_hour").asDouble()).isEqualTo(180);
        assertThat(summary.at("/lost_viewer_seconds_by_cause/dropped").asInt()).isBetween(100, 230);
        assertThat(summary.at("/at_goal_share/all").asDouble()).isBetween(0.5, 0.8);
        assertThat(run.site.reports)
                .filteredOn(each -> run.site.members.get(each.viewer()).priority == Priority.CRITICAL)
                .isNotEmpty()
                .allMatch(each -> each.report().getLossPpm() < 100_000);
        assertThat(run.site.reports).anyMatch(each -> each.report().getLossPpm() > 390_000);
    }

    @Test
    void aCutThatIsIgnoredCountsEveryViewer() {
        JsonNode summary = new ToyRun(STILL + "events: [{at_s: 5, do: budget, to_mbps: 100}]").finishAfter(20);

        assertThat(summary.at("/time_to_fit_ms/n").asInt()).isEqualTo(500);
        assertThat(summary.at("/time_to_fit_ms/p50").asDouble()).isGreaterThanOrEqualTo(15_000);
    }

    @Test
    void delayedReportsAreRecordedWithTheMoveThatFollows() {
        ToyRun run = new ToyRun(STILL + """
                        events:
                          - {at_s: 0, do: delay_reports, by_s: 7}
                          - {at_s: 1, do: budget, by: link, to_mbps: 100, for_s: 9}
                        """);
        run.finishAfter(20);
        List<RecentReports> recorded = new ArrayList<>();
        History history = run.history();
        history.readPart(history.parts().get(0), event -> {
            if (event.hasReports()) {
                recorded.add(event.getReports());
            }
        });

        assertThat(run.site.reports).filteredOn(each -> ageMs(each) < 7_000).hasSizeLessThan(5);
        assertThat(recorded).hasSize(500).allSatisfy(reports -> {
            assertThat(reports.getDelayMsList()).hasSize(8).containsOnly(7_000);
            assertThat(reports.getMeasuredAgoUs(7)).isBetween(0, 1_001_000);
        });
    }

    @Test
    void aLostReportCountsAsSentOnlyIfARequestDeliveredIt() {
        ToyRun run = new ToyRun(SITE.replace("messages_lost: 0", "messages_lost: 0.1") + """
                zaps_per_hour: 3600
                turnover_per_hour: 0
                reports: {lost: 1, duplicated: 0, late: 0}
                events: [{at_s: 1, do: budget, by: link, to_mbps: 100, for_s: 3}]
                """);
        run.finishAfter(4.5);
        List<SiteEvent> recorded = new ArrayList<>();
        History history = run.history();
        history.readPart(history.parts().get(0), (SiteEvent event) -> recorded.add(event));

        assertThat(recorded)
                .filteredOn(event -> sent(event.getReports()) > 0)
                .hasSizeGreaterThan(300)
                .allMatch(event -> sent(event.getReports())
                        <= run.site
                                .members
                                .get(event.getViewer())
                                .measuredMsInRequests
                                .size());
    }

    private static long sent(RecentReports reports) {
        return reports.getDelayMsList().stream().filter(delayMs -> delayMs >= 0).count();
    }

    @Test
    void theAudienceTunesGrowsAndShrinksAndEachIsUndone() {
        ToyRun run = new ToyRun(STILL + """
                        events:
                          - {at_s: 0, do: tune, share: 1, channel: 399, over_s: 1, for_s: 2}
                          - {at_s: 5, do: arrive, share: 0.2, priority: critical, channel: 398, for_s: 2}
                          - {at_s: 10, do: depart, share: 0.5, over_s: 1, for_s: 2}
                        """);
        List<Integer> before =
                run.site.watching().stream().map(member -> member.channel).toList();
        run.pass(1.5);
        assertThat(run.site.watching()).allMatch(member -> member.channel == 399);
        run.pass(3);
        assertThat(run.site.watching()).map(member -> member.channel).isEqualTo(before);
        run.pass(1.5);
        assertThat(run.site.watching().subList(500, 600))
                .allMatch(member -> member.channel == 398 && member.priority == Priority.CRITICAL);
        run.pass(5.5);
        assertThat(run.site.watching()).hasSize(250);
        run.pass(2);
        assertThat(run.site.watching()).hasSize(500);
    }

    @Test
    void aNarrowedLastMileStarves() {
        JsonNode summary =
                new ToyRun(STILL + "events: [{at_s: 5, do: last_mile, scale: 0.0001, for_s: 5}]").finishAfter(20);

        assertThat(summary.at("/starved_share").asDouble()).isBetween(0.25, 0.26);
    }

    @Test
    void unansweredRequestsLastUntilTheEndWithThoseQueuedBehindThem() {
        ToyRun run = new ToyRun(STILL
                + "events: [{at_s: 5, do: tune, share: 1, channel: any}, {at_s: 8, do: tune, share: 1, channel: any}]");
        run.site.answering = false;
        JsonNode summary = run.finishAfter(25);

        assertThat(summary.at("/requests/pending").asInt()).isEqualTo(1_000);
        assertThat(summary.at("/tune_ms/p50").asDouble()).isBetween(17_000.0, 17_050.0);
        assertThat(summary.at("/tune_ms/max").asDouble()).isBetween(20_000.0, 20_050.0);
    }

    @Test
    void aStalledGeneratorShowsAsLagAndAsWaiting() {
        ToyRun run = new ToyRun(STILL
                + "events: [{at_s: 5.1, do: tune, share: 1, channel: any}, {at_s: 5, do: budget, to_mbps: 1900}]");
        run.pass(5.01);
        run.shareMachine.pause();
        run.pass(0.59);
        run.shareMachine.resume();
        JsonNode summary = run.finishAfter(15);

        assertThat(summary.at("/tune_ms/p50").asDouble()).isBetween(505.0, 515.0);
        assertThat(summary.at("/generator_lag_ms_p99").asDouble()).isBetween(450.0, 600.0);
        assertThat(summary.at("/cuts/0/generator_lag_ms_max").asDouble()).isBetween(580.0, 600.0);
        assertThat(summary.at("/reports_per_s").asInt()).isEqualTo(500);
    }

    @Test
    void timeWithoutAForwarderIsLost() {
        ToyRun run = new ToyRun(STILL);
        run.pass(15);
        run.siteMachine.kill();

        assertThat(run.finishAfter(5)
                        .at("/lost_viewer_seconds_by_cause/forwarder_down")
                        .asInt())
                .isBetween(2_490, 2_510);
    }

    @Test
    void eachEndNoticesTheOthersDeath() {
        ToyRun withoutShare = new ToyRun(STILL);
        withoutShare.shareMachine.kill();
        withoutShare.pass(1);
        assertThat(withoutShare.lost).containsExactly("a");

        ToyRun withoutRunner = new ToyRun(STILL);
        withoutRunner.runnerMachine.kill();
        withoutRunner.pass(1);
        assertThat(withoutRunner.share.finished()).isCompletedExceptionally();
    }

    private static long ageMs(ToySite.Heard heard) {
        return heard.atMs() - heard.report().getMeasuredMs();
    }
}
