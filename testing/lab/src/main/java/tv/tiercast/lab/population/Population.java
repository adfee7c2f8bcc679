package tv.tiercast.lab.population;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.lab.link.Normal;
import tv.tiercast.lab.link.ViewerLink;
import tv.tiercast.lab.optimum.Demand;
import tv.tiercast.lab.optimum.Optimum;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Priority;

/**
 * A scenario's sites and viewers. Each follows from the seed and its own number alone, so any process can make any
 * site, whatever the size of the fleet. Threads may share it.
 */
public final class Population {
    private static final int MAX_VIEWERS_PER_SITE = 100_000;
    private static final int FIRST_BOX = 9_000_000;
    private static final String BASIC_PACKAGE = "lab.basic";

    // Sizes and uplinks step through their distributions by irrational strides, so that a small fleet is a fair sample.
    private static final double SIZE_STRIDE = (Math.sqrt(5) - 1) / 2;
    private static final double UPLINK_STRIDE = Math.sqrt(2) - 1;

    private final Scenario scenario;
    private final Lineup lineup;
    private final Habits habits;
    private final Weighted<String> devices;
    private final Weighted<Priority> priorities;
    private final Map<Integer, Long> needBySite = new ConcurrentHashMap<>();

    public Population(Scenario scenario) {
        this.scenario = scenario;
        lineup = Lineup.of(scenario.network());
        habits = new Habits(
                scenario,
                lineup.ladders().stream().mapToInt(Ladder::number).sorted().toArray());
        devices = new Weighted<>(scenario.devices());
        priorities = new Weighted<>(scenario.priorities());
    }

    public Scenario scenario() {
        return scenario;
    }

    public Lineup lineup() {
        return lineup;
    }

    public Habits habits() {
        return habits;
    }

    /** The configuration for the cluster under test: the lineup, and every site with its uplink. */
    public NetworkConfig network() {
        NetworkConfig.Builder network = lineup.config().toBuilder().clearSites();
        if (scenario.video() != null) {
            network.getChannelsBuilderList().forEach(this::declareClipsCodec);
        }
        if (scenario.sites().linesPerPort() > 0) {
            network.getPolicyBuilder()
                    .putPortKbps(
                            "b*/".repeat(scenario.sites().levels().size()) + "pon*",
                            scenario.sites().portKbps());
        }
        if (scenario.channels().basicPackage() > 0) {
            network.addPackagesBuilder()
                    .setName(BASIC_PACKAGE)
                    .addAllChannels(lineup.ladders().stream()
                            .map(Ladder::number)
                            .sorted()
                            .limit(scenario.channels().basicPackage())
                            .toList());
        }
        List<LinkConfig> branches = scenario.sites().links();
        for (int site = 0; site < scenario.sites().count(); site++) {
            network.addSites(SiteConfig.newBuilder()
                    .setId(site)
                    .setName("site-" + site)
                    .setRegion("region-" + site / 60)
                    .setUplinkKbps(uplinkKbps(site))
                    .addAllLinks(branches)
                    .setTvShare(1));
        }
        return network.build();
    }

    public long uplinkKbps(int site) {
        Scenario.Sites sites = scenario.sites();
        double range = sites.maxUplinkMbps() - sites.minUplinkMbps();
        return Math.round(1000 * sites.minUplinkMbps()) + 1000 * (long) (range * quantile(site, UPLINK_STRIDE));
    }

    /** The size of the site's first audience. */
    public int viewerCount(int site) {
        double sigma = scenario.sites().spread();
        double factor = StrictMath.exp(sigma * Normal.quantile(quantile(site, SIZE_STRIDE)) - sigma * sigma / 2);
        return (int) Math.min(MAX_VIEWERS_PER_SITE, Math.round(scenario.sites().viewers() * factor));
    }

    /** About how large the site's audience would be if all its arrivals came, and nobody left. */
    public double mostViewers(int site) {
        double viewers = viewerCount(site);
        for (Event event : scenario.events()) {
            if (event.action() instanceof Action.Flow flow
                    && flow.way() == Action.Flow.Way.ARRIVE
                    && flow.sites().contains(site)) {
                viewers *= 1 + flow.share();
            }
        }
        return Math.min(MAX_VIEWERS_PER_SITE, viewers);
    }

    /** Indexes below {@link #viewerCount} are the first audience; use the next ones for those who come later. */
    public ViewerProfile viewer(int site, int index) {
        long id = ViewerProfile.id(site, index);
        SplittableRandom random = random("viewer", id);
        String device = devices.draw(random);
        Priority priority = priorities.draw(random);
        int channel = habits.popularChannel(random);
        ViewerLink link = Objects.requireNonNull(scenario.links().get(device)).draw(random);
        int first = firstOnLine(index);
        return new ViewerProfile(
                id,
                device,
                priority,
                channel,
                first == index ? link : viewer(site, first).link(),
                random.nextDouble() < scenario.reports().paced());
    }

