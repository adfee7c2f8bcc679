package tv.tiercast.config.manifest;

import org.jspecify.annotations.Nullable;
import tv.tiercast.config.field.Written;

/**
 * A track that can play alone, as its manifest describes it. What the manifest does not say is 0 or empty.
 *
 * @param id a representation's id, or a variant's playlist
 * @param bitsPerSecond the peak, with audio and without packet headers
 * @param otherBitsPerSecond what some players take for its rate: in DASH that without audio, and in HLS the average
 * @param aside why it is not taken to be the main picture, or null
 */
public record Track(
        int line,
        String id,
        long bitsPerSecond,
        long otherBitsPerSecond,
        Format format,
        @Nullable String aside) {
    static final int MAX_MANIFEST_MIB = 8;
    static final int MAX_TRACKS = 1000;

    /** Fewer pictures a second are a fast-forward track or a slide show, whether or not they are marked so. */
    private static final double LEAST_MOVING_FPS = 5;

    /** What the track carries; {@code sound} means that it has no picture. */
    public record Format(
            boolean sound, String codec, long width, long height, double fps, boolean interlaced, String hdr) {
        static Format ofSound(String codec) {
            return new Format(true, codec, 0, 0, 0, false, "");
        }
    }

    public Track {
        if (aside == null && format.fps() > 0 && format.fps() < LEAST_MOVING_FPS) {
            aside = "it has too few frames a second for normal play";
        }
    }

    /** Rounded up. */
    public long kbps() {
        return (bitsPerSecond + 999) / 1000;
    }

    /** Such as {@code 'v1' (1628 kbit/s, h264, 540 lines)}. */
    public String describe() {
        return Written.quoted(id) + " (" + kbps() + " kbit/s" + (format.codec().isEmpty() ? "" : ", " + format.codec())
                + (format.height() == 0 ? "" : ", " + format.height() + " lines") + ")";
    }
}
