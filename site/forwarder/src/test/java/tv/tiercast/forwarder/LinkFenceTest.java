package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.runtime.Identity.Role;

/** An agent has dialled again, and the last bytes of its old link arrive afterwards. */
class LinkFenceTest {
    private static final long LANE = 7;

    private final ForwarderRig rig = new ForwarderRig(1);
    private final ForwarderRig.Peer old = rig.connect(Role.AGENT, "0");
    private final ForwarderRig.Peer present = rig.connect(Role.AGENT, "0");

    @Test
    void aLateAttendanceTakesNobodyOffTheRoster() {
        attend(present, true);
        attend(old, false);
        old.link.close();
        rig.world.runFor(ofMillis(20));
        assertThat(roster())
                .singleElement()
                .matches(entry -> entry.getAttendance().getInTouch());
    }

    @Test
    void latePulsesDoNotMakeALiveLaneSilent() {
        ForwarderRig.Peer pulse = rig.connect(Role.AGENT, "0");
        attend(present, true);
        beat(pulse);
        beat(old);
        old.link.close();
        rig.world.runFor(ofMillis(5));
        assertThat(roster()).singleElement().matches(entry -> !entry.getSilent());
    }

    @Test
    void aLateInstallLeavesTheNewerNote() {
        attend(old, true);
        attend(present, true);
        present.install(ForwarderRig.install(1).setNote(ByteString.copyFromUtf8("new")));
        old.call(
                0,
                ForwarderCall.newBuilder().setInstall(ForwarderRig.install(1).setNote(ByteString.copyFromUtf8("old"))));
        assertThat(present.open(0).getNote().toStringUtf8()).isEqualTo("new");
    }

    @Test
    void aFencedLinkIsClosedSoThatAPeerWhichStillUsesItDialsAgain() {
        attend(old, true);
        attend(present, true);
        rig.world.runFor(ofSeconds(4));
        assertThat(old.closed).isTrue();
        assertThat(present.closed).isFalse();
    }

    private static void attend(ForwarderRig.Peer link, boolean inTouch) {
        link.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setFollow(true)));
        link.call(
                0,
                ForwarderCall.newBuilder()
                        .setAttend(Attendance.newBuilder().setLaneId(LANE).setInTouch(inTouch)));
    }

    private void beat(ForwarderRig.Peer link) {
        link.link.send(ToForwarder.newBuilder().setPulse(LANE).build().toByteArray());
        rig.world.runFor(ofMillis(5));
    }

    private List<AgentRoster.Entry> roster() {
        return present.last(ForwarderEvent::hasRoster, ForwarderEvent::getRoster)
                .getEntriesList();
    }
}
