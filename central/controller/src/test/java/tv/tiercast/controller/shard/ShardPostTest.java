package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.link.AgentOutbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;

class ShardPostTest {
    private static final PeerMessage APPEND = PeerMessage.newBuilder()
            .setPassedOn(LoneShard.fromSite(1).setAppend(SiteAppend.getDefaultInstance()))
            .build();

    private final LoneShard lone = new LoneShard();
    private final ShardPost post = new ShardPost(lone.replica, lone.node, new AgentOutbox(null), () -> {});

    @BeforeEach
    void follow() {
        lone.replica.leader = 1;
    }

    @Test
    void aFollowerPassesOnAppendsWhileItsLinkHasRoom() {
        lone.replica.bytesWaitingForLeader = ShardPost.MOST_BYTES_AHEAD_OF_LOG;

        post.tellLeader(APPEND.toBuilder());

        assertThat(lone.sentToPeers).containsExactly(APPEND);
    }

    @Test
    void aFullLinkIsLeftToTheLogAndToClaimsAndCuts() {
        PeerMessage claim = PeerMessage.newBuilder()
                .setPassedOn(LoneShard.fromSite(1).setClaim(SiteClaim.getDefaultInstance()))
                .build();
        PeerMessage cut = PeerMessage.newBuilder()
                .setDeclare(Declare.getDefaultInstance())
                .build();
        lone.replica.bytesWaitingForLeader = ShardPost.MOST_BYTES_AHEAD_OF_LOG + 1;

        post.tellLeader(APPEND.toBuilder());
        post.tellLeader(claim.toBuilder());
        post.tellLeader(cut.toBuilder());

        assertThat(lone.sentToPeers).containsExactly(claim, cut);
        assertThat(lone.counters.get(Counter.MESSAGES_SHED)).isOne();
    }
}
