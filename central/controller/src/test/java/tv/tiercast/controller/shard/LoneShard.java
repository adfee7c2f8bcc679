package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.rehearsal.LoneReplica;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;

/** One shard, whose entries commit only when the test lets them. */
final class LoneShard implements ShardStateMachine.Watcher {
    private static final int SITES = 6;

    final LoneReplica replica = new LoneReplica(0, (entry, unused) -> hold(entry));
    final Counters counters = new Counters();
    private final Queue<ByteString> open = new ArrayDeque<>();
    final List<SiteRecord> proposed = new ArrayList<>();
    final List<ByteString> committed = new ArrayList<>();
    final List<ShardEntry> entries = new ArrayList<>();
    final ShardStateMachine<?, ?> shard;

    /** What each look at the time of day costs on the shard's clock. Planning a record takes at least one. */
    long clockReadNanos;

    /** The cluster has these other controllers. */
    LoneShard(Member... others) {
        this(Planning.AT_CONTROLLERS, others);
    }

    LoneShard(Planning planning, Member... others) {
        NetworkConfig.Builder network = BuiltIn.network(5).toBuilder().clearSites();
        IntStream.range(0, SITES)
                .forEach(id -> network.addSitesBuilder()
                        .setId(id)
                        .setUplinkKbps(99_000)
                        .setTvShare(1));
        ByteString settings = SettingsEdits.first(network.build(), MasterKeys.generate(1, () -> 1), ByteString.EMPTY)
                .toByteString();
        Placement here = new Placement(List.of(0), Replica.NOBODY);
        ClusterView fleet = new ClusterView(
                new Directory(1, List.of(others), List.of(), List.of(), Map.of(), here, List.of(here), 1, settings),
                null);
        ClusterClock clock = new ClusterClock(replica::nowMs, replica::nowMs);
        NodeContext node = new NodeContext(
                0, () -> fleet, (to, number, message) -> {}, clock, this::wallMs, counters, Chronicler.NONE);
        QueryHandler echo = (view, query) -> query;
        shard = planning == Planning.AT_SITES
                ? new KeepingShard(replica, node, echo, this)
                : new PlanningShard(replica, node, echo, this);
    }

    /** Leads, and gives every site an owner. */
    void lead() {
        shard.onRoleChange();
        IntStream.range(0, SITES).forEach(site -> hear(fromSite(site).setAttach(Attach.getDefaultInstance())));
        commitAll();
        proposed.clear();
    }

    static FromSite.Builder fromSite(int site) {
        return FromSite.newBuilder().setSite(site).setClockId(1);
    }

    static SiteRequest.Builder request(long seq, int channel) {
        return SiteRequest.newBuilder()
                .setSeq(seq)
                .setViewer(seq)
                .setChannel(channel)
                .setPriority(Priority.BASIC)
                .setDevice("tv");
    }

    void hear(FromSite.Builder message) {
        shard.onPeerMessage(1, PeerMessage.newBuilder().setPassedOn(message).build());
        replica.runFor(20);
    }

    void commitAll() {
        while (!open.isEmpty()) {
            commitNext();
        }
    }

    void commitNext() {
        if (!open.isEmpty()) {
            apply(open.remove());
            replica.runFor(30);
        }
    }

    void apply(ByteString entry) {
        committed.add(entry);
        shard.apply(committed.size(), entry);
    }

    private long wallMs() {
        replica.spend(clockReadNanos);
        return 0;
    }

    private void hold(ByteString entry) {
        assertThat(entry.size()).isLessThanOrEqualTo(Replica.MAX_ENTRY_BYTES);
        entries.add(Formats.entry(entry, Formats.WRITES));
        Formats.steps(Iterables.getLast(entries)).forEach(step -> proposed.add(step.record()));
        open.add(entry);
    }

    @Override
    public void onPresenceChanged(int shard) {}

    @Override
    public void onRemoved(int number) {}

    @Override
    public boolean isWarmingUp() {
        return false;
    }
}
