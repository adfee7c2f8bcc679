package tv.tiercast.client.receive;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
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
        Program program = new Program(0x100, List.of(new Program.Track(0x1B, 0x100, ByteBuffer.allocate(0))));
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        Muxer muxer = new Muxer(stream::writeBytes);
        for (int i = 0; i < 8 * 25; i++) {
            byte[] bytes = new byte[3000];
            Arrays.fill(bytes, (byte) letter);
            ByteBuffer.wrap(bytes).putInt(0x1E0).putInt(0x8080).put((byte) 5).put((byte) 0x21);
            long pts = MediaFrame.wrapped(firstPts + i * FRAME_MS * MediaFrame.TICKS_PER_MS);
            MediaFrame frame = new MediaFrame(program, 0, bytes, i % 25 == 0, pts, 0);
            frame.restamp(pts, pts);
            muxer.write(frame, pts);
        }
        return of(stream.toByteArray());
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

    /** What a player gets of a viewer that starts on this group, and is assigned {@code next} at {@code switchMs}. */
    byte[] splicedTo(Broadcast next, long switchMs) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Splicer splicer = new Splicer(out::writeBytes);
        Demuxer first = new Demuxer();
        Demuxer second = new Demuxer();
        splicer.switchTo(first);
        for (long nowMs = 0; nowMs < 9000; nowMs += 10) {
            deliver(first, nowMs);
            if (nowMs == switchMs) {
                splicer.switchTo(second);
            }
            if (nowMs >= switchMs) {
                next.deliver(second, nowMs);
            }
            splicer.advance(nowMs);
        }
        splicer.end(second);
        return out.toByteArray();
    }

    private void deliver(Demuxer to, long nowMs) {
        between(nowMs, nowMs + 10).datagrams.forEach(each -> to.onDatagram(each.bytes, each.bytes.length, nowMs));
    }
}
