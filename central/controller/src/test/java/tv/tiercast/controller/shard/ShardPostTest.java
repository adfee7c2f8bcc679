package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.link.AgentOutbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.runtime.SealedChannel;

class ShardPostTest {
    private static final PeerMessage LARGE = append(SealedChannel.MAX_FRAME_BYTES);

    private final LoneShard lone = new LoneShard();
    private final ShardPost post = new ShardPost(lone.replica, lone.node, new AgentOutbox(null), () -> {});

    @BeforeEach
    void follow() {
        lone.replica.leader = 1;
    }

    @Test
    void aFollowerPassesOnLargeAppendsWhileItsLinkHasRoom() {
        lone.replica.bytesWaitingForLeader = ShardPost.MOST_BYTES_AHEAD_OF_LOG;

        post.tellLeader(LARGE.toBuilder());

        assertThat(lone.sentToPeers).containsExactly(LARGE);
    }

    @Test
    void aFullLinkIsLeftToTheLogAndToClaimsCutsAndSmallAppends() {
        PeerMessage claim = PeerMessage.newBuilder()
                .setPassedOn(LoneShard.fromSite(1).setClaim(SiteClaim.getDefaultInstance()))
                .build();
        PeerMessage cut = PeerMessage.newBuilder()
                .setDeclare(Declare.getDefaultInstance())
                .build();
        lone.replica.bytesWaitingForLeader = ShardPost.MOST_BYTES_AHEAD_OF_LOG + 1;

        post.tellLeader(LARGE.toBuilder());
        post.tellLeader(claim.toBuilder());
        post.tellLeader(cut.toBuilder());
        post.tellLeader(append(200).toBuilder());

        assertThat(lone.sentToPeers).containsExactly(claim, cut, append(200));
        assertThat(lone.counters.get(Counter.MESSAGES_THROTTLED)).isOne();
    }

    private static PeerMessage append(int stepBytes) {
        SiteAppend.Builder append = SiteAppend.newBuilder().addSteps(ByteString.copyFrom(new byte[stepBytes]));
        return PeerMessage.newBuilder()
                .setPassedOn(LoneShard.fromSite(1).setAppend(append))
                .build();
    }
}
