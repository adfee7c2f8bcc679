package tv.tiercast.config.field;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Pattern;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/** A tier as it is written in a network file or a catalog. */
public final class TierFields {
    public static final List<String> NAMES = List.of(
            "kbps", "height", "fps", "codec", "width", "interlaced", "hdr", "sound_codec", "address", "track_kbps");
    public static final List<String> HDR_KINDS = List.of("pq", "hlg", "dolby-vision");
    public static final int MAX_TRACK_RATES = 4;
    public static final int MAX_WIDTH = 2 * Ladder.MAX_LINES;

    /** The formula knows nothing of sound, so a tier without a picture counts as good. */
    private static final double SOUND_SCORE = 4;

    private static final Set<String> SOUND_CODECS =
            Set.of("aac", "he-aac", "mp2", "mp3", "ac3", "eac3", "ac4", "opus", "flac", "mpeg-h", "audio");

    private TierFields() {}

    /** All but its scores. {@code usualFps} is for a tier that states no frame rate. */
    public static TierConfig.Builder read(Fields fields, OptionalDouble usualFps) {
        TierConfig.Builder tier = TierConfig.newBuilder()
                .setKbps(fields.integer("kbps", 1, Ladder.MAX_KBPS))
                .setCodec(Codec.spelling(fields.text("codec")));
        if (fields.has("address")) {
            fields.parse("address", GroupAddress::parse).setIn(tier);
        }
        if (fields.has("track_kbps")) {
            tier.addAllTrackKbps(fields.parse("track_kbps", TierFields::trackRates));
        }
        if (!fields.has("height") && isSound(tier.getCodec())) {
            return tier;
        }
        if (!fields.has("height")) {
            throw fields.error("'height' is missing. A tier without a picture needs a codec such as aac, mp2 or audio");
        }
        return tier.setHeight(fields.integer("height", 1, Ladder.MAX_LINES))
                .setFps(
                        fields.has("fps") || usualFps.isEmpty()
                                ? fields.number("fps", 1, Ladder.MAX_FPS)
                                : usualFps.getAsDouble())
                .setWidth(fields.has("width") ? fields.integer("width", 1, MAX_WIDTH) : 0)
                .setInterlaced(fields.bool("interlaced", false))
                .setHdr(fields.has("hdr") ? fields.parse("hdr", TierFields::hdr) : "")
                .setSoundCodec(fields.has("sound_codec") ? fields.parse("sound_codec", TierFields::soundCodec) : "");
    }

    private static String soundCodec(String text) {
        String codec = Codec.spelling(text);
        if (!isSound(codec)) {
            throw new BadInputException(
                    "sound_codec must be a codec of sound, such as aac, mp2, ac3 or eac3, not " + Written.quoted(text));
        }
        return codec;
    }

    private static List<Integer> trackRates(String text) {
        if (!text.strip().matches("[1-9]\\d{0,5}(\\s*/\\s*[1-9]\\d{0,5}){0," + (MAX_TRACK_RATES - 1) + "}")) {
            throw new BadInputException("track_kbps must be up to " + MAX_TRACK_RATES
                    + " whole rates, such as 2000 or 2000/2128, not " + Written.quoted(text));
        }
        return Pattern.compile("/")
                .splitAsStream(text)
                .map(rate -> Integer.valueOf(rate.strip()))
                .toList();
    }

    public static boolean isSound(String codec) {
        return SOUND_CODECS.contains(codec);
    }

    /** Gives a tier without a picture a score for each device that has none. */
    public static TierConfig finish(TierConfig.Builder tier, Collection<String> devices) {
        if (tier.getHeight() == 0) {
            devices.forEach(device -> tier.putScores(device, tier.getScoresOrDefault(device, SOUND_SCORE)));
        }
        return tier.build();
    }

    /** One of {@link #HDR_KINDS}, or empty for the standard range. */
    public static String hdr(String text) {
        String kind = text.toLowerCase(Locale.ROOT).replaceAll("[ _]", "-");
        return switch (kind) {
            case "sdr", "no" -> "";
            case "hdr10" -> "pq";
            default -> {
                if (!HDR_KINDS.contains(kind)) {
                    throw new BadInputException("hdr must be sdr or one of " + String.join(", ", HDR_KINDS) + ", not "
                            + Written.quoted(text));
                }
                yield kind;
            }
        };
    }
}
