package tv.tiercast.client.receive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tv.tiercast.protocol.ts.Retransmissions;
import tv.tiercast.protocol.ts.RtcpFeedback;
import tv.tiercast.protocol.ts.TsDatagrams;

/**
 * Stands between a group's socket and its {@link Demuxer}, and asks the site's relay for the RTP datagrams that are missing. A site
 * may have no relay. While nobody answers, it asks only once a second, and the stream waits for nothing.
 */
final class RepairRequests {
    private static final long WAIT_MS = 200;
    private static final long REPEAT_MS = 50;
    /** A relay would send no more at once. */
    private static final int MOST_MISSING = 100;

    private static final int MOST_UNANSWERED = 20;
    private static final long PROBE_EVERY_MS = 1_000;

    private static final class Gap {
        final long sinceMs;
        long askAtMs;

        Gap(long nowMs) {
            sinceMs = nowMs;
            askAtMs = nowMs;
        }
    }

    private final Demuxer demuxer;
    private final int asker;
    private final Consumer<ByteBuffer> relay;
    /** By number, the oldest first. */
    private final Map<Integer, Gap> missing = new LinkedHashMap<>();

    private boolean running;
    private int stream;
    private int next;
    private int unanswered;
    private long probeAtMs = Long.MIN_VALUE;

    /** @param asker a random SSRC */
    RepairRequests(Demuxer demuxer, int asker, Consumer<ByteBuffer> relay) {
        this.demuxer = demuxer;
        this.asker = asker;
        this.relay = relay;
        demuxer.waitForRepairs(WAIT_MS);
    }

    void onDatagram(byte[] data, int length, long nowMs) {
        giveUpOld(nowMs);
        if (Retransmissions.isOne(data, length)) {
            onRepair(data, Retransmissions.unwrap(data, length, stream), nowMs);
            return;
        }
        if (TsDatagrams.isRtp(data, length)
                && TsDatagrams.hasPacketAt(data, length, TsDatagrams.firstPacketAt(data, length))) {
            follow(TsDatagrams.rtpSender(data), TsDatagrams.rtpSequence(data), nowMs);
        }
        demuxer.onDatagram(data, length, nowMs);
    }

    /** Call it once the socket has been read, and at least every 20 ms. */
    void ask(long nowMs) {
        giveUpOld(nowMs);
        List<Integer> due = new ArrayList<>();
        missing.forEach((number, gap) -> {
            if (nowMs >= gap.askAtMs) {
                gap.askAtMs = nowMs + REPEAT_MS;
                due.add(number);
            }
        });
        if (!due.isEmpty() && (isAnswered() || nowMs >= probeAtMs)) {
            probeAtMs = nowMs + PROBE_EVERY_MS;
            relay.accept(RtcpFeedback.request(asker, stream, due));
        }
    }

    /** It may be for another screen of the line. */
    private void onRepair(byte[] data, int length, long nowMs) {
        if (missing.remove(TsDatagrams.rtpSequence(data)) != null) {
            if (demuxer.awaits(TsDatagrams.rtpSequence(data))) {
                demuxer.meter.onRepair();
                demuxer.onDatagram(data, length, nowMs);
            }
            unanswered = 0;
            demuxer.waitForRepairs(WAIT_MS);
        }
    }

    private void follow(int sender, int number, long nowMs) {
        int ahead = (short) (number - next);
        if (!running || sender != stream || Math.abs(ahead) > MOST_MISSING) {
            missing.clear();
            running = true;
            stream = sender;
        } else if (ahead < 0) {
            missing.remove(number); // it was only overtaken
            return;
        } else {
            for (int skipped = 0; skipped < ahead && missing.size() < MOST_MISSING; skipped++) {
                missing.put((next + skipped) & 0xFFFF, new Gap(nowMs));
            }
        }
        next = number + 1;
    }

    private void giveUpOld(long nowMs) {
        int before = missing.size();
        if (before > 0 && missing.values().removeIf(gap -> nowMs - gap.sinceMs >= WAIT_MS)) {
            unanswered = Math.min(MOST_UNANSWERED, unanswered + before - missing.size());
            demuxer.waitForRepairs(isAnswered() ? WAIT_MS : 0);
        }
    }

    private boolean isAnswered() {
        return unanswered < MOST_UNANSWERED;
    }
}
