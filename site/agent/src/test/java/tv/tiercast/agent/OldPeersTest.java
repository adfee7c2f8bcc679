package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.simulator.Machine;

/** A peer's frames are made to look like those of a release that is too old. */
class OldPeersTest {
    private interface Ageing {
        byte[] apply(byte[] frame) throws InvalidProtocolBufferException;
    }

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aForwarderThatReadsNoRulesInARecordIsRefused() {
        restartBeside(rig.forwarder, bytes -> {
            FromForwarder.Builder old = FromForwarder.parseFrom(bytes).toBuilder();
            old.getEventsBuilderList().stream()
                    .filter(ForwarderEvent.Builder::hasTable)
                    .forEach(event -> event.getTableBuilder().clearReadsCohortRecords());
            return old.build().toByteArray();
        });
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.FORWARDER_DOWN);
    }

    @Test
    void aControllerThatTellsNoTimeIsRefused() {
        restartBeside(rig.cluster, bytes -> {
            ControllerFrame.Builder frame = ControllerFrame.parseFrom(bytes).toBuilder();
            if (frame.hasPresence()) {
                frame.getPresenceBuilder().clearWallMs();
            }
            return frame.build().toByteArray();
        });
        rig.controllers.declare(800);
        rig.run(1_000);
        assertThat(rig.ratesHeld.get(1L)).doesNotContain(800);
    }

    private void restartBeside(Machine old, Ageing ageing) {
        rig.world.network().tapFrames((from, to, bytes) -> {
            try {
                return from.equals(old) && to.equals(rig.agent) ? ageing.apply(bytes) : bytes;
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        });
        rig.agent.restart();
        rig.run(8_000);
    }
}
