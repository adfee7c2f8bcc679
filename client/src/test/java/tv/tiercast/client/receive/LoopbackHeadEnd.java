package tv.tiercast.client.receive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Writes a made-up transport stream, whose frames are filled with one letter. */
final class LoopbackHeadEnd {
    static final long FRAME_TICKS = Broadcast.FRAME_MS * MediaFrame.TICKS_PER_MS;
    static final int MAP_PID = 0x30;
    static final ProgramTrack VIDEO = track(0x1B, 0x100, "");

    private final ByteArrayOutputStream stream = new ByteArrayOutputStream();
    final Muxer muxer = new Muxer(new ImmediateOutlet(stream::writeBytes));

    /** Eight seconds, with the clock on {@link #VIDEO}'s PID. {@code step} writes each 40 ms, given by its number. */
    Broadcast send(long firstPts, IntConsumer step) {
        for (int i = 0; i < 8 * 25; i++) {
            muxer.writeClock(VIDEO.pid(), MediaFrame.wrapped(firstPts + i * FRAME_TICKS));
            step.accept(i);
        }
        return Broadcast.of(bytes());
    }

    byte[] bytes() {
        return stream.toByteArray();
    }

    /** Lists programs whose maps are all on {@link #MAP_PID}. */
    void list(int... numbers) {
        ByteBuffer body = ByteBuffer.allocate(4 * numbers.length);
        IntStream.of(numbers).forEach(number -> body.putShort((short) number).putShort((short) (0xE000 | MAP_PID)));
        muxer.writeSection(0, Sections.table(TsProgram.ASSOCIATION_TABLE, 77, 0, body.array()));
    }

    void map(int number, ProgramTrack... tracks) {
        muxer.writeSection(MAP_PID, mapOf(number, tracks));
    }

    /** The clock is on the first track. */
    static byte[] mapOf(int number, ProgramTrack... tracks) {
        TsProgram program =
                new TsProgram(77, number, tracks[0].pid(), hex("0504 43554549"), List.of(tracks), tracks[0]);
        return Sections.table(TsProgram.MAP_TABLE, number, 0, program.mapBody(pid -> pid));
    }

    /** @param units what the frame starts with, in hexadecimal */
    void frame(ProgramTrack track, long pts, char letter, boolean marked, String units) {
        byte[] bytes = new byte[track.isVideo() ? 3000 : 300];
        Arrays.fill(bytes, (byte) letter);
        ByteBuffer.wrap(bytes)
                .putInt(track.isVideo() ? 0x1E0 : 0x1C0)
                .putShort((short) (track.isVideo() ? 0 : bytes.length - MediaFrame.PREFIX_BYTES))
                .put(hex("808005 2100000000" + units));
        TsProgram program = new TsProgram(0, 0, 0, hex(""), List.of(track), track);
        new MediaFrame(program, track, bytes, marked, 0).restamp(pts, pts);
        muxer.writeUnit(track.pid(), bytes, marked);
    }

    /** Step {@code i} of a program: its tables and a key frame once a second, and a frame on each track. */
    void programStep(int i, long firstPts, int number, String letters, ProgramTrack... tracks) {
        if (i % 25 == 0) {
            list(number);
            map(number, tracks);
        }
        for (int track = 0; track < letters.length(); track++) {
            frame(
                    tracks[track],
                    MediaFrame.wrapped(firstPts + i * FRAME_TICKS),
                    letters.charAt(track),
                    i % 25 == 0,
                    "");
        }
    }

    static ProgramTrack track(int type, int pid, String descriptors) {
        return new ProgramTrack(type, pid, hex(descriptors));
    }

    static ProgramTrack sound(int type, int pid, String language) {
        return track(type, pid, "0a04" + HexFormat.of().formatHex(language.getBytes(ISO_8859_1)) + "00");
    }

    static ByteBuffer hex(String text) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(text.replace(" ", "")));
    }

    /** Takes apart what a player was given, which must have no gap in its counters. */
    static <T> List<T> piecesOf(byte[] output, Class<T> kind) {
        Demuxer demuxer = new Demuxer(0);
        demuxer.onDatagram(output, output.length, 0);
        demuxer.flush();
        assertThat(demuxer.meter.take(1000).lossPpm()).as("gaps in continuity").isZero();
        return demuxer.pieces.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** The letters of the frames on one PID. */
    static String lettersOn(int pid, byte[] output) {
        return letters(piecesOf(output, MediaFrame.class).stream()
                .filter(frame -> frame.track.pid() == pid)
                .toList());
    }

    static String letters(List<MediaFrame> frames) {
        StringBuilder letters = new StringBuilder();
        frames.forEach(frame -> letters.append((char) frame.bytes[frame.bytes.length - 1]));
        return letters.toString();
    }
}
