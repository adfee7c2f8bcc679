package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ffmpeg encodes tiers that differ in size, PIDs and B-frames, and decodes what is spliced of them. */
@Tag("linux")
class DecodedSpliceIT {
    private static final int PICTURES = 150;

    @TempDir
    private static Path folder;

    private static Tier high;
    private static Tier low;

    /** @param pictures each as its timestamp and the checksum of its pixels */
    private record Tier(Broadcast sent, List<String> pictures) {}

    @BeforeAll
    static void encodeTiers() throws Exception {
        high = encode("-s 320x180 -bf 2 -mpegts_start_pid 300 -output_ts_offset 10");
        low = encode("-s 160x90 -bf 0 -mpegts_start_pid 700 -mpegts_pmt_start_pid 99 -output_ts_offset 10");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 200", "true, -200", "false, 0", "false, 200", "false, -200"})
    void everyPictureOfAnOverlapEqualsACleanDecode(boolean down, int lagMs) throws Exception {
        Tier from = down ? high : low;
        Tier to = down ? low : high;

        byte[] spliced = from.sent.later(200).splicedTo(to.sent.later(200 + lagMs), 2700);

        assertThat(decode(spliced, "v"))
                .isEqualTo(Stream.concat(
                                from.pictures.stream().limit(75),
                                to.pictures.stream().skip(75))
                        .toList());
        assertThat(times(decode(spliced, "a"))).isSorted().doesNotHaveDuplicates();
        assertThat(decode(spliced, "a").size()).as("frames of sound, of 250").isGreaterThan(240);
    }

    @Test
    void aSwapAtAnyMomentFreezesButShowsNoGarbage() throws Exception {
        List<String> shown = decode(high.sent.between(0, 2500).splicedTo(low.sent, 2500), "v");

        int before = shown.size() - 75;
        assertThat(before).isGreaterThan(58);
        assertThat(shown.subList(0, before)).isSubsetOf(high.pictures);
        assertThat(shown.subList(before, shown.size())).isEqualTo(low.pictures.subList(75, PICTURES));
    }

    @Test
    void aChannelWithAnEarlierClockPlaysOn() throws Exception {
        Tier other = encode("-s 160x90 -vf hflip");

        List<String> shown = decode(high.sent.between(0, 2500).changedTo(other.sent, 2500), "v");

        assertThat(times(shown)).isSorted().doesNotHaveDuplicates();
        assertThat(shown.get(shown.size() - 1))
                .endsWith(other.pictures.get(PICTURES - 1).split(" ", -1)[1]);
    }

    /** One tier's encoder began a second later, so it has counted other pictures. */
    @ParameterizedTest
    @CsvSource({
        "160x96, -c:v libx265 -x265-params log-level=none:scenecut=0:keyint=25:min-keyint=25",
        "160x96, -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=2",
        "128x72, -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=2",
        "160x96, -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=3:ref=5:slices=3:cqm=jvt",
        "160x96, -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=2:cabac=0:b-pyramid=none:no-deblock=1",
        "160x96, -vf fade=in:0:150 -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=3:b-pyramid=strict",
        "160x96, -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=2:interlaced=1:weightp=0",
        "160x96, -c:v mpeg2video -bf 2 -sc_threshold 1000000000"
    })
    void openGroupsOfPicturesStayWholeAndInOrder(String lateSize, String codec) throws Exception {
        Tier early = encode("-s 160x96 -output_ts_offset 10 " + codec);
        Tier late = encode("-s " + lateSize + " -output_ts_offset 11 -b:v 100k " + codec);

        for (boolean toLate : List.of(true, false)) {
            byte[] spliced = toLate
                    ? early.sent.splicedTo(late.sent.later(1000), 3500)
                    : late.sent.later(1000).splicedTo(early.sent, 3500);
            List<String> shown = decode(spliced, "v");
            assertThat(shown)
                    .isSubsetOf(Stream.concat(early.pictures.stream(), late.pictures.stream())
                            .toList());
            assertThat(times(shown)).isSorted().hasSizeGreaterThan(toLate ? 169 : 119);
        }
    }

    @Test
    void aMoveIntoAnOpenGroupLosesOnlyTheBFramesThatLeanOnBothGroups() throws Exception {
        String open = "-s 160x96 -c:v libx264 -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=4";
        Tier from = encode(open);
        Tier to = encode(open + " -b:v 100k");

        assertThat(decode(from.sent.splicedTo(to.sent, 2500), "v"))
                .hasSizeBetween(PICTURES - 4, PICTURES)
                .allMatch(picture -> from.pictures.contains(picture) || to.pictures.contains(picture));
    }

    @ParameterizedTest
    @CsvSource({"none", "normal"})
    void rawBlocksInCavlcStayAlignedInAnOpenGroup(String pyramid) throws Exception {
        assertThat(decode(splicedWithRawBlocks(pyramid), "v")).hasSizeBetween(PICTURES - 4, PICTURES);
    }

    @Test
    void aMoveIntoAGradualRefreshMixesTheTiersForOneRefreshAtMost() throws Exception {
        String gradual = "-s 160x96 -c:v libx264 -x264-params scenecut=0:intra-refresh=1:bframes=0:ref=1";
        Tier from = encode(gradual);
        Tier to = encode(gradual + " -b:v 100k");

        assertThat(decode(from.sent.splicedTo(to.sent, 2500), "v"))
                .hasSize(PICTURES)
                .endsWith(to.pictures.get(PICTURES - 1))
                .filteredOn(picture -> !from.pictures.contains(picture) && !to.pictures.contains(picture))
                .hasSizeLessThanOrEqualTo(25);
    }

    /** Noise at the finest quantizer is cheapest as it is. */
    private static byte[] splicedWithRawBlocks(String pyramid) throws Exception {
        Tier tier = encode("-s 64x48 -vf noise=alls=100:allf=t -c:v libx264 -x264-params"
                + " scenecut=0:open-gop=1:b-adapt=0:bframes=4:cabac=0:qp=1:psy=0:b-pyramid=" + pyramid);
        return tier.sent.splicedTo(tier.sent, 2500);
    }

    private static Tier encode(String options) throws Exception {
        String codec = options.contains("-c:v") ? "" : "-c:v libx264 -preset veryfast -sc_threshold 0 ";
        ffmpeg("-f lavfi -i testsrc2=r=25:d=6 -f lavfi -i sine=r=48000:d=6 -g 25 -c:a mp2 -b:a 64k -pes_payload_size 0 "
                + codec + options + " -threads 2 tier.ts");
        byte[] stream = Files.readAllBytes(folder.resolve("tier.ts"));
        List<String> pictures = decode(stream, "v");
        assertThat(pictures).hasSize(PICTURES);
        return new Tier(Broadcast.of(stream), pictures);
    }

    private static List<String> decode(byte[] stream, String kind) throws Exception {
        Files.write(folder.resolve("in.ts"), stream);
        ffmpeg("-threads 2 -copyts -i in.ts -map 0:" + kind
                + " -autoscale 0 -fps_mode passthrough -f framemd5 frames.txt");
        return Files.readAllLines(folder.resolve("frames.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.split(", *", -1))
                .map(fields -> fields[2] + " " + fields[5])
                .toList();
    }

    private static List<Long> times(List<String> frames) {
        return frames.stream()
                .map(frame -> Long.parseLong(frame.split(" ", -1)[0]))
                .toList();
    }

    /** Any warning fails the test. */
    private static void ffmpeg(String arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(("ffmpeg -nostdin -y -v repeat+warning " + arguments).split(" ", -1))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        assertThat(process.inputReader().lines()).isEmpty();
        assertThat(process.waitFor()).isZero();
    }
}
