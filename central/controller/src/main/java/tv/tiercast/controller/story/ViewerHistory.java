package tv.tiercast.controller.story;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * A site's recent moves and refusals, and each viewer's placing: the move that gave it its present tier, however old. A row
 * holds: the viewer; version, flags, reason and channel; wall time and loss; rate, notes and ceiling, or for a refusal the
 * uplink needed and free.
 */
public final class ViewerHistory {
    private static final int ROWS_PER_VIEWER = 4;
    private static final int MIN_ROWS = 1024;

    private static final int MAX_STORY = 64;

    private static final int REASON_SHIFT = 16;
    private static final int REASON_MASK = 63;
    private static final long REFUSED = 1 << 22;
    private static final long GONE = 1 << 23;
    private static final int VERSION_SHIFT = 24;
    private static final int WALL_SHIFT = 20;
    private static final int LOSS_MASK = (1 << WALL_SHIFT) - 1;

    // Notes are above any real ceiling. Images of 0.5.0 also have bits 28 and 31, which mean nothing now.
    private static final int RATIONED = 1 << 30;
    private static final int NEW_PRIORITY = 1 << 29;
    private static final int NO_REQUEST = 1 << 27;
    private static final int CEILING_MASK = NO_REQUEST - 1;

    private static final int NOTE_BITS = 5;
    private static final int MOST_PLACING_BYTES = 10 + 10 + 3 + 5;

    private RowRing rows = new RowRing();
    private Placings placings = new Placings(0);

    /** What the rows of a record's changes will note of the ledger before it, so call it before the record is applied. */
    public static int[] notesOn(SiteRecord record, Ledger before) {
        int[] notes = new int[record.getChangesCount()];
        for (int i = 0; i < notes.length; i++) {
            Change change = record.getChanges(i);
            int slot = before.slotOf(change.getViewer());
            if (slot == Ledger.NONE) {
                continue;
            }
            // An agent asks for a new priority under the key of the last request.
            boolean reranked = change.getPriorityValue() != 0
                    && before.requestKey(slot) == change.getRequestKey()
                    && before.priority(slot) != change.getPriority();
            notes[i] = (reranked ? NEW_PRIORITY : 0) | (onlyKeepsReason(change) ? NO_REQUEST : 0);
        }
        return notes;
    }

    /** A change that names a viewer again keeps its reason, but carries out no request. */
    private static boolean onlyKeepsReason(Change change) {
        return change.getReason() == Reason.REQUESTED && change.getPriorityValue() == 0;
    }

    public void add(SiteRecord record, int[] earlierNotes, int viewers) {
        int kept = keptRows(viewers);
        long when = record.getWallMs() << WALL_SHIFT;
        for (int i = 0; i < record.getChangesCount(); i++) {
            Change change = record.getChanges(i);
            int notes = earlierNotes[i] | (change.getRationed() ? RATIONED : 0);
            long what = what(
                    record.getVersion(), change.getGone() ? GONE : 0, change.getReasonValue(), change.getChannel());
            long whenAndLoss = when | (change.getLossPpm() & LOSS_MASK);
            long rates = RowRing.pair(
                    unsigned(change.getKbps()), unsigned(notes | (change.getCeilingKbps() & CEILING_MASK)));
            rows.add(kept, change.getViewer(), what, whenAndLoss, rates);
            place(change.getViewer(), what, whenAndLoss, rates);
        }
        for (int i = 0; i < record.getRefusalsCount(); i++) {
            Refusal refusal = record.getRefusals(i);
            rows.add(
                    kept,
                    refusal.getViewer(),
                    what(record.getVersion(), REFUSED, refusal.getReasonValue(), refusal.getChannel()),
                    when,
                    RowRing.pair(unsigned(refusal.getNeededKbps()), unsigned(refusal.getFreeKbps())));
        }
    }

    /** A change that leaves the viewer in its group is no move. */
    private void place(long viewer, long what, long when, long rates) {
        int at = placings.find(viewer);
        if ((what & GONE) != 0) {
            placings.remove(viewer);
        } else if (at == Placings.NONE) {
            placings.set(placings.add(viewer), what, when, rates);
        } else if (!isInGroup(placings, at, channel(what), RowRing.high(rates))) {
            placings.set(at, what, when, rates);
        }
    }

    /** Takes a ledger whose records were not seen here. It says why each viewer is where it is, but not since when. */
    public void adopt(SiteSnapshot ledger) {
        Placings known = placings;
        placings = new Placings(ledger.getViewerCount());
        for (int i = 0; i < ledger.getViewerCount(); i++) {
            long viewer = ledger.getViewer(i);
            int at = known.find(viewer);
            if (at != Placings.NONE
                    && known.what(at) >>> VERSION_SHIFT <= ledger.getNumber(i)
                    && isInGroup(known, at, ledger.getChannel(i), ledger.getKbps(i))) {
                place(viewer, known.what(at), known.when(at), known.rates(at));
            } else {
                place(viewer, what(ledger, i), 0, RowRing.pair(unsigned(ledger.getKbps(i)), 0));
            }
        }
    }

