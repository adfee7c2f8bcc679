package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.FRAME_TICKS;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;
import static tv.tiercast.client.receive.LoopbackHeadEnd.hex;
import static tv.tiercast.client.receive.LoopbackHeadEnd.lettersOn;
import static tv.tiercast.client.receive.LoopbackHeadEnd.piecesOf;
import static tv.tiercast.client.receive.LoopbackHeadEnd.track;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.receive.StreamPiece.ClockReading;
import tv.tiercast.client.receive.StreamPiece.Cue;
import tv.tiercast.client.receive.StreamPiece.Opaque;
import tv.tiercast.protocol.ts.TsPackets;

/** What broadcast streams have and a plain encoder's lack. */
class RealStreamsTest {
    private static final ProgramTrack OTHER_VIDEO = track(0x1B, 0x200, "");
    private static final int INFORMATION_PID = 0x12;

    private final LoopbackHeadEnd head = new LoopbackHeadEnd();

    @ParameterizedTest
    @CsvSource({"1, 1, A", "2, 2, B", "1, 2, A", "2, 1, B", "9, 2, B", "3, 1, A"})
    void theFirstListedProgramThatIsSentPlaysAlone(int first, int second, String letter) {
        byte[] output = head.send(0, i -> {
                    if (i % 10 == 0) {
                        head.list(first, second);
                        // Program 3 has only its map, and 9 has nothing. One packet holds all the maps.
                        byte[] maps = Bytes.concat(
                                LoopbackHeadEnd.mapOf(3, track(0x1B, 0x300, "")),
                                LoopbackHeadEnd.mapOf(2, OTHER_VIDEO),
                                LoopbackHeadEnd.mapOf(1, VIDEO));
                        head.muxer.writeSection(LoopbackHeadEnd.MAP_PID, maps);
                    }
                    head.frame(OTHER_VIDEO, i * FRAME_TICKS, 'B', i % 25 == 0, "");
                    head.frame(VIDEO, i * FRAME_TICKS, 'A', i % 25 == 0, "");
                })
                .played();

        assertThat(LoopbackHeadEnd.letters(piecesOf(output, MediaFrame.class))).isEqualTo(letter.repeat(200));
        assertThat(pidsIn(output)).containsExactly(0, letter.equals("A") ? 0x100 : 0x200, OutputPids.MAP_PID);
    }

    @Test
    void aTierThatStillListsItsMultiplexIsJoinedWithoutALostPicture() {
        Broadcast low = head.send(0, i -> {
            head.list(9, 2);
            head.map(2, VIDEO);
            head.frame(VIDEO, i * FRAME_TICKS, 'L', i % 25 == 0, "");
        });

        byte[] output = Broadcast.lettered('H', 0).splicedTo(low, 2950);

        assertThat(lettersOn(VIDEO.pid(), output)).isEqualTo("H".repeat(75) + "L".repeat(125));
    }

