package tv.tiercast.history.ask;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.history.row.CoveredSpan;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.Parcels;

/**
 * One round of copying to a controller the minutes of its shards that only others have, the newest first. So the history
 * outlives the controllers that recorded it. Its calls block.
 */
public final class GapFiller {
    private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** The rows of so many bytes are sorted in memory, within a second. */
    private static final long BYTES_AT_ONCE = 8 << 20;

    private static final int HOUR = 60;

    private final Investigation.Witnesses witnesses;
    private final HistoryFolder folder;
    private final boolean namesViewers;
    private final LongPredicate wanted;
    private int minutesAtOnce = 1;

    /** @param wanted whether rows of that time are to be copied now */
    public GapFiller(
            Investigation.Witnesses witnesses, HistoryFolder folder, boolean namesViewers, LongPredicate wanted) {
        this.witnesses = witnesses;
        this.folder = folder;
        this.namesViewers = namesViewers;
        this.wanted = wanted;
    }

    /**
     * Of how many written minutes something would be lost with this controller. It is 0 if that cannot say what it has.
     *
     * @param stays whether another controller's copies count
     */
    public static int minutesOnlyAt(
            Investigation.Witnesses all, int controller, IntPredicate stays, long fromMs, long toMs) {
        List<Integer> asked = all.controllers().stream()
                .filter(other -> other == controller || stays.test(other))
                .toList();
        BitSet minutes = new BitSet();
        int first = (int) (fromMs / HistoryTable.MINUTE_MS);
        survey(
                        new Investigation.Witnesses(all.exchange(), asked, all.inTouch(), all.shardCount()),
                        List.of(),
                        fromMs,
                        toMs)
                .lackedBy(other -> other != controller)
                .getOrDefault(controller, List.of())
                .forEach(span -> minutes.set(span.getFromMinute() - first, span.getToMinute() - first));
        return minutes.cardinality();
    }

    public void fill(int self, List<Integer> shards, long fromMs, long toMs) {
        Investigation past = survey(witnesses, shards, fromMs, toMs);
        if (!past.hasHeardFrom(self)) {
            return;
        }
        past.lackedBy(controller -> controller == self).forEach((holder, spans) -> {
            try {
                copy(holder, past.editionAt(holder), spans);
            } catch (IOException e) {
                LOG.info("Some history could not yet be copied from controller {}: {}", holder, e.getMessage());
            }
        });
    }

    /** A shard's number is also that of one of its sites. */
    private static Investigation survey(
            Investigation.Witnesses witnesses, List<Integer> shards, long fromMs, long toMs) {
        return new Investigation(
                witnesses, shards, fromMs, toMs, Inquiry.newBuilder().setWrittenOnly(true));
    }

    private void copy(int holder, long edition, List<CoveredSpan> spans) throws IOException {
        RangeSet<Long> minutes = TreeRangeSet.create();
        spans.forEach(span -> minutes.add(Range.closedOpen((long) span.getFromMinute(), (long) span.getToMinute())));
        minutes.removeAll(folder.damagedMinutes(true)); // no copy of those would count here
        Inquiry.Builder parcel = Inquiry.newBuilder()
                .setSubject(Inquiry.Subject.PARCEL)
                .setEdition(edition)
                .setWrittenOnly(true)
                .setShardCount(witnesses.shardCount())
                .setWithoutViewers(!namesViewers)
                .setParcel(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
        while (!minutes.isEmpty() && wanted.test(minutes.span().upperEndpoint() * HistoryTable.MINUTE_MS - 1)) {
            Range<Long> newest = minutes.asDescendingSetOfRanges().iterator().next();
            long to = newest.upperEndpoint();
            long from = Longs.max(newest.lowerEndpoint(), to - minutesAtOnce, (to - 1) / HOUR * HOUR);
            parcel.setFromMs(from * HistoryTable.MINUTE_MS)
                    .setToMs(to * HistoryTable.MINUTE_MS)
                    .clearSpans();
            spans.stream()
                    .filter(span -> span.getFromMinute() < to && span.getToMinute() > from)
                    .forEach(span -> parcel.addSpans(span.toBuilder()
                            .setFromMinute((int) Math.max(from, span.getFromMinute()))
                            .setToMinute((int) Math.min(to, span.getToMinute()))));
            long bytes = 1;
            for (HistoryTable table : HistoryTable.values()) {
                bytes += copy(holder, table, parcel.setTable(table.name()).build());
            }
            minutesAtOnce = (int)
                    Longs.constrainToRange((to - from) * BYTES_AT_ONCE / bytes, 1, Math.min(HOUR, 4 * minutesAtOnce));
            minutes.remove(Range.atLeast(from));
        }
    }

    /** Returns the size. */
    private long copy(int holder, HistoryTable table, Inquiry parcel) throws IOException {
        InquiryAnswer answer = ask(holder, parcel);
        if (answer.hasPacked()) {
            Inquiry.Builder piece = Inquiry.newBuilder()
                    .setSubject(Inquiry.Subject.PIECE)
                    .setWrittenOnly(true)
                    .setFile(answer.getPacked().getName());
            new Parcels(folder)
                    .unpack(
                            table,
                            answer.getPacked(),
                            parcel.getToMs() - 1,
                            offset ->
                                    ask(holder, piece.setOffset(offset).build()).getPiece());
        }
        return answer.getPacked().getBytes();
    }

    private InquiryAnswer ask(int holder, Inquiry inquiry) throws IOException {
        InquiryAnswer answer = witnesses
                .exchange()
                .ask(holder, inquiry, PATIENCE, witnesses.inTouch())
                .get();
        if (!answer.getError().isEmpty()) {
            throw new IOException(answer.getError());
        }
        return answer;
    }
}