    public List<ViewerEvent> story(long viewer) {
        List<ViewerEvent> story = new ArrayList<>();
        rows.forNewest(Integer.MAX_VALUE, (who, what, when, rates) -> {
            if (who == viewer) {
                story.add(event(what, when, rates));
            }
        });
        story.subList(0, Math.max(0, story.size() - MAX_STORY)).clear();
        int at = placings.find(viewer);
        if (at != Placings.NONE) {
            ViewerEvent placing = event(placings.what(at), placings.when(at), placings.rates(at));
            if (story.stream().noneMatch(event -> isSameMove(event, placing))) {
                long earlier = story.stream()
                        .takeWhile(event -> event.getVersion() < placing.getVersion())
                        .count();
                story.add((int) earlier, placing);
            }
        }
        return story;
    }

    /** What these records, which follow the ledger, would add to a viewer's story. */
    public static List<ViewerEvent> storyIn(List<SiteRecord> records, long viewer, Ledger before) {
        ViewerHistory history = new ViewerHistory();
        for (SiteRecord record : records) {
            SiteRecord own = SiteRecord.newBuilder()
                    .setVersion(record.getVersion())
                    .setWallMs(record.getWallMs())
                    .addAllChanges(Iterables.filter(record.getChangesList(), change -> change.getViewer() == viewer))
                    .addAllRefusals(
                            Iterables.filter(record.getRefusalsList(), refusal -> refusal.getViewer() == viewer))
                    .build();
            history.add(own, notesOn(own, before), 1);
        }
        return history.story(viewer);
    }

    /** Nothing may be added afterwards. */
    FoldedStories foldedAt(SiteSnapshot ledger) {
        // A placing is saved as its difference from the ledger, and from the placing before it, so that its numbers are
        // small.
        byte[] saved = new byte[MOST_PLACING_BYTES * ledger.getViewerCount()];
        CodedOutputStream output = CodedOutputStream.newInstance(saved);
        long wallMs = 0;
        try {
            for (int i = 0; i < ledger.getViewerCount(); i++) {
                int at = placings.find(ledger.getViewer(i));
                long earlierMs = wallMs;
                wallMs = placings.when(at) >>> WALL_SHIFT;
                output.writeSInt64NoTag(placings.what(at) - what(ledger, i));
                output.writeSInt64NoTag(wallMs - earlierMs);
                output.writeSInt64NoTag(placings.when(at) & LOSS_MASK);
                output.writeSInt64NoTag(Integer.rotateLeft((int) placings.rates(at), NOTE_BITS));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new FoldedStories(rows, ByteString.copyFrom(saved, 0, output.getTotalBytesWritten()));
    }

    /** The stories are as of that ledger. */
    void load(FoldedStories stories, SiteSnapshot ledger) {
        rows = stories.rows.copy();
        if (stories.placings.isEmpty()) {
            adopt(ledger);
            return;
        }
        placings = new Placings(ledger.getViewerCount());
        CodedInputStream input = stories.placings.newCodedInput();
        long wallMs = 0;
        try {
            for (int i = 0; i < ledger.getViewerCount(); i++) {
                long what = what(ledger, i) + input.readSInt64();
                wallMs += input.readSInt64();
                long when = wallMs << WALL_SHIFT | input.readSInt64();
                int notes = Integer.rotateRight((int) input.readSInt64(), NOTE_BITS);
                place(ledger.getViewer(i), what, when, RowRing.pair(unsigned(ledger.getKbps(i)), unsigned(notes)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int keptRows(int viewers) {
        return Math.max(MIN_ROWS, ROWS_PER_VIEWER * viewers);
    }

    private static boolean isInGroup(Placings placings, int at, int channel, long kbps) {
        return channel(placings.what(at)) == channel && RowRing.high(placings.rates(at)) == kbps;
    }

    private static boolean isSameMove(ViewerEvent event, ViewerEvent placing) {
        return !event.getRefused()
                && event.getVersion() == placing.getVersion()
                && event.getChannel() == placing.getChannel()
                && event.getKbps() == placing.getKbps();
    }

    private static int channel(long what) {
        return (int) what & 0xffff;
    }

    private static long what(SiteSnapshot ledger, int i) {
        return what(ledger.getNumber(i), 0, ledger.getReason(i), ledger.getChannel(i));
    }

    private static long what(long version, long flags, int reason, int channel) {
        return version << VERSION_SHIFT | flags | (reason & REASON_MASK) << REASON_SHIFT | (channel & 0xffff);
    }

    private static ViewerEvent event(long what, long when, long rates) {
        ViewerEvent.Builder event = ViewerEvent.newBuilder()
                .setVersion(what >>> VERSION_SHIFT)
                .setRefused((what & REFUSED) != 0)
                .setGone((what & GONE) != 0)
                .setReasonValue((int) (what >>> REASON_SHIFT) & REASON_MASK)
                .setChannel(channel(what))
                .setWallMs(when >>> WALL_SHIFT)
                .setLossPpm((int) when & LOSS_MASK)
                .setKbps((int) RowRing.high(rates));
        int second = (int) RowRing.low(rates);
        if (event.getRefused()) {
            return event.setFreeKbps(second).build();
        }
        return event.setCeilingKbps(second & CEILING_MASK)
                .setRationed((second & RATIONED) != 0)
                .setNewPriority((second & NEW_PRIORITY) != 0)
                .setAsked((second & NEW_PRIORITY) != 0
                        || (event.getReason() == Reason.REQUESTED && (second & NO_REQUEST) == 0))
                .build();
    }

    private static long unsigned(int value) {
        return Integer.toUnsignedLong(value);
    }
}