    @Test
    void aProgramThatIsRenumberedAndMovedPlaysOnWhereItWas() {
        byte[] output = head.send(
                        0,
                        i -> head.programStep(
                                i, 0, i < 100 ? 1 : 2, i < 100 ? "A" : "B", i < 100 ? VIDEO : OTHER_VIDEO))
                .played();

        assertThat(lettersOn(VIDEO.pid(), output)).isEqualTo("A".repeat(100) + "B".repeat(100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keyFramesAreKnownByTheirHeadersWhateverIsMarked(boolean marked) {
        Broadcast stream = head.send(0, i -> {
            head.list(1);
            head.map(1, VIDEO);
            head.frame(
                    VIDEO,
                    i * FRAME_TICKS,
                    i < 50 ? 'x' : 'A',
                    marked,
                    i % 50 == 0 ? "00000167 00000165 88" : "00000141 9a");
        });

        assertThat(lettersOn(VIDEO.pid(), stream.between(300, 9000).played())).isEqualTo("A".repeat(150));
    }

    @Test
    void onlyTheOpenGroupThatIsEnteredHasItsLinkBroken() {
        ProgramTrack hevc = track(0x24, VIDEO.pid(), "");
        byte[] output = head.send(0, i -> {
                    head.list(1);
                    head.map(1, hevc);
                    head.frame(hevc, i * FRAME_TICKS, 'A', true, i % 25 == 0 ? "0000012a01 0000012a01" : "0000010201");
                })
                .played();
        assertThat(piecesOf(output, MediaFrame.class).stream().filter(frame -> frame.key))
                .extracting(frame -> (frame.bytes[17] >> 1) + " " + (frame.bytes[22] >> 1))
                .startsWith("16 16", "21 21", "21 21");
    }

    @Test
    void theClockOfARadioServiceComesAsOftenAsItWasSent() {
        ProgramTrack radio = track(0x03, VIDEO.pid(), "");
        byte[] output = head.send(0, i -> {
                    if (i % 5 == 0) {
                        head.programStep(i, 0, 1, "R", radio);
                    }
                })
                .played();

        assertThat(piecesOf(output, ClockReading.class))
                .extracting(ClockReading::ticks)
                .containsExactlyElementsOf(
                        IntStream.range(0, 200).mapToObj(i -> i * FRAME_TICKS).toList());
    }

    @Test
    void whatIsNotUnderstoodPassesThroughUnderTheServicesOwnNumber() {
        byte[] signalling = Sections.table(0x74, 16, 0, new byte[400]);
        byte[] information = Sections.table(0x4E, 4711, 0, new byte[30]);
        ProgramTrack application = track(0x05, 0x123, "6f00");
        byte[] output = head.send(0, i -> {
                    head.programStep(i, 0, 4711, "A", VIDEO, application);
                    if (i == 60) {
                        head.muxer.writeSection(application.pid(), signalling);
                        head.muxer.writeSection(INFORMATION_PID, information);
                    }
                })
                .played();

        Sections sections = new Sections();
        List<Opaque> passed = piecesOf(output, Opaque.class);
        assertThat(passed).extracting(Opaque::pid).containsExactly(0x123, 0x123, 0x123, INFORMATION_PID);
        assertThat(passed.stream().flatMap(each -> sections.onPacket(each.packet(), 0).stream()))
                .containsExactly(signalling, information);
        assertThat(passed.get(0).program())
                .isEqualTo(new TsProgram(77, 4711, 0x100, hex("0504 43554549"), List.of(VIDEO, application), VIDEO));
    }

    @Test
    void anotherTiersProgrammeInformationNamesTheProgramThatThePlayerHas() {
        LoopbackHeadEnd lower = new LoopbackHeadEnd();
        Broadcast other = lower.send(0, i -> {
            lower.programStep(i, 0, 0x2002, "B", VIDEO);
            if (i == 150) {
                lower.muxer.writeSection(0x11, services("2003 fc8001 00 2002 fc8000 0001 fc8000"));
                lower.muxer.writeSection(INFORMATION_PID, events(0x4E, 0x2002));
                lower.muxer.writeSection(INFORMATION_PID, events(0x4F, 0x2002));
            }
        });

        Sections sections = new Sections();
        assertThat(piecesOf(Broadcast.lettered('A', 0).splicedTo(other, 2500), Opaque.class).stream()
                        .flatMap(each -> sections.onPacket(each.packet(), 0).stream()))
                .containsExactly(
                        services("2003 fc8001 00 0001 fc8000 2002 fc8000"), events(0x4E, 1), events(0x4F, 0x2002));
    }

    private static byte[] services(String list) {
        return Sections.table(0x42, 77, 0, hex("0001 ff" + list).array());
    }

    private static byte[] events(int table, int service) {
        return Sections.table(
                table, service, 0, hex("004d 0001 004e" + "00".repeat(300)).array());
    }

    @Test
    void aCueMovesWithItsPictures() {
        long start = 5_000_000;
        ProgramTrack cues = track(ProgramTrack.CUES, 0x140, "");
        Broadcast other = head.send(start, i -> {
            head.programStep(i, start, 1, "X", VIDEO, cues);
            if (i == 150) {
                head.muxer.writeSection(
                        cues.pid(),
                        Sections.sealed(HexFormat.of().parseHex("fc3011000000000064" + "00fff00000000000000000")));
            }
        });

        byte[] output = Broadcast.lettered('A', 0).between(0, 2500).changedTo(other, 2500);

        List<MediaFrame> frames = piecesOf(output, MediaFrame.class);
        long shift = frames.get(frames.size() - 1).pts() - (start + 199 * FRAME_TICKS);
        assertThat(shift).isNegative();
        assertThat(piecesOf(output, Cue.class))
                .extracting(cue -> ByteBuffer.wrap(cue.section()).getLong(1) & 0xFF_FFFF_FFFFL)
                .containsExactly(MediaFrame.wrapped(100 + shift));
    }

    @Test
    void itNamesWhatKeepsThePictureAway() {
        head.frame(VIDEO, 0, 'A', false, "");
        assertThat(obstacleIn(new byte[1316])).isEqualTo("it is not MPEG-TS");
        assertThat(obstacleIn(head.bytes())).contains("list no program");
        head.programStep(0, 0, 1, "A", VIDEO);
        byte[] stream = head.bytes();
        assertThat(obstacleIn(stream)).isEqualTo("it has no key frames");
        for (int last = 1; last <= 3; last++) {
            stream[stream.length - last * TsPackets.BYTES + 3] |= (byte) 0x80;
        }
        assertThat(obstacleIn(stream)).isEqualTo("it is scrambled, and has no clock");
    }

    private static String obstacleIn(byte[] stream) {
        Demuxer demuxer = new Demuxer(0);
        demuxer.onDatagram(stream, stream.length, 0);
        return demuxer.obstacle();
    }

    private static int[] pidsIn(byte[] output) {
        int[] pids = new int[output.length / TsPackets.BYTES];
        Arrays.setAll(pids, i -> TsPackets.pid(output, i * TsPackets.BYTES));
        return IntStream.of(pids).distinct().sorted().toArray();
    }
}
