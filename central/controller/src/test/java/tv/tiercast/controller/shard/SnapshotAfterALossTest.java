package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.TableTerms;

/** A site names its declarations once on each link, and may do so before the replica has its copy of the shard. */
class SnapshotAfterALossTest {
    private final LoneShard lone = new LoneShard();

    @Test
    void aReplicaStillKnowsWhatTheSiteHasAndTheSnapshotLacks() {
        List<ByteString> snapshot =
                lone.shard.capture().stream().map(Supplier::get).toList();
        Declaration cut = Declaration.newBuilder()
                .setSource("works")
                .setSequence(1)
                .setKbps(5_000)
                .build();
        lone.hear(LoneShard.fromSite(0)
                .setTableTerms(TableTerms.newBuilder()
                        .addDeclarations(lone.fleet.seals().sealed(0, cut))));
        lone.entries.clear();

        lone.shard.restore(snapshot).forEach(Runnable::run);
        lone.shard.onRoleChange();
        lone.replica.runFor(1_000);

        assertThat(lone.entries).flatExtracting(ShardEntry::getWritesList).anyMatch(SiteWrite::hasHandedBack);
    }
}
