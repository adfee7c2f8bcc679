package tv.tiercast.lab.video;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.runtime.BadInputException;

/**
 * The test pictures: one small H.264 clip for each rung of the ladders, with key frames in step. All channels play the
 * same clips, each a part of a key-frame interval ahead of the others.
 */
final class Clips {
    static final long FRAME_US = 40_000;

    private static final int LEAST_KBPS = 300;
    /** For the cold start. */
    private static final int SPARE_S = 120;

    private static final double GOLDEN_STRIDE = (Math.sqrt(5) - 1) / 2;
    private static final String ENCODE =
            "ffmpeg -nostdin -v error -y -f lavfi -i testsrc2=%dx%d:r=25,noise=alls=20:allf=t"
                    + " -t %d -c:v libx264 -threads 1 -preset veryfast -tune zerolatency -g %d -sc_threshold 0"
                    + " -b:v 100k -maxrate 100k -bufsize 6k -bsf:v filter_units=remove_types=6 -f mpegts";

    private final Scenario scenario;
    private final Path folder;

    Clips(Scenario scenario, Path folder) {
        this.scenario = scenario;
        this.folder = folder;
    }

    static void check(Scenario scenario) {
        for (ChannelConfig channel : scenario.network().getChannelsList()) {
            if (channel.getTiers(0).getKbps() < LEAST_KBPS) {
                throw new BadInputException("'data_plane: linux' cannot fit a picture into the lowest tier of "
                        + channel.getName() + "; it needs " + LEAST_KBPS + " kbit/s");
            }
        }
    }

    int count() {
        return scenario.network().getChannelsList().stream()
                .mapToInt(ChannelConfig::getTiersCount)
                .max()
                .orElse(0);
    }

    Path fileOf(int rung) {
        return folder.resolve("clip-" + rung + ".ts");
    }

    long keyFrameUs() {
        return Math.round(Objects.requireNonNull(scenario.video()).keyFrameS() * 1e6 / FRAME_US) * FRAME_US;
    }

    /** How far a channel is into its clips when the head-end starts. */
    long aheadUs(int channel) {
        return (long) (channel * GOLDEN_STRIDE % 1 * keyFrameUs());
    }

    void encode() {
        IntStream.range(0, count()).parallel().forEach(this::encode);
    }

    /** The rate and the buffer are small enough that any frame fits into its own 40 ms of any tier. */
    private void encode(int rung) {
        List<String> command = new ArrayList<>(Splitter.on(' ')
                .splitToList(ENCODE.formatted(
                        64 + 16 * rung, 36 + 8 * rung, (int) scenario.durationS() + SPARE_S, keyFrameUs() / FRAME_US)));
        command.add(fileOf(rung).toString());
        Programs.run(command);
    }
}
