package tv.tiercast.protocol.ts;

import static tv.tiercast.protocol.ts.TsPackets.BYTES;

import com.google.common.collect.EvictingQueue;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/**
 * Turns one group's datagrams into transport stream packets, each whole and given once, and tells the meter what is
 * missing. Without RTP, a packet may straddle datagrams. Viewers and forwarders both count loss with it, so that the same
 * gaps give the same figure.
 */
public final class PacketReader {
    /** What a datagram of RTP counts as. */
    public static final int PACKETS_PER_DATAGRAM = 7;

    /** RTP numbers its datagrams. Bare MPEG-TS counts each PID's packets modulo 16, so a long burst reads as a shorter one. */
    public interface Meter {
        /** Of one datagram: its bytes of stream, the packets that count towards loss, and those missing before them. */
        void count(int streamBytes, int packets, int missing);
    }

    /** Few, since filler repeats every 16 datagrams, and after a loss would be taken for a repeat. */
    private static final int DATAGRAMS_REMEMBERED = 4;

    /** Packets are taken to start where this many sync bytes are in step, or as many as the datagram has room for. */
    private static final int SYNCS_IN_STEP = 3;

    /** The last packet of one PID. */
    private static final class Track {
        final int pid;
        int continuity = -1;
        int payload;

        Track(int pid) {
            this.pid = pid;
        }
    }

    private final Meter meter;
    private final ObjIntConsumer<byte[]> sink;
    private final Map<Integer, Track> tracks = new HashMap<>();
    private final Queue<Integer> lastDatagrams = EvictingQueue.create(DATAGRAMS_REMEMBERED);
    private final RtpSorter rtp = new RtpSorter(this::onRtp);
    private final CRC32C checksum = new CRC32C();
    private final byte[] straddling = new byte[BYTES];
    /** Most packets follow one of the same PID. */
    private Track lastTrack = new Track(TsPackets.NULL_PID);

    private int straddled;
    private int counted;
    private int missing;
    private int malformed;

    /** @param sink is shown each packet, as an array and the index where it starts */
    public PacketReader(Meter meter, ObjIntConsumer<byte[]> sink) {
        this.meter = meter;
        this.sink = sink;
    }

    public void onDatagram(byte[] data, int length, long nowMs) {
        // The rest of a straddling packet may look like an RTP header.
        boolean goesOn = straddled > 0 && isInStep(data, length, BYTES - straddled);
        int behindHeader = TsDatagrams.firstPacketAt(data, length);
        if (!goesOn && behindHeader > 0 && TsDatagrams.hasPacketAt(data, length, behindHeader)) {
            rtp.onDatagram(data, length, nowMs);
        } else if (!isRepeat(data, length)) {
            rtp.end();
            counted = 0;
            missing = 0;
            int first = goesOn ? finishStraddling(data, length) : findFirstPacket(data, length);
            if (first < length || !goesOn) {
                malformed += first == length ? 1 : 0;
                int end = readPackets(data, length, first);
                straddled = end < length && data[end] == TsPackets.SYNC ? length - end : 0;
                System.arraycopy(data, end, straddling, 0, straddled);
            }
            meter.count(length, counted, missing);
        }
    }

    /** A missing RTP datagram is waited for this long. With 0, only as long as one may be overtaken. */
    public void waitForRepairs(long ms) {
        rtp.waitForRepairs(ms);
    }

    /** Whether later RTP datagrams wait for the one with this number. */
    public boolean awaits(int number) {
        return rtp.awaits(number);
    }

    /** How many damaged packets it has dropped since the last call. A datagram in which it found no packet counts as one. */
    public int takeMalformed() {
        int count = malformed;
        malformed = 0;
        return count;
    }

    /** Gives the packets that wait for an overtaken datagram. */
    public void flush() {
        rtp.flush();
    }

    private void onRtp(byte[] data, int length, int lostDatagrams) {
        int first = TsDatagrams.firstPacketAt(data, length);
        straddled = 0;
        int unused = readPackets(data, length, first);
        meter.count(length - first, PACKETS_PER_DATAGRAM, lostDatagrams * PACKETS_PER_DATAGRAM);
    }

    /** Padding and filler make equal datagrams too, but their counters follow on from the last. */
    private boolean isRepeat(byte[] data, int length) {
        int sum = sumOf(data, 0, length);
        if (!lastDatagrams.contains(sum)) {
            lastDatagrams.add(sum);
            return false;
        }
        for (int at = findFirstPacket(data, length); at + BYTES <= length; at += BYTES) {
            if (TsPackets.hasContent(data, at)) {
                return skippedBefore(data, at) != 0;
            }
        }
        return straddled > 0 && !isInStep(data, length, BYTES - straddled);
    }

    /** Returns how much of the datagram that took. */
    private int finishStraddling(byte[] data, int length) {
        int taken = Math.min(length, BYTES - straddled);
        System.arraycopy(data, 0, straddling, straddled, taken);
        straddled = (straddled + taken) % BYTES;
        if (straddled == 0) {
            onPacket(straddling, 0);
        }
        return taken;
    }

    /** Returns {@code length} if there is none. A lone sync byte is believed only at the very start. */
    private static int findFirstPacket(byte[] data, int length) {
        for (int at = 0; at == 0 || at < Math.min(BYTES, length - BYTES); at++) {
            if (isInStep(data, length, at)) {
                return at;
            }
        }
        return length;
    }

    private static boolean isInStep(byte[] data, int length, int first) {
        for (int at = first; at < Math.min(length, first + SYNCS_IN_STEP * BYTES); at += BYTES) {
            if (data[at] != TsPackets.SYNC) {
                return false;
            }
        }
        return true;
    }

    /** Returns where the last whole packet ends. */
    private int readPackets(byte[] data, int length, int first) {
        int at = first;
        for (; at + BYTES <= length; at += BYTES) {
            onPacket(data, at);
        }
        return at;
    }

    private void onPacket(byte[] data, int at) {
        if (data[at] != TsPackets.SYNC || TsPackets.isDamaged(data, at)) {
            malformed++;
            return;
        }
        if (TsPackets.hasContent(data, at)) {
            Track track = trackOf(data, at);
            int payload = sumOf(data, TsPackets.payloadAt(data, at), at + BYTES);
            boolean sameCount = track.continuity == TsPackets.continuity(data, at);
            if (sameCount && payload == track.payload) {
                return; // a sender may send a packet twice (ISO/IEC 13818-1, 2.4.3.3)
            }
            if (track.continuity >= 0 && !sameCount && !TsPackets.isDiscontinuous(data, at)) {
                missing += skippedBefore(data, at);
            }
            counted++;
            track.continuity = TsPackets.continuity(data, at);
            track.payload = payload;
        }
        sink.accept(data, at);
    }

    private int skippedBefore(byte[] data, int at) {
        return (TsPackets.continuity(data, at) - trackOf(data, at).continuity - 1) & 0xF;
    }

    private Track trackOf(byte[] data, int at) {
        int pid = TsPackets.pid(data, at);
        if (lastTrack.pid != pid) {
            lastTrack = tracks.computeIfAbsent(pid, Track::new);
        }
        return lastTrack;
    }

    private int sumOf(byte[] data, int from, int until) {
        checksum.reset();
        checksum.update(data, from, until - from);
        return (int) checksum.getValue();
    }
}
