package tv.tiercast.core.quality;

/** The mean opinion score, from 1 to 5, of docs/quality-model.md. */
public final class Quality {
    /** The score of no picture. */
    public static final double WORST = 1;

    /** The loss events a second that halve what a tier scores above 1. */
    public static final double DEFAULT_LOSS_EVENTS_CONSTANT = 0.67;

    private static final double PACKET_BITS = 1316 * 8;

    /** How a device is watched. */
    public record Screen(double distanceHeights, int lines) {}

    /** One tier of a channel whose best tier has {@code sourceFps}. Both rates count an interlaced picture's fields. */
    public record Video(
            Codec codec, double kbps, int width, int height, double fps, double sourceFps, double complexity) {
        /** A picture no wider than 16:9. */
        public Video(Codec codec, double kbps, int height, double fps, double sourceFps, double complexity) {
            this(codec, kbps, 0, height, fps, sourceFps, complexity);
        }
    }

    private Quality() {}

    /** The score without loss. StrictMath makes every JVM agree on who is at goal. */
    public static double score(Screen screen, Video video) {
        double distance = screen.distanceHeights() / 1.5;
        int frameLines = frameLines(video.width(), video.height());
        // The black bars of a wide picture cost no bits: this is the 16:9 picture with as many pixels.
        double codedLines = Math.sqrt((double) frameLines * video.height());
        double seenLines = Math.min(frameLines, screen.lines()) * StrictMath.pow(distance, 0.35);
        double resolution = 1 / (1 + StrictMath.pow(408 / seenLines, 2.17));
        double halfQualityKbps = 1390
                * video.complexity()
                * video.codec().relativeBitrate()
                * StrictMath.pow(codedLines / 1080.0, 1.15)
                / Math.sqrt(distance);
        double coding = 1 / (1 + StrictMath.pow(halfQualityKbps / video.kbps(), 1.79));
        double motion = smoothness(Math.min(video.fps(), video.sourceFps())) / smoothness(video.sourceFps());
        return WORST + 3.73 * resolution * coding * motion;
    }

    /** The lines of the 16:9 frame that holds a picture: 1920 by 804 is as sharp as 1080 lines, and as hard to decode. */
    public static int frameLines(int width, int height) {
        return (int) Math.max(height, width * 9L / 16);
    }

    /** A lossless score, lowered for the fraction of packets lost after repair, in bursts of that mean length. */
    public static double withLoss(
            double score, double kbps, double lossFraction, double burstPackets, double lossEventsConstant) {
        if (lossFraction == 0) {
            return score;
        }
        double eventsPerSecond = lossFraction * (1000 * kbps / PACKET_BITS) / burstPackets;
        return WORST + (score - WORST) / (1 + eventsPerSecond / lossEventsConstant);
    }

    private static double smoothness(double fps) {
        return 1 - StrictMath.exp(-fps / 9.6);
    }
}