    /** Viewers with neighbouring indexes share the link of the first of them. */
    public int firstOnLine(int index) {
        return index - index % scenario.sites().screensPerLine();
    }

    /** What the viewer's ticket names; empty if every viewer has a line of its own. */
    public String port(long viewer) {
        Scenario.Sites sites = scenario.sites();
        int first = firstOnLine(ViewerProfile.indexOf(viewer));
        int pon = first / sites.screensPerLine() / Math.max(1, sites.linesPerPort());
        StringBuilder around = new StringBuilder();
        for (int level = 0, dealt = pon; level < sites.levels().size(); level++) {
            int branches = sites.levels().get(level).branches();
            around.append('b').append(dealt % branches).append('/');
            dealt /= branches;
        }
        around.append(sites.linesPerPort() == 0 ? "" : "pon" + pon + "/");
        return around.isEmpty() && sites.screensPerLine() == 1 ? "" : around + "line" + first;
    }

    /** The test pictures are H.264, and a box's first slate takes the codec that is declared. The scores stay as they were. */
    private void declareClipsCodec(ChannelConfig.Builder channel) {
        Ladder ladder = Objects.requireNonNull(lineup.ladder(channel.getNumber()));
        for (TierConfig.Builder tier : channel.getTiersBuilderList()) {
            for (int device = 0; device < lineup.deviceCount(); device++) {
                tier.putScores(lineup.deviceName(device), ladder.score(device, ladder.tierOf(tier.getKbps())));
            }
            tier.setCodec(Codec.H264.label());
        }
    }

    /** What the tickets of this priority name. */
    public List<String> packages(Priority priority) {
        return priority == Priority.BASIC && scenario.channels().basicPackage() > 0
                ? List.of(BASIC_PACKAGE)
                : List.of();
    }

    /** Basic TVs at site 0, each on a channel of its own. Their indexes are beyond those of any audience. */
    public List<ViewerProfile> boxes() {
        Scenario.Video video = scenario.video();
        return IntStream.range(0, video == null ? 0 : video.boxes())
                .mapToObj(box -> new ViewerProfile(
                        ViewerProfile.id(0, FIRST_BOX + box),
                        "tv",
                        Priority.BASIC,
                        scenario.network().getChannels(box).getNumber(),
                        viewer(0, FIRST_BOX + box).link(),
                        false))
                .toList();
    }

    public List<ViewerProfile> firstAudience(int site) {
        return IntStream.range(0, viewerCount(site))
                .mapToObj(index -> viewer(site, index))
                .toList();
    }

    /** The least uplink that puts the first audience at goal, with each link at its median and no loss. */
    public long needKbps(int site) {
        return needBySite.computeIfAbsent(site, key -> {
            List<Demand> viewers =
                    firstAudience(site).stream().map(this::typicalDemand).toList();
            return new Optimum(viewers, lineup.maxGroups()).needKbps();
        });
    }

    /** Of a link below the uplink, or without a name of the uplink. */
    public long rateKbps(int site, String link) {
        return link.isEmpty()
                ? uplinkKbps(site)
                : scenario.sites()
                        .levels()
                        .get(CharMatcher.is('/').countIn(link))
                        .kbps();
    }

    /** The need of those who are behind a link below the uplink. */
    public long needKbps(int site, String link) {
        List<Demand> viewers = firstAudience(site).stream()
                .filter(viewer -> port(viewer.id()).startsWith(link + "/"))
                .map(this::typicalDemand)
                .toList();
        return new Optimum(viewers, lineup.maxGroups()).needKbps();
    }

    /** What a budget event makes a site's uplink. The first call for a site may take a few milliseconds. */
    public long budgetKbps(Action.Budget budget, int site) {
        return Math.round(budget.amount() * (budget.unit() == Action.Budget.Unit.MBPS ? 1000 : needKbps(site)));
    }

    /** A stream of its own for each purpose and number, such as a site's or a viewer's. */
    public SplittableRandom random(String purpose, long number) {
        long stream = new SplittableRandom(scenario.seed()).nextLong() + purpose.hashCode();
        return new SplittableRandom(new SplittableRandom(new SplittableRandom(stream).nextLong() + number).nextLong());
    }

    private Demand typicalDemand(ViewerProfile viewer) {
        return Demand.of(
                lineup,
                Objects.requireNonNull(lineup.ladder(viewer.channel())),
                Priorities.rank(viewer.priority()),
                lineup.device(viewer.device()),
                viewer.link().medianKbps(),
                0);
    }

    private double quantile(int site, double stride) {
        return (random("sites", Double.doubleToLongBits(stride)).nextDouble() + site * stride) % 1;
    }
}
