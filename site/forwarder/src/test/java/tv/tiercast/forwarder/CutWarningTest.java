package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.runtime.Identity.Role;

class CutWarningTest {
    private static final long LANE = 7;

    private final ForwarderRig rig = new ForwarderRig(1);
    private final ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private final ForwarderRig.Peer pulse = rig.connect(Role.AGENT, "0");
    private final ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "monitor", "0");

    @ParameterizedTest
    @CsvSource({"1, 3999, 1", "1, 4000, 0", "0, 3999, 0"})
    void onlyAnOwnersPulseIsWarnedAndOnlyOfAReadingBelowTheLoad(long epoch, long readingKbps, int warnings) {
        agent.install(ForwarderRig.install(
                1, ForwarderRig.record(0, 1, 10_000, ForwarderRig.place(1, 1, 4_000, Reason.REQUESTED))));
        agent.call(
                0,
                ForwarderCall.newBuilder()
                        .setAttend(Attendance.newBuilder().setLaneId(LANE).setEpoch(epoch)));
        pulse.link.send(ToForwarder.newBuilder().setPulse(LANE).build().toByteArray());
        rig.world.runFor(ofMillis(5));

        monitor.call(
                0,
                ForwarderCall.newBuilder()
                        .setSetCapacity(LinkCapacity.newBuilder().setKbps(readingKbps)));

        assertThat(pulse.events).hasSize(warnings);
    }
}
