package tv.tiercast.config.network;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.manifest.DashTracks;
import tv.tiercast.config.manifest.HlsTracks;
import tv.tiercast.config.manifest.Track;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Pictures;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/** Makes a channel's tiers from the tracks of its manifest, and from what the channel adds to them. */
final class ManifestLadder {
    private static final int MAX_LISTED_TRACKS = 30;

    private final YamlMap channel;
    private final Path file;
    private final List<Track> tracks;
    private final Consumer<String> warnings;
    private final Map<Track, TierConfig.Builder> tiers = new LinkedHashMap<>();

    ManifestLadder(YamlMap channel, List<DeviceConfig> devices, double overheadPercent, Consumer<String> warnings) {
        this.channel = channel;
        this.warnings = warnings;
        this.file = NetworkFile.existing(channel.require(channel.has("hls") ? "hls" : "dash"));
        this.tracks = channel.has("hls")
                ? HlsTracks.read(file)
                : DashTracks.read(
                        file, channel.get("period").map(YamlValue::text).orElse(null));
        List<String> leftOut = new ArrayList<>();
        for (Track track : chosen(leftOut)) {
            TierConfig.Builder tier = tier(track, overheadPercent);
            if (devices.stream().noneMatch(device -> Pictures.canPlay(device, tier.build()))) {
                leftOut.add(track.describe() + ", as no device can play it"
                        + (tier.getHdr().isEmpty() ? "" : " (it needs one with 'hdr: [" + tier.getHdr() + "]')"));
            } else if (tiers.keySet().stream().noneMatch(other -> isTwin(other, track))) {
                tiers.put(track, tier);
            }
        }
        checkCount(leftOut);
        // A group is known by its rate, so the second of two tracks at one rate is charged 1 kbit/s more.
        int below = 0;
        for (TierConfig.Builder tier : tiers()) {
            below = tier.setKbps(Math.max(tier.getKbps(), below + 1)).getKbps();
        }
    }

    /** By rising rate. */
    List<TierConfig.Builder> tiers() {
        return tiers.values().stream()
                .sorted(Comparator.comparingInt(TierConfig.Builder::getKbps))
                .toList();
    }

    /** The tiers of the tracks with that rate in the manifest, or else with that id. Tracks left out have none. */
    List<TierConfig.Builder> named(String name, YamlValue place) {
        return tracksNamed(name, place).stream()
                .filter(tiers::containsKey)
                .map(tiers::get)
                .toList();
    }

    private List<Track> tracksNamed(String name, YamlValue place) {
        List<Track> named = tracks.stream()
                .filter(track -> name.equals(String.valueOf(track.kbps())))
                .toList();
        if (named.isEmpty()) {
            named = tracks.stream().filter(track -> name.equals(track.id())).toList();
        }
        if (named.isEmpty()) {
            throw place.error("no track has the id or rate " + Written.quoted(name) + "; the tracks are " + listed());
        }
        return named;
    }

    /** The main picture's tracks, or those that the channel chooses. Naming a track overrules its role. */
    private List<Track> chosen(List<String> leftOut) {
        List<Track> main =
                tracks.stream().filter(track -> track.aside() == null).toList();
        if (!channel.has("tracks")) {
            tracks.stream()
                    .filter(track -> track.aside() != null)
                    .forEach(track -> leftOut.add(track.describe() + ", as " + track.aside()));
            return main;
        }
        List<Track> chosen = new ArrayList<>();
        for (YamlValue choice : channel.require("tracks").oneOrMore()) {
            String codec = Codec.spelling(choice.text());
            List<Track> inCodec =
                    main.stream().filter(track -> codec(track).equals(codec)).toList();
            chosen.addAll(inCodec.isEmpty() ? tracksNamed(choice.text(), choice) : inCodec);
        }
        return tracks.stream().filter(chosen::contains).toList();
    }

    private TierConfig.Builder tier(Track track, double overheadPercent) {
        // Rounded up, so that a budget is never undercharged.
        double kbps = Math.ceil((double) track.bitsPerSecond() * (100 + overheadPercent) / 100_000);
        require(
                kbps > 0 && kbps <= Ladder.MAX_KBPS,
                track,
                "a track's bandwidth must be above 0 and at most " + Ladder.MAX_KBPS + " kbit/s");
        TierConfig.Builder tier = TierConfig.newBuilder().setKbps((int) kbps).setCodec(codec(track));
        LongStream.of(track.otherBitsPerSecond(), track.bitsPerSecond())
                .map(bits -> Math.round(bits / 1000.0))
                .filter(rate -> rate > 0 && rate < Ladder.MAX_KBPS)
                .distinct()
                .forEach(rate -> tier.addTrackKbps((int) rate));
        Track.Format format = track.format();
        if (!format.sound() && !(format.height() == 0 && TierFields.isSound(tier.getCodec()))) {
            require(
                    format.height() > 0
                            && format.height() <= Ladder.MAX_LINES
                            && format.width() <= TierFields.MAX_WIDTH,
                    track,
                    "this video track needs a resolution of 1 to " + Ladder.MAX_LINES + " lines");
            double fps = format.fps() > 0 ? format.fps() : channel.number("fps", 0, 1, Ladder.MAX_FPS);
            require(
                    fps >= 1 && fps <= Ladder.MAX_FPS,
                    track,
                    "this video track has no usable frame rate; add one, or give its channel 'fps'");
            tier.setWidth((int) Math.max(0, format.width()))
                    .setHeight((int) format.height())
                    .setFps(fps)
                    .setInterlaced(format.interlaced())
                    .setHdr(format.hdr());
        }
        require(!tier.getCodec().isEmpty(), track, "this track names no known codec; give its channel 'codec'");
        return tier;
    }

    private String codec(Track track) {
        return track.format().codec().isEmpty()
                ? Codec.spelling(channel.text("codec", ""))
                : track.format().codec();
    }

    /** The same track from a second origin. */
    private static boolean isTwin(Track a, Track b) {
        return a.kbps() == b.kbps() && a.format().equals(b.format());
    }

    private void checkCount(List<String> leftOut) {
        String omissions = leftOut.stream().limit(MAX_LISTED_TRACKS).collect(Collectors.joining("; "));
        if (tiers.isEmpty()) {
            throw channel.error(
                    file + " has no track to make a tier of" + (leftOut.isEmpty() ? "" : ". Left out: " + omissions));
        }
        if (tiers.size() > Ladder.MAX_TIERS) {
            throw channel.error(file + " has " + tiers.size() + " tracks, and a channel at most " + Ladder.MAX_TIERS
                    + " tiers. Choose some with 'tracks', by codec, id or rate, from " + listed());
        }
        if (!leftOut.isEmpty()) {
            warnings.accept(file + ": left out " + omissions);
        }
    }

    private String listed() {
        return tracks.stream().limit(MAX_LISTED_TRACKS).map(Track::describe).collect(Collectors.joining(", "));
    }

    private void require(boolean condition, Track track, String problem) {
        if (!condition) {
            throw BadInputException.at(file, track.line(), problem);
        }
    }
}
