package tv.tiercast.protocol.ts;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Passes on one group's RTP datagrams in the order of their numbers, each once. Only those behind a gap wait. */
final class RtpSorter {
    interface Sink {
        void onDatagram(byte[] data, int length, int lostBefore);
    }

    /** A number that is further off than this is a sender's restart, as in RFC 3550. */
    private static final int MOST_LOST = 3_000;

    private static final int MOST_LATE = 100;
    /** A missing datagram counts as lost once one comes that is this many further, or this long after the gap showed. */
    private static final int WINDOW = 16;

    private static final long PATIENCE_MS = 30;
    private static final int REPAIR_WINDOW = 1_024;

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Held(byte[] data, long arrivedMs) {}

    private final Sink sink;
    /** By numbers that do not wrap, like {@link #next}. */
    private final NavigableMap<Long, Held> held = new TreeMap<>();

    private boolean running;
    private long next;
    private int sender;
    private int afterStray = -1;

    private long repairMs;

    RtpSorter(Sink sink) {
        this.sink = sink;
    }

    void waitForRepairs(long ms) {
        repairMs = ms;
    }

    boolean awaits(int number) {
        long wanted = next + (short) (number - next);
        return wanted >= next && !held.isEmpty() && wanted < held.lastKey() && !held.containsKey(wanted);
    }

    void onDatagram(byte[] data, int length, long nowMs) {
        int number = TsDatagrams.rtpSequence(data);
        int gap = (short) (number - next);
        boolean known = running && TsDatagrams.rtpSender(data) == sender;
        if (known && gap < 0 && gap >= -MOST_LATE) {
            return; // repeated, or given up
        }
        if (known && gap < 0 && number != afterStray) {
            afterStray = (number + 1) & 0xFFFF;
            return; // stale, unless the next follows on from it
        }
        afterStray = -1;
        if (!known || gap < 0 || gap > MOST_LOST) {
            end();
            running = true;
            sender = TsDatagrams.rtpSender(data);
            next = number;
            gap = 0;
        }
        if (gap == 0) {
            next++;
            sink.onDatagram(data, length, 0);
        } else {
            held.putIfAbsent(next + gap, new Held(Arrays.copyOf(data, length), nowMs));
        }
        while (!held.isEmpty() && isDue(held.firstEntry(), nowMs)) {
            passOnFirst();
        }
    }

    /** Waits no longer for what is missing. */
    void flush() {
        while (!held.isEmpty()) {
            passOnFirst();
        }
    }

    /** The next datagram may have any number. */
    void end() {
        flush();
        running = false;
    }

    private boolean isDue(Map.Entry<Long, Held> first, long nowMs) {
        return first.getKey() == next
                || held.lastKey() - next >= (repairMs > 0 ? REPAIR_WINDOW : WINDOW)
                || nowMs - first.getValue().arrivedMs >= Math.max(PATIENCE_MS, repairMs);
    }

    private void passOnFirst() {
        Map.Entry<Long, Held> first = held.pollFirstEntry();
        int lost = (int) (first.getKey() - next);
        next = first.getKey() + 1;
        sink.onDatagram(first.getValue().data, first.getValue().data.length, lost);
    }
}
