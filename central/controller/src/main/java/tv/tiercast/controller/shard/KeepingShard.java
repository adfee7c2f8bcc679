package tv.tiercast.controller.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.chain.ImagePieces;
import tv.tiercast.controller.chain.KeptLog;
import tv.tiercast.controller.chain.StoredSite;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.LogStep;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.replication.Replica;

/** A shard whose sites plan their own records. Its log holds their claims and appends, and the operator's declarations. */
public final class KeepingShard extends ShardStateMachine<StoredSite, EntryWriter> {
    private static final Logger LOG = LoggerFactory.getLogger(KeepingShard.class);

    public KeepingShard(Replica replica, NodeContext node, QueryHandler handler, Watcher watcher) {
        super(replica, node, handler, watcher, (id, host) -> new StoredSite(new KeptLog(id), host));
    }

    @Override
    public void apply(long index, ByteString bytes) {
        post.beginTurn();
        EntryWriter writer = leadership != null && isCurrent(leadership) ? leadership : null;
        ShardEntry entry = writer != null ? writer.nextToApply() : Formats.entry(bytes, Formats.WRITES);
        if (entry.getFormat() != Formats.WRITES) {
            Formats.steps(entry).forEach(step -> applyPlanned(index, step));
        }
        for (SiteWrite write : entry.getWritesList()) {
            sites.findOrCreate(write.getSite()).apply(index, write, entry.getWallMs());
        }
        for (SiteWrite write : entry.getWritesList()) {
            sites.findOrCreate(write.getSite()).afterEntry();
        }
        if (writer != null) {
            writer.onApplied();
        }
        endTurn();
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        return sites.known().stream()
                .map(StoredSite::log)
                .filter(log -> !log.isBlank())
                .map(log -> ImagePieces.of(log::image))
                .toList();
    }

    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        ImagePieces pieces = new ImagePieces();
        return restore(
                chunks,
                chunk -> {
                    SiteImage image = pieces.add(chunk);
                    return image == null
                            ? null
                            : new KeptLog(image, node.wallMs().getAsLong());
                },
                StoredSite::new);
    }

    @Override
    EntryWriter newLeadership() {
        sites.known().forEach(site -> site.writes().clear());
        return new EntryWriter(replica, node, post, inbox(), sites::findOrCreate);
    }

    private void applyPlanned(long index, LogStep step) {
        try {
            sites.findOrCreate(step.encoded().getSite()).log().applyPlanned(index, step);
        } catch (RejectedRecordException e) {
            LOG.warn("An earlier release's record is rejected, as it was then: {}", e.getMessage());
        }
    }
}
