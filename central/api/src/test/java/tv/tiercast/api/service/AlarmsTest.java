package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Status;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.vitals.NodeVitals;

class AlarmsTest {
    @Test
    void anyNodesDiskAndAShortSiteRaiseAlarms() {
        Status.Builder status = Status.newBuilder();
        status.addControllersBuilder().setId(0).setReachable(true);
        status.addControllersBuilder().setId(1).setReachable(true);
        status.addControllersBuilder().setId(2);
        FleetQueries.View view = new FleetQueries.View(
                List.of(SiteSummary.newBuilder()
                        .setSite(4)
                        .setCondition(SiteSummary.Condition.SHORT)
                        .build()),
                Map.of(),
                List.of(site(4, 9000), site(5, 0), site(6, 0)),
                0);
        List<Alarm> alarms = Alarms.of(
                System.currentTimeMillis(),
                status.build(),
                view,
                Map.of(0, disk(9000).build(), 1, disk(500).build(), 2, disk(0).build()));
        assertThat(alarms)
                .extracting(
                        alarm -> (alarm.getCritical() ? "! " : "") + alarm.getDetail() + " [" + alarm.getSites() + "]")
                .containsExactly(
                        "! controller 2, when last heard: its disk is full, with 0 MiB free []",
                        "! the forwarder of site 5: its disk is full, with 0 MiB free; likewise at 1 more [5,6]",
                        "1 site is short of budget, with viewers below their goal [4]",
                        "controller 1: its disk is nearly full, with 500 MiB free []");
    }

    @Test
    void aSiteThatRefusesViewersOrLeavesThemDarkIsNotOk() {
        SiteState well =
                SiteState.newBuilder().setAgent("here:1").setConnected(true).build();
        SiteState full = well.toBuilder().setSite(1).setRefused(50).build();
        SiteState.Builder shedding = well.toBuilder().setSite(2);
        shedding.addVitalsBuilder()
                .addConcernsBuilder()
                .setName("agent_refusing")
                .setRefused(3);
        List<SiteState> states = List.of(
                well, full, shedding.build(), well.toBuilder().setDark(1).build());

        assertThat(states)
                .map(state -> FleetQueries.summary(SiteConfig.getDefaultInstance(), state, false)
                        .getCondition()
                        .name())
                .containsExactly("OK", "REFUSING", "REFUSING", "DARK");
        assertThat(Alarms.of(
                        System.currentTimeMillis(),
                        Status.getDefaultInstance(),
                        new FleetQueries.View(List.of(), Map.of(), states, 0),
                        Map.of()))
                .extracting(alarm -> alarm.getName() + " " + alarm.getSites())
                .containsExactly("site_refusing 1", "agent_refusing 2");
    }

    @Test
    void aRestartOfTheOwnerNeitherEndsATakeoverNorMakesALostStandbyAdvice() {
        SiteState.Builder site = SiteState.newBuilder();
        site.getOwnerBuilder()
                .setCertificate("south")
                .setEarlierReplaced("north")
                .setEarlierSinceWallMs(System.currentTimeMillis())
                .setHadSecondAgent(true);
        site.addVitalsBuilder().addConcernsBuilder().setName("no_standby").setAdvice(true);
        FleetQueries.View view = new FleetQueries.View(List.of(), Map.of(), List.of(site.build()), 0);

        assertThat(Alarms.of(System.currentTimeMillis(), Status.getDefaultInstance(), view, Map.of()))
                .extracting(alarm -> alarm.getName() + " " + Metrics.severity(alarm))
                .containsExactly("agent_takeover warning", "no_standby warning");
    }

    @Test
    void anExpiredOwnerIsNamedByControllersThatNeverHeardIt() {
        long nowS = Instant.now().getEpochSecond();
        List<SiteState> sites = List.of(
                claimed(0, true, nowS - 60),
                claimed(1, true, nowS + 3600),
                claimed(2, true, 0),
                claimed(3, false, nowS - 60));

        assertThat(Alarms.of(
                        System.currentTimeMillis(),
                        Status.getDefaultInstance(),
                        new FleetQueries.View(List.of(), Map.of(), sites, 0),
                        Map.of()))
                .extracting(alarm -> alarm.getName() + " " + alarm.getSites())
                .containsExactly("certificate 0");
    }

    private static SiteState claimed(int site, boolean unheard, long certificateEndsS) {
        SiteState.Builder state = SiteState.newBuilder().setSite(site).setUnheard(unheard);
        state.getOwnerBuilder().setCertificateEndsWallS(certificateEndsS);
        return state.build();
    }

    @Test
    void aStoppedDirectoryIsCriticalThoughEveryShardServes() {
        Status.Builder status = Status.newBuilder();
        status.addChecksBuilder().setName("directory").setPassing(false);
        status.addShardsBuilder().setServed(true);

        assertThat(Alarms.of(
                        System.currentTimeMillis(),
                        status.build(),
                        new FleetQueries.View(List.of(), Map.of(), List.of(), 0),
                        Map.of()))
                .extracting(alarm -> alarm.getName() + " " + Metrics.severity(alarm))
                .containsExactly("no_directory critical");
    }

    @Test
    void adviceIsNotExportedAsAWarning() {
        assertThat(Metrics.severity(Alarm.newBuilder().setAdvice(true).build())).isEqualTo("advice");
        assertThat(Metrics.severity(Alarm.getDefaultInstance())).isEqualTo("warning");
    }

    @Test
    void noAlarmPromisesACutOffSitePicturesOrBlamesTheBudgetForTheConfiguration() {
        SiteSummary.Builder summary = SiteSummary.newBuilder();
        SiteState.Builder state = SiteState.newBuilder().setConnected(true);
        FleetQueries.View view = new FleetQueries.View(
                List.of(
                        summary.setSite(0)
                                .setCondition(SiteSummary.Condition.CUT_OFF)
                                .build(),
                        summary.setSite(1)
                                .setCondition(SiteSummary.Condition.BUDGET_PENDING)
                                .build()),
                Map.of(),
                List.of(
                        state.setSite(2).setParked(5).setWithoutTier(5).build(),
                        state.setSite(3).setParked(5).setWithoutTier(1).build()),
                0);
        assertThat(Alarms.of(System.currentTimeMillis(), Status.getDefaultInstance(), view, Map.of()))
                .extracting(alarm -> alarm.getDetail() + " [" + alarm.getSites() + "]")
                .satisfiesExactly(
                        pending -> assertThat(pending).contains("losing packets"),
                        cutOff -> assertThat(cutOff).contains("lose packets").doesNotContain("pictures stay"),
                        budget -> assertThat(budget).contains("budget", "4 viewers are parked [3]"),
                        config -> assertThat(config)
                                .contains("configuration: 6 viewers")
                                .doesNotContain("budget"));
    }

    private static SiteState site(int number, long freeMib) {
        return SiteState.newBuilder()
                .setSite(number)
                .addVitals(disk(freeMib).setRole("forwarder"))
                .build();
    }

    private static NodeVitals.Builder disk(long freeMib) {
        return NodeVitals.newBuilder().setDiskFreeBytes(freeMib << 20);
    }
}
