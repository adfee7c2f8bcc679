package tv.tiercast.client.receive;

import java.util.Arrays;
import tv.tiercast.client.Measurement;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Measures one group's rate and loss. RTP numbers its datagrams. Bare MPEG-TS only counts each PID's packets modulo 16,
 * and padding not at all, so there a long burst reads as a shorter one.
 */
final class LossMeter {
    private static final int PACKETS_PER_DATAGRAM = 7;

    /** An RTP number that is further off than this is a sender's restart, as in RFC 3550. */
    private static final int MOST_LOST = 3_000;

    private static final int MOST_LATE = 100;

    private final byte[] continuity = new byte[TsPackets.NULL_PID];
    private int sequence = -1;
    private long sinceMs;
    private long bytes;
    private long counted;
    private long lost;
    private long bursts;

    LossMeter(long nowMs) {
        sinceMs = nowMs;
        Arrays.fill(continuity, (byte) -1);
    }

    /** Returns false for a datagram that was repeated or overtaken, which is of no use. */
    boolean onDatagram(byte[] data, int length) {
        int first = TsDatagrams.firstPacketAt(data, length);
        int missing = TsDatagrams.isRtp(data, length) ? missingByRtp(data) : missingByContinuity(data, length);
        if (missing < 0) {
            return false;
        }
        bytes += Math.max(0, length - first);
        lost += missing;
        bursts += missing > 0 ? 1 : 0;
        return true;
    }

    /** What was seen since the last call. */
    Measurement take(long nowMs) {
        long lostDatagrams = (lost + PACKETS_PER_DATAGRAM - 1) / PACKETS_PER_DATAGRAM;
        Measurement seen = new Measurement(
                Measurement.UNKNOWN,
                (int) (bytes * 8 / Math.max(1, nowMs - sinceMs)),
                (int) (lost * 1_000_000 / Math.max(1, lost + counted)),
                bursts == 0 ? 0 : (int) Math.max(1, lostDatagrams / bursts));
        sinceMs = nowMs;
        bytes = 0;
        counted = 0;
        lost = 0;
        bursts = 0;
        return seen;
    }

    private int missingByRtp(byte[] data) {
        int gap = sequence < 0 ? 0 : (short) (TsDatagrams.rtpSequence(data) - sequence - 1);
        if (gap < 0 && gap >= -MOST_LATE) {
            return -1;
        }
        sequence = TsDatagrams.rtpSequence(data);
        counted += PACKETS_PER_DATAGRAM;
        return gap < 0 || gap > MOST_LOST ? 0 : gap * PACKETS_PER_DATAGRAM;
    }

    private int missingByContinuity(byte[] data, int length) {
        int missing = 0;
        for (int at = 0; TsDatagrams.hasPacketAt(data, length, at); at += TsPackets.BYTES) {
            int pid = TsPackets.pid(data, at);
            if (pid == TsPackets.NULL_PID || TsPackets.payloadAt(data, at) == at + TsPackets.BYTES) {
                continue;
            }
            int count = TsPackets.continuity(data, at);
            if (continuity[pid] >= 0 && continuity[pid] != count && !TsPackets.isDiscontinuous(data, at)) {
                missing += (count - continuity[pid] - 1) & 0xF;
            }
            continuity[pid] = (byte) count;
            counted++;
        }
        return missing;
    }
}
