package tv.tiercast.config.manifest;

import io.lindstrom.m3u8.model.AlternativeRendition;
import io.lindstrom.m3u8.model.MasterPlaylist;
import io.lindstrom.m3u8.model.Resolution;
import io.lindstrom.m3u8.model.Variant;
import io.lindstrom.m3u8.parser.MasterPlaylistParser;
import io.lindstrom.m3u8.parser.ParsingMode;
import io.lindstrom.m3u8.parser.PlaylistParserException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/**
 * The tracks of an HLS master playlist. BANDWIDTH is the peak rate with audio (RFC 8216, 4.3.4.2). I-frame and image
 * streams are no tracks, and audio-only ones are tracks only where there is no video.
 */
public final class HlsTracks {
    private static final String VARIANT = "#EXT-X-STREAM-INF";
    private static final Pattern BANDWIDTH = Pattern.compile("[:,]\\s*BANDWIDTH=");
    private static final int MAX_TAG_CHARS = 10_000;

    private record Entry(int line, Variant variant) {}

    private final Path file;
    private final List<String> lines;
    private final List<AlternativeRendition> angles = new ArrayList<>();

    /** One video playlist may be listed once for each audio group: it is one track, at its dearest. */
    private final Map<String, Entry> byPlaylist = new LinkedHashMap<>();

    private int tags;

    private HlsTracks(Path file) {
        this.file = file;
        this.lines = TextFile.read(file, Track.MAX_MANIFEST_MIB)
                .lines()
                .map(String::strip)
                .toList();
    }

    public static List<Track> read(Path file) {
        HlsTracks playlist = new HlsTracks(file);
        if (!playlist.lines.stream()
                .filter(line -> !line.isEmpty())
                .findFirst()
                .orElse("")
                .startsWith("#EXTM3U")) {
            throw playlist.error(0, "an HLS playlist starts with #EXTM3U");
        }
        for (int index = 0; index < playlist.lines.size(); index++) {
            playlist.readLine(index);
        }
        List<Track> all = playlist.byPlaylist.values().stream()
                .flatMap(entry -> playlist.track(entry).stream())
                .toList();
        List<Track> video =
                all.stream().filter(track -> !track.format().sound()).toList();
        return video.isEmpty() ? all : video;
    }

    private void readLine(int index) {
        String line = lines.get(index);
        if (line.startsWith("#EXTINF")) {
            throw error(
                    index,
                    "this is a media playlist or a channel list; give the master playlist of the first,"
                            + " and name the second under 'catalog'");
        } else if (line.startsWith("#EXT-X-MEDIA:") && line.contains("TYPE=VIDEO")) {
            angles.addAll(parse(index, "").alternativeRenditions());
        } else if (line.startsWith(VARIANT + ":")) {
            if (!BANDWIDTH.matcher(line).find()) {
                throw error(index, "this stream has no BANDWIDTH, so its cost is unknown");
            }
            Entry entry = new Entry(
                    index + 1, parse(index, uriAfter(index)).variants().get(0));
            byPlaylist.merge(
                    entry.variant().uri(),
                    entry,
                    (a, b) -> a.variant().bandwidth() >= b.variant().bandwidth() ? a : b);
        }
    }

    /** What is not plainly something else counts as video, and must then say enough to be a tier. */
    private Optional<Track> track(Entry entry) {
        Variant variant = entry.variant();
        CodecStrings codecs = new CodecStrings(variant.codecs());
        if (codecs.isStills()) {
            return Optional.empty();
        }
        String range = variant.videoRange()
                .map(value -> value.toString().toLowerCase(Locale.ROOT))
                .orElse("sdr");
        Track.Format format = codecs.video().isEmpty()
                        && !variant.codecs().isEmpty()
                        && variant.resolution().isEmpty()
                ? Track.Format.ofSound(codecs.sound().orElse(""))
                : new Track.Format(
                        false,
                        codecs.video().orElse(""),
                        variant.resolution().map(Resolution::width).orElse(0),
                        variant.resolution().map(Resolution::height).orElse(0),
                        variant.frameRate().orElse(0.0),
                        false,
                        codecs.hdr(range.equals("sdr") ? "" : range));
        return Optional.of(new Track(
                entry.line(),
                variant.uri(),
                variant.bandwidth(),
                variant.averageBandwidth().orElse(variant.bandwidth()),
                format,
                aside(variant)));
    }

    private @Nullable String aside(Variant variant) {
        for (AlternativeRendition own : angles) {
            if (own.uri().equals(Optional.of(variant.uri()))
                    && !own.defaultRendition().orElse(false)
                    && angles.stream()
                            .anyMatch(other -> other.groupId().equals(own.groupId())
                                    && other.defaultRendition().orElse(false))) {
                return "it is the alternative picture " + Written.quoted(own.name());
            }
        }
        return null;
    }

    private String uriAfter(int index) {
        return lines.subList(index + 1, lines.size()).stream()
                .filter(line -> !line.isEmpty() && (!line.startsWith("#") || line.startsWith(VARIANT)))
                .findFirst()
                .filter(line -> !line.startsWith("#"))
                .orElseThrow(() -> error(index, "no playlist address follows this stream"));
    }

    /** The parser tells no line numbers, so it is given one entry at a time. */
    private MasterPlaylist parse(int index, String uri) {
        if (++tags > Track.MAX_TRACKS || lines.get(index).length() > MAX_TAG_CHARS) {
            throw error(
                    index,
                    "a playlist may have at most " + Track.MAX_TRACKS + " streams, each described in at most "
                            + MAX_TAG_CHARS + " characters");
        }
        try {
            return new MasterPlaylistParser(ParsingMode.LENIENT)
                    .readPlaylist(List.of("#EXTM3U", lines.get(index), uri).iterator());
        } catch (PlaylistParserException | RuntimeException e) {
            throw error(index, "this stream cannot be read: " + Written.quoted(String.valueOf(e.getMessage())));
        }
    }

    private BadInputException error(int index, String problem) {
        return BadInputException.at(file, index + 1L, problem);
    }
}
