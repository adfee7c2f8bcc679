package tv.tiercast.controller.shard;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntFunction;
import tv.tiercast.controller.chain.Haste;
import tv.tiercast.controller.chain.StoredSite;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Beat;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.replication.Replica;

/**
 * One term of leading a shard whose sites plan: which of their writes go in the next entry.
 *
 * <p>Sites take turns, one write at a time. Budget work is proposed at once, and all else once in each {@link Beat}.
 */
final class EntryWriter extends ShardLeader<StoredSite, ShardEntry> {
    private static final int ENTRY_WRITES = 256;
    private static final int ENTRY_BYTES = 256 << 10;

    /** This paces a fleet-wide takeover, since every replica builds two ledgers from an opening. */
    static final int OPENING_BYTES_PER_BEAT = 64 << 10;

    private final IntFunction<StoredSite> sites;

    /** A site whose haste has changed is passed over when its turn comes. */
    private final Map<Haste, ObjectLinkedOpenHashSet<StoredSite>> lines = new EnumMap<>(Haste.class);

    private long routineAtNanos = Long.MIN_VALUE;
    private long openingsAtNanos = Long.MIN_VALUE;

    EntryWriter(Replica replica, NodeContext node, ShardPost post, ShardInbox inbox, IntFunction<StoredSite> sites) {
        super(replica, node, post, inbox);
        this.sites = sites;
        for (Haste haste : Haste.values()) {
            lines.put(haste, new ObjectLinkedOpenHashSet<>());
        }
    }

    @Override
    void consider(StoredSite site) {
        site.queueRevisions(wallMs);
        lineUp(site);
    }

    @Override
    boolean hasBudgetWork() {
        return waits(Haste.AT_ONCE);
    }

    @Override
    long otherWorkAtNanos() {
        return Math.min(
                waits(Haste.ON_THE_BEAT) || awaitingProof() > 0 ? routineAtNanos : Long.MAX_VALUE,
                waits(Haste.CUT_OPENING) || waits(Haste.OPENING) ? openingsAtNanos : Long.MAX_VALUE);
    }

    @Override
    void takeTurn() {
        long nowNanos = replica.loop().nowNanos();
        Batch batch = new Batch();
        if (hasBudgetWork()) {
            batch.fill(Haste.AT_ONCE, ENTRY_BYTES);
        } else {
            if (nowNanos >= openingsAtNanos) {
                batch.fill(Haste.CUT_OPENING, OPENING_BYTES_PER_BEAT);
                batch.fill(Haste.OPENING, OPENING_BYTES_PER_BEAT);
                openingsAtNanos = batch.bytes == 0
                        ? openingsAtNanos
                        : Beat.after(nowNanos, Math.max(1, batch.bytes / OPENING_BYTES_PER_BEAT));
            }
            batch.fill(Haste.ON_THE_BEAT, ENTRY_BYTES);
            routineAtNanos = waits(Haste.ON_THE_BEAT) ? nowNanos : Beat.after(nowNanos, 1);
        }
        if (batch.bytes > 0 || awaitingProof() > 0) {
            ShardEntry entry = batch.entry.setWallMs(node.clock().likeliestMs()).build();
            propose(entry.toByteString(), entry, batch.forFollowers);
        }
    }

    @Override
    void afterApplying(ShardEntry entry) {
        for (SiteWrite write : entry.getWritesList()) {
            sites.apply(write.getSite()).writes().onApplied(write);
        }
    }

    private void lineUp(StoredSite site) {
        Haste haste = site.writes().haste();
        if (haste != null) {
            line(haste).add(site);
        }
    }

    private boolean waits(Haste haste) {
        return !line(haste).isEmpty();
    }

    private ObjectLinkedOpenHashSet<StoredSite> line(Haste haste) {
        return requireNonNull(lines.get(haste));
    }

    private final class Batch {
        final ShardEntry.Builder entry = ShardEntry.newBuilder().setFormat(Formats.WRITES);

        boolean forFollowers;

        int bytes;

        /** The last write may take the entry past so many bytes. */
        void fill(Haste haste, int mostBytes) {
            while (waits(haste) && bytes < mostBytes && entry.getWritesCount() < ENTRY_WRITES) {
                StoredSite site = line(haste).removeFirst();
                if (site.writes().haste() == haste) {
                    SiteWrite write = site.writes().take();
                    entry.addWrites(write);
                    bytes += write.getSerializedSize();
                    forFollowers |= haste == Haste.AT_ONCE || site.mattersToFollowers(write.getAppend());
                }
                lineUp(site);
            }
        }
    }
}
