package tv.tiercast.relay.start;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.protocol.relay.TailPart;
import tv.tiercast.protocol.ts.KeyFrames;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;

/** One tier's last seconds, in the datagrams that they came in. Any thread may use it. */
final class TierTail {
    /** A player could not start from an older one by the time that it had it. */
    private static final long OLDEST_KEY_MS = TierCache.KEEP_MS - 300;
    /** Tables and ECMs come at least this often. */
    private static final long TABLES_MS = 500;

    private static final int MOST_TABLE_BYTES = 300 * TsPackets.BYTES;
    /** Those seconds of 40 Mbit/s. */
    private static final int MOST_BYTES = 16 << 20;

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Kept(byte[] data, long atMs) {}

    private final NavigableMap<Long, Kept> byNumber = new TreeMap<>();
    private long next = 1;
    private long key;
    private long bytes;
    private int source;

    /** Of several senders, the first counts until it falls silent. */
    synchronized void add(int from, byte[] data, int length, long nowMs) {
        forgetOld(nowMs);
        source = byNumber.isEmpty() ? from : source;
        if (from == source) {
            key = KeyFrames.startsInDatagram(data, length) ? next : key;
            byNumber.put(next++, new Kept(Arrays.copyOf(data, length), nowMs));
            bytes += length;
        }
    }

    /** @param from the number of a datagram, or 0 for the newest key frame with the tables that came ahead of it */
    synchronized void read(long from, int mostBytes, long nowMs, TailPart.Builder part) {
        forgetOld(nowMs);
        long first = from == 0 ? key : from;
        Kept start = byNumber.get(first);
        if (from == 0 ? start == null || nowMs - start.atMs > OLDEST_KEY_MS : start == null && from != next) {
            return;
        }
        int left = mostBytes;
        if (from == 0 && start != null) {
            ByteString tables = tablesBefore(first, start.atMs - TABLES_MS);
            part.addDatagrams(tables).addAgesMs((int) (nowMs - start.atMs));
            left -= tables.size();
        }
        for (Kept each : byNumber.tailMap(first, true).values()) {
            left -= each.data.length;
            if (left < 0) {
                break;
            }
            part.addDatagrams(UnsafeByteOperations.unsafeWrap(each.data)).addAgesMs((int) (nowMs - each.atMs));
            first++;
        }
        part.setNext(first);
    }

    synchronized void forgetOld(long nowMs) {
        while (!byNumber.isEmpty()
                && (bytes > MOST_BYTES || nowMs - byNumber.firstEntry().getValue().atMs > OLDEST_KEY_MS + TABLES_MS)) {
            bytes -= byNumber.pollFirstEntry().getValue().data.length;
        }
    }

    /** Without DVB's programme information, which is bulky and can wait. */
    private ByteString tablesBefore(long number, long sinceMs) {
        ByteString.Output tables = ByteString.newOutput();
        BitSet pids = new BitSet();
        for (Kept each : byNumber.headMap(number, false).values()) {
            byte[] data = each.data;
            for (int at = TsDatagrams.firstPacketAt(data, data.length);
                    each.atMs >= sinceMs
                            && tables.size() < MOST_TABLE_BYTES
                            && TsDatagrams.hasPacketAt(data, data.length, at);
                    at += TsPackets.BYTES) {
                int pid = TsPackets.pid(data, at);
                if (TsPackets.startsUnit(data, at) && TsPackets.hasContent(data, at) && pid >> 4 != 1) {
                    pids.set(pid, !TsPackets.startsFrame(data, at) && !TsPackets.isScrambled(data, at));
                }
                if (pids.get(pid)) {
                    tables.write(data, at, TsPackets.BYTES);
                }
            }
        }
        return tables.toByteString();
    }
}
