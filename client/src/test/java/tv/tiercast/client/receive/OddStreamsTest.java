package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.FRAME_TICKS;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;
import static tv.tiercast.client.receive.LoopbackHeadEnd.hex;
import static tv.tiercast.client.receive.LoopbackHeadEnd.piecesOf;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ts.KeyFrames;
import tv.tiercast.protocol.ts.TsPackets;

/** Streams with a flaw or an unusual form, which other players get through. */
class OddStreamsTest {
    private static final ProgramTrack SOUND = LoopbackHeadEnd.sound(0x0F, 0x101, "eng");
    private static final ProgramTrack AV1 = LoopbackHeadEnd.track(0x06, 0x100, "0504 41563031");
    private static final long HOUR_TICKS = 3_600_000 * MediaFrame.TICKS_PER_MS;

    private final LoopbackHeadEnd head = new LoopbackHeadEnd();

    @Test
    void soundThatJumpsBeforeItsPictureStaysOnTheTimeLine() {
        byte[] output = head.send(0, i -> {
                    head.programStep(i, i < 100 ? 0 : HOUR_TICKS, 1, "A", VIDEO, SOUND);
                    head.frame(SOUND, i * FRAME_TICKS + (i < 100 ? 0 : HOUR_TICKS), 's', true, "");
                })
                .played();

        List<Long> sound = piecesOf(output, MediaFrame.class).stream()
                .filter(frame -> frame.track.isSound())
                .map(MediaFrame::pts)
                .toList();
        assertThat(sound).hasSizeGreaterThan(195).isSorted().allMatch(pts -> pts < HOUR_TICKS);
    }

    @Test
    void anEncoderThatRestartsHalfASecondBackStaysOnTheTimeLine() {
        byte[] output = head.send(0, i -> head.programStep(i, i < 100 ? 12 * FRAME_TICKS : 0, 1, "As", VIDEO, SOUND))
                .played();

        assertThat(piecesOf(output, MediaFrame.class))
                .filteredOn(frame -> frame.track.isVideo())
                .extracting(MediaFrame::pts)
                .hasSizeGreaterThan(195)
                .isSorted();
    }

    @Test
    void oneWrongDecodingTimeHarmsNoOtherPicture() {
        TimeLine time = new TimeLine();
        for (int i = 1; i < 10; i++) {
            MediaFrame frame = frame(VIDEO, "000001e0 0000 80c00a 3100000000 1100000000", true);
            frame.restamp((i + 1) * FRAME_TICKS, i * FRAME_TICKS + (i == 4 ? HOUR_TICKS : 0));
            if (i == 1) {
                time.enterAt(frame, TsPackets.NO_TIME);
            }
            time.place(frame, VIDEO.pid());
            assertThat(frame.dts()).isBetween((i - 1) * FRAME_TICKS, i * FRAME_TICKS);
        }
    }

    @Test
    void soundPlaysThoughTheListedPictureIsNotSent() {
        byte[] output = head.send(0, i -> {
                    head.programStep(i, 0, 1, "", VIDEO, SOUND);
                    head.frame(SOUND, i * FRAME_TICKS, 's', true, "");
                })
                .played();

        assertThat(piecesOf(output, MediaFrame.class)).hasSizeGreaterThan(100);
    }

    @Test
    void aPictureThatBeginsLateIsPlayedFromAKeyFrame() {
        byte[] output = head.send(0, i -> {
                    head.programStep(i, 0, 1, i < 110 ? "" : "A", VIDEO, SOUND);
                    head.frame(SOUND, i * FRAME_TICKS, 's', true, "");
                })
                .played();

        assertThat(piecesOf(output, MediaFrame.class))
                .filteredOn(frame -> frame.track.isVideo())
                .hasSize(75)
                .first()
                .matches(frame -> frame.key);
    }

    @Test
    void aPictureWithAPrivateStreamIdIsAKeyFrameOnlyIfItIsMarked() {
        String picture = "000001bd 0000 808005 2100000000 00000112";
        assertThat(frame(AV1, picture, false).key).isFalse();
        assertThat(frame(AV1, picture, true).key).isTrue();

        head.muxer.writeUnit(
                SOUND.pid(), hex("000001bd 0000 808005 2100000000 0b770000").array(), true);
        assertThat(KeyFrames.startsInDatagram(head.bytes(), head.bytes().length))
                .isFalse();
        head.muxer.writeUnit(AV1.pid(), hex(picture).array(), true);
        assertThat(KeyFrames.startsInDatagram(head.bytes(), head.bytes().length))
                .isTrue();
    }

    @Test
    void aPictureWhoseLengthHasWrappedIsWhole() {
        byte[] picture = new byte[70_000];
        ByteBuffer.wrap(picture).putInt(0x1E0).putShort((short) (picture.length - MediaFrame.PREFIX_BYTES));
        head.programStep(0, 0, 1, "", VIDEO);
        head.muxer.writeUnit(VIDEO.pid(), picture, true);

        assertThat(piecesOf(head.bytes(), MediaFrame.class))
                .singleElement()
                .matches(frame -> frame.bytes.length == picture.length);
    }

    private static MediaFrame frame(ProgramTrack track, String bytes, boolean marked) {
        TsProgram program = new TsProgram(0, 0, 0, hex(""), List.of(track), track);
        return new MediaFrame(program, track, hex(bytes).array(), marked, 0);
    }
}
