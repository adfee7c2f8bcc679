package tv.tiercast.client.receive;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tv.tiercast.protocol.ts.TsPackets;

/** One group's datagrams, each with the time at which it arrives. */
record Broadcast(List<Datagram> datagrams) {
    static final long FRAME_MS = 40;
    private static final int DATAGRAM_BYTES = 7 * TsPackets.BYTES;

    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Datagram(long atMs, byte[] bytes) {}

    /** Sends a stream at the pace of its own clock. */
    static Broadcast of(byte[] stream) {
        List<Datagram> datagrams = new ArrayList<>();
        long first = TsPackets.NO_TIME;
        long atMs = 0;
        for (int from = 0, at = 0; at < stream.length; at += TsPackets.BYTES) {
            long clock = TsPackets.clock(stream, at);
            if (clock != TsPackets.NO_TIME) {
                first = first == TsPackets.NO_TIME ? clock : first;
                atMs = MediaFrame.since(first, clock) / MediaFrame.TICKS_PER_MS;
            }
            int end = at + TsPackets.BYTES;
            if (end - from == DATAGRAM_BYTES || end == stream.length) {
                datagrams.add(new Datagram(atMs, Arrays.copyOfRange(stream, from, end)));
                from = end;
            }
        }
        return new Broadcast(datagrams);
    }

    /** Eight seconds of pictures that are filled with one letter, with a key frame every second. */
    static Broadcast lettered(char letter, long firstPts) {
        LoopbackHeadEnd head = new LoopbackHeadEnd();
        return head.send(
                firstPts, i -> head.programStep(i, firstPts, 1, String.valueOf(letter), LoopbackHeadEnd.VIDEO));
    }

    Broadcast later(long ms) {
        return new Broadcast(datagrams.stream()
                .map(each -> new Datagram(each.atMs + ms, each.bytes))
                .toList());
    }

    Broadcast between(long fromMs, long untilMs) {
        return new Broadcast(datagrams.stream()
                .filter(each -> each.atMs >= fromMs && each.atMs < untilMs)
                .toList());
    }

    /** What a player gets of a viewer that stays on this group. */
    byte[] played() {
        return play(this, Long.MAX_VALUE, 1);
    }

    /** The same for one that is assigned {@code next}, another tier of the channel, at {@code switchMs}. */
    byte[] splicedTo(Broadcast next, long switchMs) {
        return play(next, switchMs, 1);
    }

    byte[] changedTo(Broadcast otherChannel, long switchMs) {
        return play(otherChannel, switchMs, 2);
    }

    private byte[] play(Broadcast next, long switchMs, int nextChannel) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Splicer splicer = new Splicer(out::writeBytes);
        Demuxer first = new Demuxer(0);
        Demuxer second = new Demuxer(0);
        splicer.switchTo(first, 1);
        for (long nowMs = 0; nowMs < 9000; nowMs += 10) {
            deliver(first, nowMs);
            if (nowMs == switchMs) {
                splicer.switchTo(second, nextChannel);
            }
            if (nowMs >= switchMs) {
                next.deliver(second, nowMs);
            }
            splicer.advance(nowMs);
        }
        splicer.end(switchMs == Long.MAX_VALUE ? first : second);
        return out.toByteArray();
    }

    private void deliver(Demuxer to, long nowMs) {
        between(nowMs, nowMs + 10).datagrams.forEach(each -> to.onDatagram(each.bytes, each.bytes.length, nowMs));
    }
}
