package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.MulticastPlaneRig.place;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.FakeSwitch.Moment;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.SwitchDriver.Order;
import tv.tiercast.forwarder.plane.SwitchDriver.Result;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;

/** What the uplink of a driven switch carries. Its only viewer watches at 4,500 kbit/s, until a cut to 3,000. */
class DrivenUplinkTest {
    private static final Flow HIGH = new Flow((int) (FakeSwitch.address(7, 4_500) >>> 16), 0);

    private Duration leaveTime;
    private boolean namesItsUplink = true;
    private final ForwarderRig rig = new ForwarderRig(
            1, (site, loop, clockUs) -> new DrivenPlane(this::drive, leaveTime, () -> Map.of(1L, "p1"), loop, clockUs));
    private final FakeSwitch device = new FakeSwitch(rig.world);
    private FakeSwitch uplink = device;
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private String error;
    private long version;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostLeaveIsRepeatedWithinASecondWhoeverSpeaks(boolean forwarderSpeaks) {
        namesItsUplink = forwarderSpeaks;
        restart();
        watch();
        device.losesReports = true;
        cut();
        run(200);
        device.losesReports = false;
        run(800);
        assertThat(device.loadKbps()).isLessThanOrEqualTo(3_000);

        run(3_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void aGroupThatOutstaysEveryLeaveIsNamedAndLeftAgain() {
        agent.open(0);
        watch();
        device.losesReports = true;
        cut();
        run(10_000);
        assertThat(alarms()).singleElement().asString().contains("groups arrive though they were left");

        device.losesReports = false;
        run(3_000);
        assertThat(device.loadKbps()).isEqualTo(2_500);
        run(2_000);
        assertThat(alarms()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2000, , 3050", "2000, 2000, 2050", "2, , 650", "2, 0, 50"})
    void aCutIsConfirmedOnceTheOldTierHasStoppedAndTheNewHasCome(long leaveMs, Long statedMs, long withinMs) {
        device.leaveMs = leaveMs;
        leaveTime = statedMs == null ? null : ofMillis(statedMs);
        restart();
        watch();
        cut();
        rig.world.runUntil(
                "the cut is confirmed",
                ofMillis(withinMs),
                () -> agent.events.stream()
                        .anyMatch(event -> event.getInstalled().getVersion() == 2));

        assertThat(device.gets("p1")).containsExactly(2_500);
        assertThat(device.peakKbps).isEqualTo(4_500);
    }

    @Test
    void nothingIsLeftForACutThatTheDriverHasNotMade() {
        watch();
        error = "down";
        cut();
        run(1_500);

        assertThat(device.gets("p1")).containsExactly(4_500);
    }

    @Test
    void aRestartCostsNoPacketAndTheJoinsAreKeptAliveUntilTheDriverWorks() {
        watch();
        List<Moment> moments = device.record("p1");
        error = "down";
        restart();
        device.setUpstream(HIGH, 10_000);
        run(15_000);
        error = null;
        rig.witness();
        run(5_000);

        assertThat(moments).noneMatch(moment -> moment.kbps().isEmpty());
    }

    @Test
    void aCutThatWaitedForARestartOverlapsNothing() {
        device.leaveMs = 2_000;
        watch();
        restart();
        cut();
        run(5_000);

        assertThat(device.gets("p1")).containsExactly(2_500);
        assertThat(device.peakKbps).isEqualTo(4_500);
    }

    @Test
    void theGroupsFollowTheDriverToAnotherUplink() {
        watch();
        uplink = new FakeSwitch(rig.world);
        run(2_000);

        assertThat(List.of(device.loadKbps(), uplink.loadKbps())).containsExactly(0L, 4_500L);
    }

    @Test
    void aLeaveTimeThatNobodyCanKeepIsNamed() {
        namesItsUplink = false;
        leaveTime = ofSeconds(2);
        restart();
        agent.open(0);
        watch();

        assertThat(alarms()).singleElement().asString().contains("--leave-ms");
    }

    private void drive(Order order, Consumer<Result> then) {
        rig.world.after(ofMillis(5), () -> {
            if (error == null) {
                device.change(List.of(), new ArrayList<>(order.whole() ? device.table : order.remove()));
                device.change(new ArrayList<>(order.add()), List.of());
            }
            if (error == null && !namesItsUplink) {
                device.leave(order.leave(), order.join());
                device.join(device.table.stream().map(entry -> entry.flow()).toList());
            }
            then.accept(new Result(error, null, namesItsUplink ? uplink : null));
        });
    }

    private void restart() {
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
    }

    private void watch() {
        commit(5_000, 4_500);
        run(4_000);
        assertThat(device.gets("p1")).containsExactly(4_500);
    }

    private void cut() {
        commit(3_000, 2_500);
    }

    private void commit(long budgetKbps, int kbps) {
        agent.call(
                0,
                ForwarderCall.newBuilder()
                        .setInstall(ForwarderRig.install(
                                1, ForwarderRig.record(0, ++version, budgetKbps, place(1, 7, kbps, Reason.BUDGET)))));
    }

    private void run(long ms) {
        for (long leftMs = ms; leftMs > 0; leftMs -= 250) {
            agent.link.send(ToForwarder.getDefaultInstance().toByteArray());
            rig.world.runFor(ofMillis(Math.min(250, leftMs)));
        }
    }

    private List<String> alarms() {
        return agent
                .last(event -> event.getCounters().hasVitals(), ForwarderEvent::getCounters)
                .getVitals()
                .getConcernsList()
                .stream()
                .filter(concern -> concern.getName().equals("multicast"))
                .map(Concern::getDetail)
                .toList();
    }
}
