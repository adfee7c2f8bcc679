package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.Identity.Role;

/** When the forwarder's reading of its own uplink counts, and when it gives way. */
class OwnReadingTest {
    private static final long NONE = -1;

    private final ForwarderRig rig = new ForwarderRig(1);
    private ForwarderRig.Peer agent;

    @BeforeEach
    void openTheSite() {
        agent = rig.connect(Role.AGENT, "0");
        agent.open(0);
    }

    @Test
    void withoutAMonitorItCountsAndACutIsPassedOnAtOnce() {
        read(kbps(9_000));
        pass(12);
        read(kbps(300));
        assertThat(told()).containsExactly(9_000L, 300L);
    }

    @Test
    void aRestartNeitherLiftsItNorDelaysTheNextNorRaisesAnAlarm() {
        read(kbps(2_000));
        pass(13);
        restart();
        pass(2);
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(2_000);
        read(kbps(300));
        assertThat(told()).containsExactly(300L);
        pass(15);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void norDoesItDelayACutOfALinkThatHadNoLimit() {
        read(LinkCapacity.newBuilder());
        pass(13);
        restart();
        read(kbps(300));
        assertThat(told()).containsExactly(300L);
    }

    @Test
    void withAnEmptyDiskItCountsAsSoonAsTheSiteHasATable() {
        read(kbps(300));
        giveTable(Budgets.of(10_000));

        assertThat(told()).containsExactly(300L);
    }

    @Test
    void unlessThatNamesAMonitor() {
        read(kbps(300));
        giveTable(Budgets.of(10_000).toBuilder()
                .setLinkKbps(1_000)
                .setLinkMonitor("monitor")
                .build());

        assertThat(told()).containsExactly(1_000L);
    }

    @Test
    void orAnAgentRemembersThatItDidNotCount() {
        read(kbps(300));
        agent.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setHaveVersion(5)));
        giveTable(Budgets.of(10_000));

        assertThat(told()).isEmpty();
    }

    private void giveTable(Budget budget) {
        agent.install(ForwarderRig.install(1)
                .setSnapshot(SiteSnapshot.newBuilder().setVersion(5).setBudget(budget)));
    }

    @Test
    void aMonitorThatHasTakenOverHasTimeToDialAfterARestart() {
        read(LinkCapacity.newBuilder());
        pass(13);
        monitor(LinkCapacity.newBuilder()).link.close();
        pass(2);
        restart();
        read(kbps(300));
        assertThat(told()).doesNotContain(300L);
    }

    @Test
    void aMonitorThatAllowsMoreIsNeverUndercutEvenWhileItIsDown() {
        ForwarderRig.Peer monitor = monitor(kbps(1_000));
        read(kbps(940));
        pass(12);
        assertThat(told()).containsOnly(1_000L);

        monitor.link.close();
        restart();
        read(kbps(940));
        pass(15);
        assertThat(agent.open(0).getCapacity().getKbps()).isEqualTo(1_000);
        assertThat(alarms()).singleElement().asString().contains("no link monitor is heard");
    }

    @Test
    void aMonitorThatKnowsOfNoLimitHasTimeToDial() {
        read(kbps(940));
        pass(8);
        monitor(LinkCapacity.newBuilder());
        pass(12);
        assertThat(told()).containsOnly(NONE);
    }

    @Test
    void itGivesWayToANewMonitorAndReturnsOnceThatIsWithdrawn() {
        read(kbps(940));
        pass(12);
        monitor(kbps(1_000)).link.close();
        assertThat(told()).containsExactly(940L, 1_000L);

        monitor(LinkCapacity.newBuilder().setWithdraws(true)).link.close();
        pass(12);
        assertThat(told()).as("a monitor's going is told too").containsExactly(940L, 1_000L, 1_000L, NONE, NONE, 940L);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aWithdrawalDoesNotLiftIt() {
        read(kbps(940));
        pass(12);
        monitor(LinkCapacity.newBuilder().setWithdraws(true)).link.close();
        pass(12);
        assertThat(told()).containsOnly(940L);
    }

    @Test
    void itEndsOnceTheForwarderNoLongerReadsTheUplink() {
        read(kbps(0));
        pass(13);
        restart();
        pass(15);
        assertThat(told()).containsExactly(NONE);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aDoubtIsAnAlarmOnlyWithoutAMonitor() {
        read(kbps(940).setDoubt("unclear shapers"));
        pass(13);
        assertThat(alarms()).singleElement().asString().contains("--read-uplink", "unclear shapers");
        monitor(kbps(500));
        pass(2);
        assertThat(alarms()).isEmpty();
    }

    private void read(LinkCapacity.Builder reading) {
        rig.node.onOwnReading(0, reading.build());
        rig.world.runFor(ofMillis(20));
    }

    private ForwarderRig.Peer monitor(LinkCapacity.Builder reading) {
        ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "monitor", "0");
        monitor.call(0, ForwarderCall.newBuilder().setSetCapacity(reading.setRun(reading.getWithdraws() ? 5 : 3)));
        return monitor;
    }

    private void pass(int seconds) {
        rig.world.runFor(ofSeconds(seconds));
    }

    private void restart() {
        rig.restart();
        pass(1);
        openTheSite();
    }

    private List<Long> told() {
        return agent.events.stream()
                .filter(ForwarderEvent::hasCapacity)
                .map(event -> SiteReadings.kbpsOf(event.getCapacity()).orElse(NONE))
                .toList();
    }

    private List<String> alarms() {
        return agent
                .last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                .getVitals()
                .getConcernsList()
                .stream()
                .filter(concern -> concern.getName().equals("monitor_silent"))
                .map(concern -> concern.getDetail())
                .toList();
    }

    private static LinkCapacity.Builder kbps(long kbps) {
        return LinkCapacity.newBuilder().setKbps(kbps);
    }
}
