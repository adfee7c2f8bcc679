package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;

/** Controller 2 is made to greet as another release does when it dials. */
class EarlierReleasesTest {
    private static final Set<String> OF_FIRST_PROTOCOL = Set.of("", "0.3.0", "0.4.0", "0.5.0");

    private final Set<String> refusals = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"'', true", "0.3.0, true", "0.4.0, true", "0.5.0, true", "0.10.0, false", "1.0.0, false"})
    void aControllerThatIsTooOldIsRefusedAndToldWhy(String release, boolean refused) {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);
        cluster.world
                .network()
                .tapFrames((from, to, frame) -> from.equals(cluster.machine(2)) ? naming(release, frame) : read(frame));
        cluster.machine(2).restart();
        cluster.run(3_000);
        cluster.awaitProgress();

        assertThat(cluster.node(0).cluster.status().reachable().contains(2)).isEqualTo(!refused);
        assertThat(cluster.node(2).cluster.status().serves(2, 0)).isEqualTo(!refused);
        assertThat(refusals.stream().anyMatch(why -> why.contains("upgrade all controllers together")))
                .isEqualTo(refused);
    }

    private static byte[] naming(String release, byte[] frame) {
        try {
            Hello hello = Hello.parseFrom(frame);
            int protocol = OF_FIRST_PROTOCOL.contains(release) ? 1 : hello.getProtocol();
            return hello.getIncarnation() == 0
                    ? frame
                    : hello.toBuilder()
                            .setRelease(release)
                            .setProtocol(protocol)
                            .build()
                            .toByteArray();
        } catch (InvalidProtocolBufferException notAHello) {
            return frame;
        }
    }

    private byte[] read(byte[] frame) {
        try {
            refusals.add(Notice.parseFrom(frame).getRefusal());
            return frame;
        } catch (InvalidProtocolBufferException notANotice) {
            return frame;
        }
    }
}
