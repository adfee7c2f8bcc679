package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.directory.Directories;
import tv.tiercast.replication.directory.Edit;
import tv.tiercast.replication.wire.DirectoryState;

class UnreadableAddressTest {
    /** As 0.4.0 stored them. */
    @ParameterizedTest
    @ValueSource(strings = {"[]:7130", " :7132", "a b:7130"})
    void aDirectoryThatHasOneOpensAndItsMemberCanBeRemoved(String stored) {
        DirectoryState.Builder state = DirectoryState.newBuilder()
                .addMembers(Directories.encode(ReplicationCluster.member(0)))
                .addMembers(Directories.encode(ReplicationCluster.member(3)).toBuilder()
                        .setPeerAddress(stored));

        Edit.remove(3).apply(Directories.view(state.build()), state);

        assertThat(Directories.view(state.build()).members()).containsExactly(ReplicationCluster.member(0));
    }
}
