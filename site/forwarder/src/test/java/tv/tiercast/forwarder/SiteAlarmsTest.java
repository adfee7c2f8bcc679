package tv.tiercast.forwarder;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.relay.RelayBeat;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.storage.DiskWatch;

class SiteAlarmsTest {
    private final ForwarderRig rig = new ForwarderRig(
            1,
            (site, loop, clockUs) -> site == 0
                    ? new MulticastPlane(device(), null, () -> Map.of(1L, "p1"), loop, clockUs)
                    : new ByteCounters());
    private final FakeSwitch device = new FakeSwitch(rig.world);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0-1");

    @Test
    void anIdleForwarderShowsThatItsDiskHasHungBeforeItGivesTheDiskUp() {
        agent.open(0);
        run(10);
        assertThat(vitals(0).getDiskSilentMs()).isLessThan(DiskWatch.DOUBTED_AFTER_MS);
        rig.forwarder.disk().setSyncTime(ofSeconds(60));
        run(4);
        assertThat(vitals(0).getDiskSilentMs()).isGreaterThanOrEqualTo(DiskWatch.DOUBTED_AFTER_MS);
    }

    @Test
    void aSiteThatNeverHadAMonitorRaisesNothing() {
        agent.open(0);
        run(30);
        assertThat(vitals(0).getConcernsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "killed without a known limit", "paused", "blind"})
    void aMonitorThatFailsRaisesAnAlarmUntilOneReadsTheLinkAgain(String how) {
        agent.open(0);
        ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "0");
        LinkCapacity.Builder reading = how.endsWith("limit") ? LinkCapacity.newBuilder() : kbps(5_000);
        report(monitor, reading, 20);
        assertThat(alarm("monitor_silent")).isEmpty();

        if (how.startsWith("killed")) {
            monitor.link.close();
        }
        if (how.equals("blind")) {
            report(monitor, reading.setDoubt("switch7 is silent"), 15);
        } else {
            run(15);
        }
        assertThat(alarm("monitor_silent")).contains(how.equals("blind") ? "switch7 is silent" : "no link monitor");

        report(how.startsWith("killed") ? rig.connect(Role.MONITOR, "0") : monitor, kbps(5_000), 2);
        assertThat(alarm("monitor_silent")).isEmpty();
    }

    @Test
    void soDoesOneThatIsBlindBesideAHealthyOne() {
        agent.open(0);
        ForwarderRig.Peer healthy = rig.connect(Role.MONITOR, "healthy", "0");
        ForwarderRig.Peer blind = rig.connect(Role.MONITOR, "blind", "0");
        for (int round = 0; round < 30; round++) {
            healthy.call(0, ForwarderCall.newBuilder().setSetCapacity(kbps(9_000)));
            blind.call(0, ForwarderCall.newBuilder().setSetCapacity(kbps(5_000).setDoubt("switch7 is silent")));
            rig.world.runFor(Duration.ofMillis(500));
        }

        assertThat(alarm("monitor_silent")).contains("switch7 is silent");
    }

    @Test
    void aSavedReadingAwaitsItsMonitorAfterARestartUntilItIsWithdrawn() {
        SiteRecord.Builder record = ForwarderRig.record(0, 1, 10_000).toBuilder();
        record.getBudgetBuilder().setLinkKbps(5_000);
        agent.install(ForwarderRig.install(1, record.build()));
        rig.forwarder.kill();
        rig.forwarder.restart();
        rig.world.runFor(ofSeconds(1));
        agent = rig.connect(Role.AGENT, "0");
        agent.open(0);
        run(12);
        assertThat(alarm("monitor_silent")).isNotEmpty();

        ForwarderRig.Peer withdrawal = rig.connect(Role.MONITOR, "0");
        report(withdrawal, LinkCapacity.newBuilder(), 1);
        withdrawal.link.close();
        run(30);
        assertThat(alarm("monitor_silent")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "800, 10000, ''",
        "880, 10000, ''",
        "880, 850, '! channel 7 on 239.7.3.112:5000 brings 8[78]. kbit/s and declares 800; the uplink carries 8[78]. kbit/s on a budget of 850'",
        "2400, 10000, channel 7 on 239.7.9.96:5000 brings 2[34].. kbit/s and declares 800"
    })
    void aStreamOverItsRateIsNamed(int realKbps, long budgetKbps, String expected) {
        Change place = ForwarderRig.place(1, 7, 800, Reason.REQUESTED).toBuilder()
                .setAddress(FakeSwitch.address(7, realKbps))
                .build();
        agent.install(ForwarderRig.install(1, ForwarderRig.record(0, 1, budgetKbps, place)));
        agent.open(0);
        run(12);
        assertThat(alarm("over_rate")).matches(expected);

        Change mended = place.toBuilder().setKbps(realKbps).build();
        agent.install(ForwarderRig.install(1, ForwarderRig.record(0, 2, 10_000, mended)));
        run(12);
        assertThat(alarm("over_rate")).isEmpty();
    }

    @Test
    void aForwarderSaysWhetherItSteersVideo() {
        assertThat(agent.open(0).getSteersVideo()).isTrue();
        assertThat(agent.open(1).getSteersVideo()).isFalse();
        run(2);
        assertThat(vitals(0).getSteersVideo()).isTrue();
        assertThat(vitals(1).hasSteersVideo() && !vitals(1).getSteersVideo()).isTrue();
    }

    @Test
    void aForwarderNamesTheReleasesOfItsRelaysAndMonitorsWhileTheyRun() {
        agent.open(0);
        ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "0");
        ForwarderRig.Peer relay = rig.connect(Role.RELAY, "0");
        relay.send(
                0,
                ForwarderCall.newBuilder().setRelayBeat(RelayBeat.newBuilder().setVersion("7.0")));
        report(monitor, kbps(5_000).setVersion("8.0"), 2);
        assertThat(vitals(0).getAttachedList())
                .map(node -> node.getRole() + " " + node.getVersion())
                .containsExactly("relay 7.0", "monitor 8.0");
        monitor.link.close();
        relay.link.close();
        run(2);
        assertThat(vitals(0).getAttachedList()).isEmpty();
    }

    private void report(ForwarderRig.Peer monitor, LinkCapacity.Builder reading, int seconds) {
        for (int i = 0; i < seconds; i++) {
            monitor.send(0, ForwarderCall.newBuilder().setSetCapacity(reading));
            run(1);
        }
    }

    private void run(int seconds) {
        for (int i = 0; i < seconds; i++) {
            agent.link.send(ToForwarder.getDefaultInstance().toByteArray());
            rig.world.runFor(ofSeconds(1));
        }
    }

    private String alarm(String name) {
        return vitals(0).getConcernsList().stream()
                .filter(concern -> concern.getName().equals(name))
                .map(concern -> (concern.getCritical() ? "! " : "") + concern.getDetail())
                .collect(Collectors.joining());
    }

    private NodeVitals vitals(int site) {
        return agent.last(
                event -> event.hasCounters() && event.getSite() == site,
                event -> event.getCounters().getVitals());
    }

    private static LinkCapacity.Builder kbps(long kbps) {
        return LinkCapacity.newBuilder().setKbps(kbps);
    }

    private FakeSwitch device() {
        return device;
    }
}
