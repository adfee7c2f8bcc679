package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.Identity.Role;

/** What agents are told of a site's link, whatever its monitors and the forwarder go through. */
class LinkReadingsTest {
    private final ForwarderRig rig = new ForwarderRig(1);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private final ForwarderRig.Peer near = rig.connect(Role.MONITOR, "near", "0");

    @Test
    void theLowestOfTwoMonitorsCountsEvenAfterItsMonitorHasStopped() {
        ForwarderRig.Peer far = rig.connect(Role.MONITOR, "far", "0");
        say(near, kbps(2_000));
        say(far, kbps(9_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);

        near.link.close();
        say(far, kbps(9_000));
        restart();
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);
    }

    @Test
    void twoMonitorsThatShareACertificateBothCount() {
        say(near, kbps(2_000).setRun(1));
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(9_000).setRun(2));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);
    }

    @Test
    void aLateReadingIsDropped() {
        agent.open(0);
        say(near, kbps(9_000));
        rig.world.runFor(ofSeconds(2));
        say(near, kbps(300).setSentUs(0));
        assertThat(told()).containsExactly(9_000L);
    }

    @Test
    void aMonitorsOldLinkIsNotBelievedOnceItHasANewOne() {
        agent.open(0);
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(9_000));
        say(near, kbps(300));
        assertThat(told()).containsExactly(9_000L);
    }

    @Test
    void aDipThatEndedDuringAPauseIsNotPassedOn() {
        agent.open(0);
        say(near, kbps(9_000));
        rig.forwarder.pause();
        say(near, kbps(300));
        say(near, kbps(9_000));
        rig.forwarder.resume();
        rig.world.runFor(ofMillis(100));
        assertThat(told()).containsOnly(9_000L);
    }

    @Test
    void aConfirmedWithdrawalOutlastsARestartThoughNoRecordHasIt() {
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        near.link.close();
        ForwarderRig.Peer command = rig.connect(Role.MONITOR, "another", "0");
        say(command, LinkCapacity.newBuilder().setWithdraws(true));
        assertThat(command.events).anyMatch(event -> event.getCapacity().getWithdraws());

        rig.forwarder.kill();
        start();
        LinkCapacity capacity = agent.open(0).getCapacity();
        assertThat(capacity.hasKbps()).isFalse();
        assertThat(capacity.getReplaces().getKbps()).isEqualTo(2_000);
    }

    @Test
    void aRunningMonitorsReadingIsNotCalledWithdrawn() {
        say(near, kbps(2_000).setRun(1));
        ForwarderRig.Peer command = rig.connect(Role.MONITOR, "near", "0");
        say(command, LinkCapacity.newBuilder().setRun(2).setWithdraws(true));
        assertThat(command.events)
                .singleElement()
                .matches(event -> event.getCapacity().getRunningList().equals(List.of("near")));
    }

    @Test
    void theWithdrawalOfAnEarlierReleaseEndsAnyStoppedMonitorsReading() {
        say(near, kbps(2_000));
        near.link.close();
        say(rig.connect(Role.MONITOR, "another", "0"), LinkCapacity.newBuilder());
        assertThat(agent.open(0).getCapacity().hasKbps()).isFalse();
    }

    @Test
    void steadilyLateReadingsCount() {
        rig.world.runFor(ofSeconds(2));
        say(near, kbps(9_000).setSentUs(0));
        rig.world.runFor(ofMillis(1_100));
        say(near, kbps(300).setSentUs(1_100_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(300);
    }

    @Test
    void readingsDoNotOutlastABudgetThatAnEarlierReleaseLogged() {
        SavedReadings readings = SavedReadings.newBuilder()
                .setChangedWallMs(1)
                .addMonitor("near")
                .addReading(kbps(2_000))
                .build();
        SavedTable table = SavedTable.empty(0)
                .after(ForwarderRig.install(1).setSavedReadings(readings).build());
        assertThat(table.after(ForwarderRig.install(1).build()).readings()).isEqualTo(readings);
        assertThat(table.after(ForwarderRig.install(1, ForwarderRig.record(0, 1, 10_000))
                                .build())
                        .readings())
                .isEqualTo(SavedReadings.getDefaultInstance());
    }

    @Test
    void anOldDisksReadingDoesNotHideBehindALowerOne() {
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        restart();
        ForwarderRig.Peer far = rig.connect(Role.MONITOR, "far", "0");
        say(far, kbps(300));
        SiteSnapshot.Builder later = SiteSnapshot.newBuilder().setVersion(9);
        later.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(300);
        agent.install(ForwarderRig.install(1).setSnapshot(later).setRestores(true));
        say(far, kbps(9_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(9_000);
    }

    @Test
    void aNewShareMakesASavedReadingNewsToAgents() {
        say(near, kbps(9_400).setUplinkKbps(10_000));
        restart();
        long changedMs = agent.open(0).getCapacity().getChangedWallMs();
        SiteRecord.Builder record = ForwarderRig.record(0, 1, 10_000).toBuilder();
        record.getBudgetBuilder().setTvShare(0.5);
        agent.install(ForwarderRig.install(1, record.build()));
        assertThat(agent.open(0).getCapacity().getChangedWallMs()).isGreaterThan(changedMs);
    }

    @Test
    void aSavedReadingGivesWayToANewerTable() {
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        restart();
        agent.install(ForwarderRig.install(1, ForwarderRig.record(0, 2, 10_000)));
        assertThat(agent.open(0).getCapacity().hasKbps()).isFalse();
    }

    @Test
    void aStoppedMonitorsReadingFollowsTheSitesShare() {
        say(near, kbps(9_400).setUplinkKbps(10_000));
        near.link.close();
        SiteRecord.Builder record = ForwarderRig.record(0, 1, 10_000).toBuilder();
        record.getBudgetBuilder().setTvShare(0.5);
        agent.install(ForwarderRig.install(1, record.build()));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(5_000);
    }

    @Test
    void anAgentHandsAStoppedMonitorsReadingBackToAnEmptyDisk() {
        say(near, kbps(2_000));
        near.link.close();
        SavedReadings known = agent.open(0).getCapacity().getAll();
        loseDisk();
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));
        handBack(known, 9);
        // The reading had not been committed.
        SiteSnapshot.Builder lost = SiteSnapshot.newBuilder().setVersion(9);
        lost.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(9_000);
        agent.install(ForwarderRig.install(1).setSnapshot(lost).setRestores(true));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);
    }

    @Test
    void aStoppedMonitorsReadingOutlastsTheDiskAndAllAgents() {
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        near.link.close();
        loseDisk();
        SiteSnapshot.Builder ledger = SiteSnapshot.newBuilder().setVersion(9);
        ledger.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(2_000).setLinkMonitor("near");
        agent.install(ForwarderRig.install(1).setSnapshot(ledger).setRestores(true));
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));

        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);
    }

    @Test
    void soDoesTheReadingOfASecondStoppedMonitor() {
        var far = rig.connect(Role.MONITOR, "far", "0");
        say(far, kbps(4_000));
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        far.link.close();
        near.link.close();
        loseDisk();
        SiteSnapshot.Builder ledger = SiteSnapshot.newBuilder().setVersion(9);
        ledger.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(2_000).setLinkMonitor("near");
        ledger.getBudgetBuilder().addHigherReadingsBuilder().setMonitor("far").setKbps(4_000);
        agent.install(ForwarderRig.install(1).setSnapshot(ledger).setRestores(true));
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(9_000));

        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(4_000);
    }

    @Test
    void anOldDiskGetsASecondStoppedMonitorsReadingBack() {
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        restart();
        SiteSnapshot.Builder ledger = SiteSnapshot.newBuilder().setVersion(9);
        ledger.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(1_500).setLinkMonitor("near");
        ledger.getBudgetBuilder().addHigherReadingsBuilder().setMonitor("far").setKbps(4_000);
        agent.install(ForwarderRig.install(1).setSnapshot(ledger).setRestores(true));
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(9_000));

        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(4_000);
    }

    @Test
    void theLedgerRevivesNoHigherReadingThatTheDiskKnowsToBeWithdrawn() {
        var far = rig.connect(Role.MONITOR, "far", "0");
        say(far, kbps(4_000));
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        far.link.close();
        withdraw();
        restart();
        SiteSnapshot.Builder ledger = SiteSnapshot.newBuilder().setVersion(9);
        ledger.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(1_500).setLinkMonitor("near");
        ledger.getBudgetBuilder().addHigherReadingsBuilder().setMonitor("far").setKbps(4_000);
        agent.install(ForwarderRig.install(1).setSnapshot(ledger));
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(9_000));

        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(9_000);
    }

    @Test
    void theLedgersReadingYieldsToItsOwnMonitorAndToAWithdrawal() {
        SiteSnapshot.Builder ledger = SiteSnapshot.newBuilder().setVersion(9);
        ledger.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(2_000).setLinkMonitor("near");
        loseDisk();
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));
        agent.install(ForwarderRig.install(1).setSnapshot(ledger));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(5_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(5_000);

        loseDisk();
        withdraw();
        agent.install(ForwarderRig.install(1).setSnapshot(ledger));
        assertThat(agent.open(0).getCapacity().hasKbps()).isFalse();
    }

    @Test
    void aStaleHandBackGivesWayToALaterTable() {
        say(near, kbps(2_000));
        near.link.close();
        SavedReadings stale = agent.open(0).getCapacity().getAll();
        loseDisk();
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));
        handBack(stale, 5);
        restore(5, 2_000);
        restore(9, 9_000);
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(9_000);
    }

    @Test
    void anOldDiskTakesTheHigherReadingOfAStoppedMonitorFromAnAgent() {
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(2_000));
        say(near, kbps(5_000));
        commitReading(1, 2_000);
        rig.world.runFor(ofSeconds(2));
        var oldDisk = rig.forwarder.disk().copy();
        say(near, kbps(4_000));
        SavedReadings known = agent.open(0).getCapacity().getAll();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        start();
        handBack(known, 9);
        restore(9, 2_000);
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(4_000);
    }

    @Test
    void aGoodDiskKeepsAHigherReadingThatAnAgentHasMissed() {
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(2_000));
        say(near, kbps(5_000));
        commitReading(1, 2_000);
        SavedReadings stale = agent.open(0).getCapacity().getAll();
        say(near, kbps(4_000));
        restart();
        handBack(stale, 1);
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(9_000));
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(4_000);
    }

    @Test
    void whatAnAgentHandsBackUndoesNothingLater() {
        say(near, kbps(2_000));
        near.link.close();
        SavedReadings stale = agent.open(0).getCapacity().getAll();
        withdraw();
        SavedReadings newest = agent.open(0).getCapacity().getAll();
        assertThat(handBack(stale).hasKbps()).isFalse();
        restart();
        assertThat(handBack(stale).hasKbps()).isFalse();

        loseDisk();
        handBack(stale);
        assertThat(handBack(newest).hasKbps()).isFalse();
        assertThat(handBack(stale).hasKbps()).isFalse();

        loseDisk();
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(9_000));
        assertThat(handBack(stale).getKbps()).isEqualTo(9_000);
    }

    @Test
    void aWithdrawalOutlastsTheLateRecordOfAReadingThatItEnded() {
        say(near, kbps(2_000));
        commitReading(1, 2_000);
        say(near, kbps(300));
        near.link.close();
        withdraw();
        restart();
        commitReading(2, 300);
        LinkCapacity capacity = agent.open(0).getCapacity();
        assertThat(capacity.hasKbps()).isFalse();
        assertThat(capacity.getReplaces().getKbps()).isEqualTo(300);
    }

    @Test
    void theStampRisesWithEveryMonitorsFigureAndNeverLagsTheTables() {
        say(rig.connect(Role.MONITOR, "far", "0"), kbps(2_000));
        say(near, kbps(5_000));
        long stamp = agent.open(0).getCapacity().getChangedWallMs();
        say(near, kbps(5_000));
        assertThat(agent.open(0).getCapacity().getChangedWallMs()).isEqualTo(stamp);
        say(near, kbps(4_000));
        assertThat(agent.open(0).getCapacity().getChangedWallMs()).isGreaterThan(stamp);

        loseDisk();
        SiteSnapshot.Builder table = SiteSnapshot.newBuilder().setVersion(9);
        table.getBudgetBuilder().setBaseKbps(10_000).setLinkStamp(stamp + 3_600_000);
        agent.install(ForwarderRig.install(1).setSnapshot(table).setRestores(true));
        say(rig.connect(Role.MONITOR, "near", "0"), kbps(3_000));
        assertThat(agent.open(0).getCapacity().getChangedWallMs()).isGreaterThan(stamp + 3_600_000);
    }

    @Test
    void aTableWithALaterStampReplacesASavedReadingWhateverTheirDates() {
        say(near, kbps(2_000));
        SavedReadings saved = agent.open(0).getCapacity().getAll();
        restart();
        SiteSnapshot.Builder table = SiteSnapshot.newBuilder().setVersion(9);
        table.getBudgetBuilder()
                .setBaseKbps(10_000)
                .setLinkKbps(1_000)
                .setLinkMonitor("far")
                .setLinkStamp(saved.getChangedWallMs() + 1)
                .addHigherReadingsBuilder()
                .setMonitor(saved.getMonitor(0))
                .setKbps(7_000)
                .setWallMs(saved.getChangedWallMs() - 600_000);
        agent.install(ForwarderRig.install(1).setSnapshot(table));
        assertThat(agent.open(0).getCapacity().getAll().getReadingList())
                .extracting(LinkCapacity::getKbps)
                .containsExactlyInAnyOrder(1_000L, 7_000L);
    }

    private void withdraw() {
        say(rig.connect(Role.MONITOR, "another", "0"), LinkCapacity.newBuilder().setWithdraws(true));
    }

    private LinkCapacity handBack(SavedReadings known) {
        return handBack(known, 0);
    }

    private void restore(long version, long linkKbps) {
        SiteSnapshot.Builder table = SiteSnapshot.newBuilder().setVersion(version);
        table.getBudgetBuilder().setBaseKbps(10_000).setLinkKbps(linkKbps);
        agent.install(ForwarderRig.install(1).setSnapshot(table).setRestores(true));
    }

    private LinkCapacity handBack(SavedReadings known, long tableVersion) {
        Open.Builder open = Open.newBuilder().setReadings(known).setHaveVersion(tableVersion);
        agent.call(0, ForwarderCall.newBuilder().setOpen(open));
        return agent.last(ForwarderEvent::hasTable, ForwarderEvent::getTable).getCapacity();
    }

    private void loseDisk() {
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        start();
    }

    private void commitReading(long version, long kbps) {
        SiteRecord.Builder record = ForwarderRig.record(0, version, 10_000).toBuilder();
        record.getBudgetBuilder().setLinkKbps(kbps);
        agent.install(ForwarderRig.install(1, record.build()));
    }

    private void restart() {
        rig.world.runFor(ofSeconds(2));
        rig.forwarder.kill();
        start();
    }

    private void start() {
        rig.forwarder.restart();
        rig.world.runFor(ofSeconds(1));
        agent = rig.connect(Role.AGENT, "0");
    }

    private List<Long> told() {
        return agent.events.stream()
                .filter(ForwarderEvent::hasCapacity)
                .map(event -> event.getCapacity().getKbps())
                .toList();
    }

    private static void say(ForwarderRig.Peer monitor, LinkCapacity.Builder reading) {
        monitor.call(0, ForwarderCall.newBuilder().setSetCapacity(reading));
    }

    private static LinkCapacity.Builder kbps(long kbps) {
        return LinkCapacity.newBuilder().setKbps(kbps);
    }
}
