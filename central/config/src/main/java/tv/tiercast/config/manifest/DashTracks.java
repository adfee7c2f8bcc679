package tv.tiercast.config.manifest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/**
 * The tracks of a DASH manifest. Audio is listed apart there, so each video track is charged the dearest audio track
 * too, and audio is a track by itself only where there is no video.
 */
public final class DashTracks {
    private static final int MAX_LISTED_PERIODS = 8;

    private DashTracks() {}

    /**
     * Nothing marks a period as an advert, so periods that differ are refused unless one is named.
     *
     * @param period a period's id, or for one without an id its place, from 1
     */
    public static List<Track> read(Path file, @Nullable String period) {
        List<XmlElement> periods =
                XmlElement.parse(file, TextFile.read(file, Track.MAX_MANIFEST_MIB)).children("MPD").stream()
                        .flatMap(manifest -> manifest.children("Period").stream())
                        .toList();
        Map<String, List<Track>> byPeriod = new LinkedHashMap<>();
        for (int i = 0; i < periods.size(); i++) {
            String id = periods.get(i).attribute("id");
            String name = id.isEmpty() || byPeriod.containsKey(id) ? String.valueOf(i + 1) : id;
            List<Track> tracks = period == null || period.equals(name) ? tracks(file, periods.get(i)) : List.of();
            if (!tracks.isEmpty()) {
                byPeriod.put(name, tracks);
            }
        }
        if (byPeriod.isEmpty()) {
            String which = period == null ? "" : " " + Written.quoted(period);
            throw BadInputException.at(file, 1, "there is no DASH period" + which + " with video or audio tracks");
        }
        if (byPeriod.values().stream().map(DashTracks::ladder).distinct().count() > 1) {
            String listed = byPeriod.entrySet().stream()
                    .limit(MAX_LISTED_PERIODS)
                    .map(each -> Written.quoted(each.getKey()) + " has "
                            + each.getValue().stream().map(Track::kbps).toList() + " kbit/s")
                    .collect(Collectors.joining(", "));
            throw BadInputException.at(
                    file,
                    periods.get(0).line(),
                    "the periods differ: " + listed + ". Name the programme's with the channel's key 'period'");
        }
        return byPeriod.values().iterator().next();
    }

    private static List<Track> tracks(Path file, XmlElement period) {
        List<Representation> all = new ArrayList<>();
        for (XmlElement set : period.children("AdaptationSet")) {
            set.children("Representation").forEach(own -> all.add(new Representation(file, set, own)));
        }
        if (all.size() > Track.MAX_TRACKS) {
            throw BadInputException.at(
                    file, period.line(), "a period may have at most " + Track.MAX_TRACKS + " representations");
        }
        List<Representation> audio =
                all.stream().filter(each -> each.is("audio")).toList();
        List<Representation> video =
                all.stream().filter(each -> each.is("video")).toList();
        long audioBitsPerSecond = video.isEmpty()
                ? 0
                : audio.stream().mapToLong(Representation::bandwidth).max().orElse(0);
        List<Representation> whole = (video.isEmpty() ? audio : video)
                .stream().filter(Representation::playsAlone).toList();
        List<String> mainViewpoints = whole.stream()
                .min(Comparator.comparing(each -> !each.isMarkedMain()))
                .map(Representation::viewpoints)
                .orElse(List.of());
        return whole.stream()
                .map(each -> each.track(audioBitsPerSecond, mainViewpoints))
                .toList();
    }

    private static Set<List<Object>> ladder(List<Track> tracks) {
        return tracks.stream()
                .filter(track -> track.aside() == null)
                .map(track -> List.<Object>of(track.kbps(), track.format()))
                .collect(Collectors.toSet());
    }
}
