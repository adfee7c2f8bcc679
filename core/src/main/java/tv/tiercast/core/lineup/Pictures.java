package tv.tiercast.core.lineup;

import tv.tiercast.core.quality.Quality;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.TierConfig;

/** What kind of picture a tier has, and which devices can show it. */
public final class Pictures {
    private Pictures() {}

    /** A device's limits are on pictures, so any device plays sound alone. */
    public static boolean canPlay(DeviceConfig device, TierConfig tier) {
        return tier.getHeight() == 0
                || ((device.getCodecsCount() == 0 || device.getCodecsList().contains(tier.getCodec()))
                        && (device.getMaxHeight() == 0 || lines(tier) <= device.getMaxHeight())
                        && (tier.getHdr().isEmpty() || device.getHdrList().contains(tier.getHdr())));
    }

    /** See {@link Quality#frameLines}. */
    public static int lines(TierConfig tier) {
        return Quality.frameLines(tier.getWidth(), tier.getHeight());
    }

    /** Frames, or the fields of an interlaced picture, each of which shows a new moment. */
    public static double perSecond(TierConfig tier) {
        return tier.getInterlaced() ? 2 * tier.getFps() : tier.getFps();
    }

    /** Such as {@code 720p50}, {@code 1080i50}, {@code 2160p50 hlg} or {@code sound}. */
    public static String label(TierConfig tier) {
        if (tier.getHeight() == 0) {
            return "sound";
        }
        String scan = tier.getInterlaced() ? "i" : "p";
        return (tier.getHeight() + scan + Math.round(perSecond(tier)) + " " + tier.getHdr()).strip();
    }
}
