package tv.tiercast.lab.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.lab.link.LinkModel;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/**
 * A fleet, its audience and what happens to them. Build one in code with {@link #parse} and the {@code with} methods.
 *
 * @param agentsPerSite one active agent, and its standbys
 * @param network the channels, devices and policy: the built-in ones, or a network file's. Its sites play no part.
 * @param devices each device's share of viewers; they sum to 1
 * @param priorities each priority's share of viewers; they sum to 1
 * @param links the last mile of each of {@code devices}
 * @param video null unless real video is played over real multicast
 * @param script the events as written, with repeats expanded; {@link #events} gives those that happen
 */
public record Scenario(
        String name,
        long seed,
        double durationS,
        int controllers,
        int agentsPerSite,
        double roundTripMs,
        double controllerRoundTripMs,
        Sites sites,
        Channels channels,
        NetworkConfig network,
        Map<String, Double> devices,
        Map<Priority, Double> priorities,
        Map<String, LinkModel> links,
        double zapsPerHour,
        double turnoverPerHour,
        Reports reports,
        double messagesLost,
        @Nullable Video video,
        List<Event> script) {

    /** The controllers are dealt round to this many data centres. */
    public static final int ZONES = 3;

    /**
     * The fleet.
     *
     * @param viewers the mean over sites
     * @param spread the log-normal sigma of a site's size
     */
    public record Sites(
            int count,
            double viewers,
            double spread,
            double minUplinkMbps,
            double maxUplinkMbps,
            int screensPerLine,
            int linesPerPort,
            int portKbps,
            List<Level> levels) {
        /** Each site's tree. A link is named for its way down, as b2/b0 is the first under b2. */
        public List<LinkConfig> links() {
            List<LinkConfig> links = new ArrayList<>();
            List<String> ends = List.of("");
            for (Level level : levels) {
                List<LinkConfig> added = ends.stream()
                        .flatMap(under -> IntStream.range(0, level.branches)
                                .mapToObj(branch -> LinkConfig.newBuilder()
                                        .setName((under.isEmpty() ? "b" : under + "/b") + branch)
                                        .setUnder(under)
                                        .setKbps(level.kbps)
                                        .setTvShare(1)
                                        .build()))
                        .toList();
                links.addAll(added);
                ends = added.stream().map(LinkConfig::getName).toList();
            }
            return links;
        }
    }

    /** So many links of this rate hang under each link of the level above. */
    public record Level(int branches, long kbps) {}

    /** Channel n, from 1, draws viewers in proportion to n to the power of minus {@code zipf}. */
    public record Channels(int count, double zipf, int basicPackage) {}

    /**
     * Shares of reports, but for {@code paced}.
     *
     * @param paced the share of viewers that cannot measure their link, and report only the rate that they receive
     * @param probing whether those time trains of datagrams after a move down, as the Java client does
     * @param bundled whether many viewers' datagrams go through the kernel together, which real viewers' cannot
     */
    public record Reports(
            double lost,
            double duplicated,
            double late,
            double lateMaxS,
            double paced,
            boolean probing,
            boolean bundled) {}

    /** Real video, with this many IGMP boxes at site 0 beside its audience. */
    public record Video(double keyFrameS, int boxes) {}

    public Scenario {
        devices = Collections.unmodifiableMap(new LinkedHashMap<>(devices));
        priorities = Collections.unmodifiableMap(new EnumMap<>(priorities));
        links = Collections.unmodifiableMap(new LinkedHashMap<>(links));
        script = List.copyOf(script);
    }

    public static Scenario load(Path file) {
        return ScenarioReader.read(YamlMap.load(file));
    }

    /** From YAML text; relative paths start from the working folder. The empty text gives the defaults. */
    public static Scenario parse(String yaml) {
        return ScenarioReader.read(YamlMap.parse(Path.of("scenario"), yaml));
    }

    /**
     * The events that happen, by time, and in the order written at equal times. Their sites are clipped at the last
     * one. An event left with no site, or due after the end, is left out.
     */
    public List<Event> events() {
        return script.stream()
                .filter(event -> event.atS() < durationS)
                .flatMap(event -> event.clip(sites.count).stream())
                .sorted(Comparator.comparingDouble(Event::atS))
                .toList();
    }

    /** The same on every machine that has read the same seed, fleet and events. Links are left out: their paths differ. */
    public int fingerprint() {
        return List.of(seed, durationS, sites, channels, events()).toString().hashCode();
    }

    /** Empty if each controller has a data centre to itself. */
    public String zoneOf(int controller) {
        return controllers > ZONES ? new NodeName(NodeName.Kind.ZONE, controller % ZONES).toString() : "";
    }

    public SiteSet allSites() {
        return SiteSet.ALL.clip(sites.count);
    }

    /** Shrinks or grows the fleet. The sites that remain keep their audiences, and each event its share of the fleet. */
    public Scenario withSites(int count) {
        if (count < 1 || count > SiteSet.MAX_SITE + 1) {
            throw new BadInputException(
                    "the number of sites must be from 1 to " + (SiteSet.MAX_SITE + 1) + ", not " + count);
        }
        Sites fleet = new Sites(
                count,
                sites.viewers,
                sites.spread,
                sites.minUplinkMbps,
                sites.maxUplinkMbps,
                sites.screensPerLine,
                sites.linesPerPort,
                sites.portKbps,
                sites.levels);
        List<Event> scaled =
                script.stream().map(event -> event.scale(sites.count, count)).toList();
        return with(seed, durationS, fleet, links, scaled);
    }

    public Scenario withSeed(long newSeed) {
        return with(newSeed, durationS, sites, links, script);
    }

    public Scenario withDurationS(double newDurationS) {
        return with(seed, newDurationS, sites, links, script);
    }

    /** Replaces the link of one of the devices, or of {@code all}. */
    public Scenario withLink(String device, LinkModel link) {
        if (!device.equals("all") && !links.containsKey(device)) {
            throw new BadInputException(
                    "the scenario has no device '" + device + "'; it has " + String.join(", ", links.keySet()));
        }
        Map<String, LinkModel> changed = new LinkedHashMap<>(links);
        changed.replaceAll((name, before) -> device.equals("all") || device.equals(name) ? link : before);
        return with(seed, durationS, sites, changed, script);
    }

    private Scenario with(
            long newSeed, double newDurationS, Sites newSites, Map<String, LinkModel> newLinks, List<Event> newScript) {
        return new Scenario(
                name,
                newSeed,
                newDurationS,
                controllers,
                agentsPerSite,
                roundTripMs,
                controllerRoundTripMs,
                newSites,
                channels,
                network,
                devices,
                priorities,
                newLinks,
                zapsPerHour,
                turnoverPerHour,
                reports,
                messagesLost,
                video,
                newScript);
    }
}
