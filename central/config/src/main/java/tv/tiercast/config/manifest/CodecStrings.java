package tv.tiercast.config.manifest;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a track's RFC 6381 codec strings say, by their first parts. */
final class CodecStrings {
    private static final Map<String, String> VIDEO = Map.ofEntries(
            Map.entry("avc1", "h264"),
            Map.entry("avc3", "h264"),
            Map.entry("dva1", "h264"),
            Map.entry("dvav", "h264"),
            Map.entry("hvc1", "hevc"),
            Map.entry("hev1", "hevc"),
            Map.entry("dvh1", "hevc"),
            Map.entry("dvhe", "hevc"),
            Map.entry("av01", "av1"),
            Map.entry("dav1", "av1"),
            Map.entry("vp09", "vp9"),
            Map.entry("vp9", "vp9"),
            Map.entry("vvc1", "vvc"),
            Map.entry("vvi1", "vvc"),
            Map.entry("mp2v", "mpeg2"));
    private static final Map<String, String> SOUND = Map.of(
            "mp4a", "aac", "mp3", "mp3", "ac-3", "ac3", "ec-3", "eac3", "ac-4", "ac4", "opus", "opus", "flac", "flac",
            "mhm1", "mpeg-h");
    private static final Set<String> DOLBY_VISION = Set.of("dva1", "dvav", "dvh1", "dvhe", "dav1");
    private static final Set<String> STILLS = Set.of("jpeg", "mjpg", "png");

    private final List<String> names;

    CodecStrings(List<String> codecs) {
        this.names = codecs.stream()
                .map(codec -> codec.strip().toLowerCase(Locale.ROOT))
                .map(codec -> codec.matches("mp4a\\.(40\\.34|69|6b)") ? "mp3" : codec.replaceFirst("\\..*", ""))
                .toList();
    }

    Optional<String> video() {
        return first(VIDEO);
    }

    Optional<String> sound() {
        return first(SOUND);
    }

    boolean isStills() {
        return video().isEmpty() && names.stream().anyMatch(STILLS::contains);
    }

    /**
     * Dolby Vision as the codec itself needs a Dolby device. A track that others can show too names the plain codec,
     * and is what its transfer function says.
     */
    String hdr(String byTransferFunction) {
        List<String> video = names.stream().filter(VIDEO::containsKey).toList();
        return !video.isEmpty() && DOLBY_VISION.containsAll(video) ? "dolby-vision" : byTransferFunction;
    }

    private Optional<String> first(Map<String, String> codecs) {
        return names.stream()
                .flatMap(name -> Stream.ofNullable(codecs.get(name)))
                .findFirst();
    }
}
