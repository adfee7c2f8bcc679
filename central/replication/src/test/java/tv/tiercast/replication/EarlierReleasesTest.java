package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.PeerMessage;

/** Controller 2's frames are made to look like those of 0.2.0, which names no release, or of 0.1.0, which has only empty pulses too. */
class EarlierReleasesTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheFirstReleaseIsRefused(boolean first) {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);
        cluster.world
                .network()
                .tapFrames((from, to, frame) -> from.equals(cluster.machine(2)) ? aged(frame, first) : frame);
        cluster.machine(2).restart();
        cluster.run(3_000);
        cluster.awaitProgress();

        assertThat(cluster.node(0).cluster.status().reachable().contains(2)).isEqualTo(!first);
        assertThat(cluster.node(2).cluster.status().serves(2, 0)).isEqualTo(!first);
    }

    private static byte[] aged(byte[] frame, boolean first) {
        try {
            Hello hello = Hello.parseFrom(frame);
            if (hello.getIncarnation() != 0) {
                return hello.toBuilder().clearRelease().build().toByteArray();
            }
            PeerMessage message = PeerMessage.parseFrom(frame);
            return first && (message.hasProbe() || message.hasUnheardTicks()) ? new byte[0] : frame;
        } catch (InvalidProtocolBufferException e) {
            return frame;
        }
    }
}
