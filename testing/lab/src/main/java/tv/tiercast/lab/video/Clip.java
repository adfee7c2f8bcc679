package tv.tiercast.lab.video;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * One of ffmpeg's transport streams, taken apart.
 *
 * @param tables the packets of its PAT and PMT
 */
record Clip(List<byte[]> tables, List<Frame> frames) {
    static final int VIDEO_PID = 0x100;

    private static final int PMT_PID = 0x1000;

    /** One PES packet. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Frame(byte[] bytes, boolean isKey) {}

    static Clip read(Path file) {
        byte[] data;
        try {
            data = Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<Integer, byte[]> tables = new TreeMap<>();
        List<Frame> frames = new ArrayList<>();
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        boolean isKey = false;
        for (int at = 0; at < data.length; at += TsPackets.BYTES) {
            int pid = TsPackets.pid(data, at);
            if (pid == 0 || pid == PMT_PID) {
                tables.put(pid, Arrays.copyOfRange(data, at, at + TsPackets.BYTES));
            } else if (pid == VIDEO_PID) {
                if (TsPackets.startsUnit(data, at)) {
                    if (frame.size() > 0) {
                        frames.add(new Frame(frame.toByteArray(), isKey));
                    }
                    frame.reset();
                    isKey = TsPackets.isRandomAccess(data, at);
                }
                int payloadAt = TsPackets.payloadAt(data, at);
                frame.write(data, payloadAt, at + TsPackets.BYTES - payloadAt);
            }
        }
        return new Clip(List.copyOf(tables.values()), frames);
    }
}
