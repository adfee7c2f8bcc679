package tv.tiercast.controller.shard;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.EnumMap;
import java.util.Map;
import tv.tiercast.controller.format.Formats;
import tv.tiercast.controller.link.CommitRounds;
import tv.tiercast.controller.site.Haste;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteWrite;

/**
 * Which of the sites' writes go in a leader's next entry.
 *
 * <p>Sites take turns, one write at a time. Budget work is proposed at once, and all else no more often than
 * {@link CommitRounds} begin.
 */
final class WriteTurns {
    private static final int ENTRY_WRITES = 256;
    private static final int ENTRY_BYTES = 256 << 10;

    /** This paces a fleet-wide takeover, so that openings do not stand in the log before requests. */
    private static final int OPENING_BYTES = 64 << 10;

    /** Those of all shards fall together, once in this span. */
    private static final long OPENING_NANOS = CommitRounds.LONGEST_NANOS;

    /** For what comes outside of a round, as through a relay. It is too short to hold up the next round. */
    private static final long ROUTINE_NANOS = CommitRounds.SHORTEST_NANOS / 2;

    /** A site whose haste has changed is passed over when its turn comes. */
    private final Map<Haste, ObjectLinkedOpenHashSet<StoredSite>> lines = new EnumMap<>(Haste.class);

    private long routineAtNanos = Long.MIN_VALUE;
    private long openingsAtNanos = Long.MIN_VALUE;

    WriteTurns() {
        for (Haste haste : Haste.values()) {
            lines.put(haste, new ObjectLinkedOpenHashSet<>());
        }
    }

    void lineUp(StoredSite site) {
        Haste haste = site.writes().haste();
        if (haste != null) {
            line(haste).add(site);
        }
    }

    boolean hasUrgent() {
        return waits(Haste.AT_ONCE);
    }

    /** When an entry is due for what is not urgent; {@link Long#MAX_VALUE} if none is. */
    long dueAtNanos(boolean evenIfEmpty) {
        return Math.min(
                waits(Haste.ROUTINE) || evenIfEmpty ? routineAtNanos : Long.MAX_VALUE,
                waits(Haste.CUT_OPENING) || waits(Haste.OPENING) ? openingsAtNanos : Long.MAX_VALUE);
    }

    /** The caller must propose it. */
    Batch next(long nowNanos) {
        Batch batch = new Batch();
        if (hasUrgent()) {
            batch.fill(Haste.AT_ONCE, ENTRY_BYTES);
        } else {
            if (nowNanos >= openingsAtNanos) {
                batch.fill(Haste.CUT_OPENING, OPENING_BYTES);
                batch.fill(Haste.OPENING, OPENING_BYTES);
                openingsAtNanos = batch.bytes == 0
                        ? openingsAtNanos
                        : (Math.floorDiv(nowNanos, OPENING_NANOS) + Math.max(1, batch.bytes / OPENING_BYTES))
                                * OPENING_NANOS;
            }
            batch.fill(Haste.ROUTINE, ENTRY_BYTES);
            routineAtNanos = waits(Haste.ROUTINE) ? nowNanos : nowNanos + ROUTINE_NANOS;
        }
        return batch;
    }

    private boolean waits(Haste haste) {
        return !line(haste).isEmpty();
    }

    private ObjectLinkedOpenHashSet<StoredSite> line(Haste haste) {
        return requireNonNull(lines.get(haste));
    }

    final class Batch {
        final ShardEntry.Builder entry = ShardEntry.newBuilder().setFormat(Formats.ENTRY);

        /** Whether they must apply it without delay. */
        boolean forFollowers;

        private int bytes;

        /** The last write may take the entry past so many bytes. */
        private void fill(Haste haste, int mostBytes) {
            while (waits(haste) && bytes < mostBytes && entry.getWritesCount() < ENTRY_WRITES) {
                StoredSite site = line(haste).removeFirst();
                if (site.writes().haste() == haste) {
                    SiteWrite write = site.writes().take();
                    entry.addWrites(write);
                    bytes += write.getSerializedSize();
                    forFollowers |= haste == Haste.AT_ONCE || site.mattersToFollowers();
                }
                lineUp(site);
            }
        }
    }
}
