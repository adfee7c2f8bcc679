package tv.tiercast.controller.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.LogStep;
import tv.tiercast.controller.site.ReplicatedSite;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.replication.Replica;

/** A shard whose leader plans its sites' records. */
public final class PlanningShard extends ShardStateMachine<ReplicatedSite, ShardScheduler> {
    private static final Logger LOG = LoggerFactory.getLogger(PlanningShard.class);
    private static final int MAX_COPIED_VIEWERS = 10_000;

    private final PutOffEntries putOff;

    public PlanningShard(Replica replica, NodeContext node, QueryHandler handler, Watcher watcher) {
        super(replica, node, handler, watcher, (id, host) -> new ReplicatedSite(new SiteLog(id), host));
        this.putOff = new PutOffEntries(replica.loop(), this::applyAsFollower);
    }

    /** Copies the nth of the sites that have viewers, counting round. Very large ones are left out. Any thread may call it. */
    public void copySite(int number, Consumer<Optional<Specimen>> receiver) {
        replica.loop().execute(() -> {
            List<ReplicatedSite> found = sites.all().stream()
                    .filter(site -> site.ledger().size() > 0 && site.ledger().size() <= MAX_COPIED_VIEWERS)
                    .toList();
            receiver.accept(
                    found.isEmpty() ? Optional.empty() : Optional.of(Specimen.of(found.get(number % found.size()))));
        });
    }

    @Override
    public void apply(long index, ByteString entry) {
        if (leadership != null && isCurrent(leadership)) {
            applySteps(index, leadership.nextToApply().steps());
            leadership.onApplied();
            endTurn();
        } else {
            putOff.add(index, entry);
        }
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        putOff.applyAll();
        return sites.known().stream()
                .map(ReplicatedSite::log)
                .filter(log -> log.ledger().version() > 0)
                .<Supplier<ByteString>>map(log -> log::encode)
                .toList();
    }

    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        putOff.clear();
        return restore(
                chunks, chunk -> new SiteLog(Formats.image(chunk), node.wallMs().getAsLong()), ReplicatedSite::new);
    }

    @Override
    public void onRoleChange() {
        putOff.hurry(); // the last leader may not have sent these records
        super.onRoleChange();
    }

    @Override
    public void onRemoved() {
        putOff.clear();
        super.onRemoved();
    }

    @Override
    ShardScheduler newLeadership() {
        putOff.applyAll(); // it must not plan on an old ledger
        return new ShardScheduler(replica, node, post, inbox());
    }

    private void applyAsFollower(ByteString entry, long index) {
        applySteps(index, Formats.steps(entry));
        endTurn();
    }

    private void applySteps(long index, List<LogStep> steps) {
        post.beginTurn();
        for (LogStep step : steps) {
            ReplicatedSite site = sites.findOrCreate(step.encoded().getSite());
            try {
                site.apply(index, step);
            } catch (RejectedRecordException e) {
                LOG.error("A committed record was rejected, as it is on every replica: {}", e.getMessage());
                node.counters().count(Counter.RECORDS_REJECTED);
                if (leadership != null) {
                    leadership.onRejected(site);
                }
            }
        }
    }
}
