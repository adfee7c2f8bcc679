package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.node.Fleet;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.rehearsal.LoneReplica;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;

/** One leading shard whose entries commit only when the test lets them. */
class OverloadTest implements Shard.Watcher {
    private static final int SITES = 6;

    private final LoneReplica replica = new LoneReplica(0, (entry, unused) -> hold(entry));
    private final Counters counters = new Counters();
    private final Queue<ByteString> open = new ArrayDeque<>();
    private final List<SiteRecord> proposed = new ArrayList<>();
    private Shard shard;
    private long index;

    @BeforeEach
    void leadSitesThatHaveOwners() {
        NetworkConfig.Builder network = BuiltIn.network(5).toBuilder().clearSites();
        IntStream.range(0, SITES)
                .forEach(id -> network.addSitesBuilder()
                        .setId(id)
                        .setUplinkKbps(99_000)
                        .setTvShare(1));
        ByteString settings = SettingsEdits.first(network.build(), MasterKeys.generate(1, () -> 1), ByteString.EMPTY)
                .toByteString();
        Placement here = new Placement(List.of(0), Replica.NOBODY);
        Fleet fleet =
                new Fleet(new Directory(1, List.of(), List.of(), List.of(), here, List.of(here), 1, settings), null);
        ClusterClock clock = new ClusterClock(replica::nowMs, replica::nowMs);
        NodeContext node = new NodeContext(0, () -> fleet, (to, number, message) -> {}, clock, () -> 0, counters);
        shard = new Shard(replica, node, (view, query) -> query, this);
        shard.onRoleChange();
        IntStream.range(0, SITES).forEach(site -> hear(from(site).setAttach(Attach.getDefaultInstance())));
        commitAll();
        proposed.clear();
    }

    @Test
    void behindAStalledLogJoinsAreRefusedButCutsAndDeparturesPass() {
        IntStream.range(0, 4).forEach(site -> hear(from(site).addRequests(request(1, 1))));
        hear(from(4).addRequests(request(1, 1)).addRequests(request(2, 0)));
        hear(from(5).setDigest(Digest.newBuilder().setSeq(1).setLinkCapacityKbps(500)));
        assertThat(proposed).extracting(SiteRecord::getSite).containsExactly(0, 1, 2, 3, 5);

        replica.runFor(Leadership.OVERLOAD_WAIT_MS);
        commitAll();
        List<SiteRecord> waited =
                proposed.stream().filter(record -> record.getSite() == 4).toList();
        assertThat(waited).extracting(SiteRecord::getThroughSeq).containsExactly(1L, 2L);
        assertThat(waited.stream().flatMap(record -> record.getRefusalsList().stream()))
                .extracting(Refusal::getReason)
                .containsExactly(Reason.OVERLOAD);
    }

    @Test
    void aLedgerTooLargeForTheLogIsNotAdoptedAndTheShardGoesOn() {
        SiteSnapshot.Builder huge =
                SiteSnapshot.newBuilder().setSite(1).setVersion(99).addDeviceNames("x".repeat(Replica.MAX_ENTRY_BYTES));
        hear(from(1).setHaveVersion(99).setAdopt(huge));
        hear(from(2).addRequests(request(1, 1)));
        assertThat(proposed).extracting(SiteRecord::getSite).containsExactly(2);
        assertThat(counters.get(Counter.PLANNER_FAILURES)).isEqualTo(1);
    }

    private static FromSite.Builder from(int site) {
        return FromSite.newBuilder().setSite(site).setClockId(1);
    }

    private static SiteRequest.Builder request(long seq, int channel) {
        return SiteRequest.newBuilder()
                .setSeq(seq)
                .setViewer(seq)
                .setChannel(channel)
                .setPriority(Priority.BASIC)
                .setDevice("tv");
    }

    private void hear(FromSite.Builder message) {
        shard.onPeerMessage(1, PeerMessage.newBuilder().setPassedOn(message).build());
        replica.runFor(20);
    }

    private void commitAll() {
        while (!open.isEmpty()) {
            shard.apply(++index, open.remove());
            replica.runFor(30);
        }
    }

    private void hold(ByteString entry) {
        assertThat(entry.size()).isLessThanOrEqualTo(Replica.MAX_ENTRY_BYTES);
        Formats.steps(entry).forEach(step -> proposed.add(step.record()));
        open.add(entry);
    }

    @Override
    public void onPresenceChanged() {}

    @Override
    public void onRemoved(int number) {}

    @Override
    public boolean isWarmingUp() {
        return false;
    }
}
