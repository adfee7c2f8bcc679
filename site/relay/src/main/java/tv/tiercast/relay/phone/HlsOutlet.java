package tv.tiercast.relay.phone;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import tv.tiercast.protocol.relay.PhoneNote;

/** One viewer's live playlist (RFC 8216). Its stream is spliced already, so a move needs no tag and no other playlist. */
final class HlsOutlet implements PhoneOutlet {
    /** Players start 6 s from the end. */
    private static final long LISTED_MS = 8_000;

    /** Once it has left the playlist, a segment is owed for its own length and the playlist's (6.2.2). */
    private static final long KEPT_MS = 2 * (LISTED_MS + Segmenter.LONGEST_MS);

    /** What a relay that is short of memory keeps. */
    static final long LEAST_KEPT_MS = 12_000;

    /** A player that starts with less has run dry by the time that it has fetched the next segment. */
    private static final long FIRST_MS = 3_000;

    /** Chromium gives up for good on a first playlist with fewer. */
    private static final int FIRST_SEGMENTS = 3;

    /** Segments' dates follow their lengths, unless those have fallen this far from the clock. */
    private static final long DATE_SLACK_MS = 1_500;

    private static final DateTimeFormatter DATE =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
    private static final int PIECE_BYTES = 64 << 10;

    /** @param timeLine rises wherever the stream's times begin anew */
    private record Segment(long number, long timeLine, long dateMs, long durationMs, ByteString bytes) {}

    private final Deque<Segment> kept = new ArrayDeque<>();
    private final ByteString.Output growing = ByteString.newOutput(PIECE_BYTES);
    private final List<PhoneCall> waiting = new ArrayList<>();
    private final LongSupplier wallMs;
    private final boolean resumed;
    private long growingNumber;
    private long timeLine;
    private long growingDateMs;
    private long keptMs;
    private long mostKeptMs = LEAST_KEPT_MS;

    /** A player that comes back to the same address sees by the number that its times are others. */
    HlsOutlet(long firstNumber, LongSupplier wallMs) {
        this(firstNumber, firstNumber, false, wallMs);
    }

    /** Goes on with another relay's. Its player is running already, and wants a segment as soon as there is one. */
    HlsOutlet(PhoneNote note, LongSupplier wallMs) {
        this(note.getNextSegment(), note.getTimeLine(), true, wallMs);
    }

    private HlsOutlet(long firstNumber, long timeLine, boolean resumed, LongSupplier wallMs) {
        this.growingNumber = firstNumber;
        this.timeLine = timeLine;
        this.resumed = resumed;
        this.wallMs = wallMs;
    }

    boolean isNew() {
        return !resumed;
    }

    /** The growing segment may be whole before the next note is written. */
    void describeIn(PhoneNote.Builder note) {
        note.setNextSegment(growingNumber + 1).setTimeLine(timeLine);
    }

    void keepAtMost(long affordedMs) {
        mostKeptMs = Longs.constrainToRange(affordedMs, LEAST_KEPT_MS, KEPT_MS);
    }

    private boolean isPlayable() {
        return resumed ? !kept.isEmpty() : keptMs >= FIRST_MS && kept.size() >= FIRST_SEGMENTS;
    }

    static void sendMaster(PhoneCall call, int topKbps) {
        String text = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=" + 1_000L * topKbps + "\n" + call.channel() + "/live.m3u8"
                + ChannelM3u.queryOf(call) + "\n";
        call.answer(text);
    }

    void sendPlaylist(PhoneCall call) {
        if (!isPlayable()) {
            waiting.removeIf(earlier -> !earlier.connection().isOpen());
            waiting.add(call);
            return;
        }
        Deque<Segment> listed = new ArrayDeque<>(kept);
        trim(listed, LISTED_MS);
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n");
        text.append("#EXT-X-MEDIA-SEQUENCE:").append(listed.getFirst().number).append('\n');
        long listedLine = listed.getFirst().timeLine;
        text.append("#EXT-X-DISCONTINUITY-SEQUENCE:").append(listedLine).append('\n');
        String query = ChannelM3u.queryOf(call);
        for (Segment each : listed) {
            text.append(each.timeLine == listedLine ? "" : "#EXT-X-DISCONTINUITY\n");
            listedLine = each.timeLine;
            text.append("#EXT-X-PROGRAM-DATE-TIME:")
                    .append(DATE.format(Instant.ofEpochMilli(each.dateMs)))
                    .append('\n');
            text.append(String.format(Locale.ROOT, "#EXTINF:%.3f,", each.durationMs / 1e3));
            text.append('\n').append(each.number).append(".ts").append(query).append('\n');
        }
        call.answer(text);
    }

    void sendSegment(PhoneCall call) {
        kept.stream()
                .filter(each -> each.number == call.segment())
                .findFirst()
                .ifPresentOrElse(
                        found -> call.answer(found.bytes),
                        () -> call.refuse(HTTP_NOT_FOUND, "that segment is not kept; load the playlist again"));
    }

    @Override
    public void append(byte[] packets, int at, int length) {
        growing.write(packets, at, length);
    }

    @Override
    public void endSegment(long durationMs, boolean timesJump) {
        long beganMs = wallMs.getAsLong() - durationMs;
        long dateMs = Math.abs(beganMs - growingDateMs) > DATE_SLACK_MS ? beganMs : growingDateMs;
        kept.add(new Segment(growingNumber++, timeLine, dateMs, durationMs, growing.toByteString()));
        growingDateMs = dateMs + durationMs;
        timeLine += timesJump ? 1 : 0;
        growing.reset();
        keptMs = trim(kept, mostKeptMs);
    }

    /** Drops the oldest, as far as the rest last this long. Returns how long they last. */
    private static long trim(Deque<Segment> segments, long leastMs) {
        long totalMs = segments.stream().mapToLong(Segment::durationMs).sum();
        while (totalMs - segments.getFirst().durationMs >= leastMs) {
            totalMs -= segments.remove().durationMs;
        }
        return totalMs;
    }

    @Override
    public void sendDue(long nowMs) {
        if (isPlayable()) {
            waiting.forEach(this::sendPlaylist);
            waiting.clear();
        }
    }

    @Override
    public boolean isRead() {
        return waiting.stream().anyMatch(call -> call.connection().isOpen());
    }

    @Override
    public void end(int status, String why) {
        waiting.forEach(call -> call.refuse(status, why));
    }
}
