package tv.tiercast.cli.offline;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.core.quality.Quality;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "score",
        description = "Prints the quality score of one tier on one device, from 1 to 5.",
        footer = "%nExample: tiercast score --device tv --codec hevc --kbps 4500 --height 1080 --fps 50")
public final class ScoreCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--device", required = true, paramLabel = "D", description = "phone, tablet or tv.")
    private String device;

    @Option(names = "--codec", required = true, paramLabel = "C", description = "h264 or hevc.")
    private String codec;

    @Option(
            names = "--kbps",
            required = true,
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "The tier's rate.")
    private double kbps;

    @Option(
            names = "--height",
            required = true,
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "Its coded lines.")
    private int height;

    @Option(
            names = "--fps",
            required = true,
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "Its frame rate.")
    private double fps;

    @Option(
            names = "--width",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "Its width, if it is wider than 16:9.")
    private int width;

    @Option(names = "--interlaced", description = "Each frame is two fields: 1080i50 has --fps 25.")
    private boolean interlaced;

    @Option(
            names = "--source-fps",
            paramLabel = "N",
            description = "The channel's highest frame or field rate; this tier's unless given.")
    private @Nullable Double sourceFps;

    @Option(names = "--complexity", paramLabel = "K", description = "0.6 for a studio, 1 in general, 2 for sport.")
    private double complexity = 1;

    @Option(names = "--loss-percent", paramLabel = "P", description = "Packets lost after repair.")
    private double lossPercent;

    @Option(names = "--burst", paramLabel = "L", description = "Mean packets per loss burst.")
    private double burst = 1;

    @Option(names = "--json", hidden = true, description = "Changes nothing: the score is one JSON value as it is.")
    @SuppressWarnings("UnusedVariable")
    private boolean json;

    @Override
    public void run() {
        Codec known = Codec.named(codec);
        if (known == null) {
            throw new BadInputException("--codec must be h264 or hevc, not '" + codec + "'");
        }
        double perSecond = Ranges.check("--fps", fps, 1, Ladder.MAX_FPS) * (interlaced ? 2 : 1);
        Quality.Video video = new Quality.Video(
                known,
                Ranges.check("--kbps", kbps, 1, Ladder.MAX_KBPS),
                (int) Ranges.check("--width", width, 0, TierFields.MAX_WIDTH),
                (int) Ranges.check("--height", height, 1, Ladder.MAX_LINES),
                perSecond,
                sourceFps == null ? perSecond : Ranges.check("--source-fps", sourceFps, 1, Ladder.MAX_FPS),
                Ranges.check("--complexity", complexity, 0.01, 100));
        double score = Quality.withLoss(
                Quality.score(screen(), video),
                kbps,
                Ranges.check("--loss-percent", lossPercent, 0, 100) / 100,
                Ranges.check("--burst", burst, 1, 1_000_000),
                Quality.DEFAULT_LOSS_EVENTS_CONSTANT);
        spec.commandLine().getOut().println(String.format(Locale.ROOT, "%.3f", score));
    }

    private Quality.Screen screen() {
        List<DeviceConfig> devices = BuiltIn.devices();
        for (DeviceConfig candidate : devices) {
            if (candidate.getName().equalsIgnoreCase(device)) {
                return new Quality.Screen(candidate.getDistanceHeights(), candidate.getScreenLines());
            }
        }
        throw new BadInputException("--device must be one of "
                + String.join(", ", devices.stream().map(DeviceConfig::getName).toList()) + ", not '" + device + "'");
    }
}
