package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import tv.tiercast.controller.format.Formats;
import tv.tiercast.controller.link.CommitRounds;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;

/** One shard, whose entries commit only when the test lets them. */
final class LoneShard implements ShardStateMachine.Watcher {
    private static final int SITES = 6;

    final LoneReplica replica = new LoneReplica(0, (entry, unused) -> hold(entry));
    final Counters counters = new Counters();
    private final Queue<ByteString> open = new ArrayDeque<>();

    final List<ShardEntry> entries = new ArrayList<>();
    final List<PeerMessage> sentToPeers = new ArrayList<>();
    final NodeContext node;
    final ShardStateMachine shard;
    final ClusterView fleet;
    private long index;

    LoneShard() {
        NetworkConfig.Builder network = BuiltIn.network(5).toBuilder().clearSites();
        IntStream.range(0, SITES)
                .forEach(id -> network.addSitesBuilder()
                        .setId(id)
                        .setUplinkKbps(99_000)
                        .setTvShare(1));
        ByteString settings = SettingsEdits.first(network.build(), MasterKeys.generate(1, () -> 1), ByteString.EMPTY)
                .toByteString();
        Placement here = new Placement(List.of(0), Replica.NOBODY);
        fleet = new ClusterView(
                new Directory(1, List.of(), List.of(), List.of(), here, List.of(here), 1, settings), null);
        ClusterClock clock = new ClusterClock(replica::nowMs, replica::nowMs);
        node = new NodeContext(
                0,
                () -> fleet,
                unused -> false,
                (to, number, message) -> sentToPeers.add(message),
                clock,
                () -> 0,
                counters,
                Chronicler.NONE,
                Runnable::run);
        QueryHandler echo = (view, query) -> query;
        shard = new ShardStateMachine(replica, node, new CommitRounds(), echo, this);
    }

    static FromSite.Builder fromSite(int site) {
        return FromSite.newBuilder().setSite(site).setClockId(1);
    }

    void hear(FromSite.Builder message) {
        shard.onPeerMessage(1, PeerMessage.newBuilder().setPassedOn(message).build());
        replica.runFor(20);
    }

    void commitAll() {
        while (!open.isEmpty()) {
            apply(open.remove());
            replica.runFor(30);
        }
    }

    void apply(ByteString entry) {
        shard.apply(++index, entry);
    }

    private void hold(ByteString entry) {
        assertThat(entry.size()).isLessThanOrEqualTo(Replica.MAX_ENTRY_BYTES);
        entries.add(Formats.entry(entry));
        open.add(entry);
    }

    @Override
    public void onPresenceChanged(int shard) {}

    @Override
    public void onRemoved(int number) {}
}
