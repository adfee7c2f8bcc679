package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tv.tiercast.client.receive.LoopbackHeadEnd.FRAME_TICKS;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlateTest {
    @TempDir
    Path folder;

    /** Each row is a type of video, a type of sound, its descriptors, and the ticks that one of its frames lasts. */
    @ParameterizedTest
    @CsvSource({"0x1B, 0x0F, '', 9600", "0x24, 0x06, 7a0100, 2880", "0x02, 0x03, '', 2160", "0x1B, 0x06, 6a0100, 2880"})
    void theBuiltInOneLoopsWithoutAGapInEachCodec(int videoType, int soundType, String descriptors, long soundTicks) {
        ProgramTrack video = LoopbackHeadEnd.track(videoType, 0x51, "");
        ProgramTrack sound = LoopbackHeadEnd.track(soundType, 0x52, descriptors);

        List<MediaFrame> played = play(Slate.builtIn(), video, sound);

        assertThat(stepsOf(video, played)).hasSizeGreaterThan(490).containsOnly(FRAME_TICKS);
        assertThat(stepsOf(sound, played)).hasSizeGreaterThan(180).containsOnly(soundTicks);
        assertThat(played.stream().filter(frame -> frame.leads() && frame.key)).hasSize(21);
    }

    @Test
    void anOperatorsLoopGetsTheBuiltInSilence() throws IOException {
        Path file = Files.write(
                folder.resolve("own.ts"), Broadcast.lettered('S', 1_000).played());
        ProgramTrack sound = LoopbackHeadEnd.track(0x03, 0x52, "");

        List<MediaFrame> played = play(Slate.read(file), VIDEO, sound);

        assertThat(LoopbackHeadEnd.letters(
                        played.stream().filter(MediaFrame::leads).toList()))
                .matches("S{490,}");
        assertThat(stepsOf(VIDEO, played)).containsOnly(FRAME_TICKS);
        assertThat(stepsOf(sound, played)).hasSizeGreaterThan(800);
    }

    @Test
    void aFileThatCannotBeLoopedIsRefusedWithTheCause() throws IOException {
        Path file = folder.resolve("own.ts");
        assertThatThrownBy(() -> Slate.read(file)).hasMessageContaining("there is no file");
        Files.writeString(file, "\u0089PNG".repeat(500));
        assertThatThrownBy(() -> Slate.read(file)).hasMessageContainingAll("own.ts", "not MPEG-TS");
        Files.write(file, Broadcast.lettered('S', 0).between(0, 100).played());
        assertThatThrownBy(() -> Slate.read(file)).hasMessageContaining("must last from 200 ms");
        Files.write(file, new byte[(8 << 20) + 1]);
        assertThatThrownBy(() -> Slate.read(file)).hasMessageContaining("more than 8 MiB");
    }

    /** For 20 s, in place of a program with these tracks. */
    private static List<MediaFrame> play(Slate slate, ProgramTrack... tracks) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Splicer splicer = new Splicer(out::writeBytes);
        splicer.showSlate(
                slate, new TsProgram(1, 1, tracks[0].pid(), LoopbackHeadEnd.hex(""), List.of(tracks), tracks[0]), 0);
        for (long nowMs = 0; nowMs < 20_000; nowMs += 20) {
            splicer.advance(nowMs);
        }
        return LoopbackHeadEnd.piecesOf(out.toByteArray(), MediaFrame.class);
    }

    private static List<Long> stepsOf(ProgramTrack track, List<MediaFrame> played) {
        long[] times = played.stream()
                .filter(frame -> frame.track.equals(track))
                .mapToLong(MediaFrame::pts)
                .toArray();
        return IntStream.range(1, times.length)
                .mapToObj(i -> MediaFrame.since(times[i - 1], times[i]))
                .toList();
    }
}
