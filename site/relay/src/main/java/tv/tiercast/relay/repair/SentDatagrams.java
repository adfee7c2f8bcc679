package tv.tiercast.relay.repair;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsDatagrams;

/** The last half second of one RTP stream. No receiver waits longer. Its owner locks it. */
final class SentDatagrams {
    static final long KEEP_MS = 500;
    /** Half a second of 40 Mbit/s. */
    private static final int MOST = 2_048;

    static final class Kept {
        byte[] data = {};
        int length;
        int number;
        long atMs;
        boolean asked;
        boolean resent;
    }

    private final Deque<Kept> oldestFirst = new ArrayDeque<>();
    private final @Nullable Kept[] byNumber = new Kept[MOST];
    private long added;

    void add(ByteBuffer from, int at, int length, long nowMs) {
        Kept kept = null;
        while (!oldestFirst.isEmpty()
                && (oldestFirst.size() == MOST || nowMs - oldestFirst.getFirst().atMs > KEEP_MS)) {
            kept = oldestFirst.remove();
            if (kept.equals(byNumber[kept.number % MOST])) {
                byNumber[kept.number % MOST] = null;
            }
            if (oldestFirst.isEmpty() || nowMs - oldestFirst.getFirst().atMs <= KEEP_MS + KEEP_MS / 4) {
                break; // those that have only just expired are used again by the next ones
            }
        }
        kept = kept == null ? new Kept() : kept;
        kept.data = kept.data.length < length ? new byte[length] : kept.data;
        from.get(at, kept.data, 0, length);
        kept.length = length;
        kept.number = TsDatagrams.rtpSequence(kept.data);
        kept.atMs = nowMs;
        kept.asked = false;
        kept.resent = false;
        oldestFirst.add(kept);
        byNumber[kept.number % MOST] = kept;
        added++;
    }

    @Nullable
    Kept find(int number, long nowMs) {
        Kept kept = byNumber[number % MOST];
        return kept != null && kept.number == number && nowMs - kept.atMs <= KEEP_MS ? kept : null;
    }

    long added() {
        return added;
    }
}
