package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tv.tiercast.forwarder.FakeSwitch.Moment;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.runtime.Identity.Role;

/** A forwarder that steers a simulated switch, and an agent that installs what a test says. */
abstract class MulticastPlaneRig {
    /** The default leave time. */
    static final Duration MEASURED = null;

    Map<Long, String> ports = Map.of(1L, "p1", 2L, "p2", 3L, "p1", 4L, "p4");
    Duration leaveTime = Duration.ZERO;
    final ForwarderRig rig = new ForwarderRig(
            1,
            (site, loop, clockUs) ->
                    behindSlowLink(new MulticastPlane(device(), leaveTime, () -> ports, loop, clockUs)));
    final FakeSwitch device = new FakeSwitch(rig.world);
    ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private long version;
    long writeMs;

    /** Plays as at a site that has seen, on another channel, that the head-end's tiers come together. */
    List<Moment> settle(long phaseMs, Change... changes) {
        play(0, place(2, 6, 100, REQUESTED), place(4, 6, 200, REQUESTED));
        commit(10_000, gone(2), gone(4));
        rig.world.runFor(ofMillis(device.leaveMs + 100));
        return play(phaseMs, changes);
    }

    static long firstWith(int kbps, List<Moment> moments) {
        return moments.stream()
                .filter(moment -> moment.kbps().contains(kbps))
                .findFirst()
                .orElseThrow()
                .atMs();
    }

    /** Plays until the key frames are known, and the last was {@code phaseMs} ago. Then records viewer 1's port. */
    List<Moment> play(long phaseMs, Change... changes) {
        commit(10_000, changes);
        rig.world.runFor(ofMillis(4 * device.keyFrameMs + phaseMs - rig.world.nowMs() % device.keyFrameMs));
        return device.record("p1");
    }

    void commit(long budgetKbps, Change... changes) {
        assertThat(agent.install(ForwarderRig.install(1, ForwarderRig.record(0, ++version, budgetKbps, changes)))
                        .getInstalled()
                        .getVersion())
                .isEqualTo(version);
    }

    /** For 20 s, the new forwarder's only agent says that it reaches no controller, and has no more to hand back. */
    void restartCutOff() {
        rig.restart();
        Attendance.Builder cutOff = Attendance.newBuilder().setLaneId(1).setHandedBack(true);
        ForwarderRig.Peer alone = rig.connect(Role.AGENT, "0");
        for (int pulse = 0; pulse < 1_000; pulse++) {
            alone.link.send(ToForwarder.newBuilder().setPulse(1).build().toByteArray());
            alone.call(0, ForwarderCall.newBuilder().setAttend(cutOff));
        }
    }

    /** The simulator's links write at once, so this holds back the word that one has written. */
    private DataPlane behindSlowLink(DataPlane plane) {
        return Reflection.newProxy(DataPlane.class, (proxy, method, arguments) -> {
            Object result = method.invoke(plane, arguments);
            return writeMs > 0 && result instanceof Runnable written
                    ? (Runnable) () -> rig.world.after(ofMillis(writeMs), written)
                    : result;
        });
    }

    FakeSwitch device() {
        return device;
    }

    static Change place(long viewer, int channel, int kbps, Reason reason) {
        return ForwarderRig.place(viewer, channel, kbps, reason).toBuilder()
                .setAddress(FakeSwitch.address(channel, kbps))
                .build();
    }

    static Change gone(long viewer) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setGone(true)
                .setReason(Reason.LEFT)
                .build();
    }
}
