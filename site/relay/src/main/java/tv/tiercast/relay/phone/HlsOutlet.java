package tv.tiercast.relay.phone;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;

/** One viewer's live playlist (RFC 8216). Its stream is spliced already, so a move needs no tag and no other playlist. */
final class HlsOutlet implements PhoneOutlet {
    /** Players start 6 s from the end. */
    private static final long LISTED_MS = 8_000;

    /** A segment can still be fetched for a while after it has left the playlist. */
    static final long KEPT_MS = 12_000;

    /** A player that starts with less has run dry by the time that it has fetched the next segment. */
    private static final long FIRST_MS = 3_000;

    private static final int PIECE_BYTES = 64 << 10;

    private record Segment(long number, long durationMs, ByteString bytes) {}

    private final Deque<Segment> kept = new ArrayDeque<>();
    private final ByteString.Output growing = ByteString.newOutput(PIECE_BYTES);
    private final List<PhoneCall> waiting = new ArrayList<>();
    private long growingNumber;
    private long keptMs;
    private final long neededMs;

    /** @param resumed its player is running already, and wants a segment as soon as there is one */
    HlsOutlet(long firstNumber, boolean resumed) {
        growingNumber = firstNumber;
        neededMs = resumed ? 1 : FIRST_MS;
    }

    /** The growing segment may be whole before the next note is written. */
    long unusedNumber() {
        return growingNumber + 1;
    }

    static void sendMaster(PhoneCall call, int topKbps) {
        String text = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=" + 1_000L * topKbps + "\n" + call.channel() + "/live.m3u8"
                + ChannelM3u.queryOf(call) + "\n";
        call.answer(text);
    }

    void sendPlaylist(PhoneCall call) {
        if (keptMs < neededMs) {
            waiting.removeIf(earlier -> !earlier.connection().isOpen());
            waiting.add(call);
            return;
        }
        Deque<Segment> listed = new ArrayDeque<>(kept);
        trim(listed, LISTED_MS);
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n");
        text.append("#EXT-X-MEDIA-SEQUENCE:").append(listed.getFirst().number).append('\n');
        String query = ChannelM3u.queryOf(call);
        for (Segment each : listed) {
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
    public void endSegment(long durationMs) {
        kept.add(new Segment(growingNumber++, durationMs, growing.toByteString()));
        growing.reset();
        keptMs = trim(kept, KEPT_MS);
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
        if (keptMs >= neededMs) {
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
