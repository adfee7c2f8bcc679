package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.SiteRequest;

/** Seeded audiences with the default mixes, and seeded catalogs. */
public final class Crowd {
    private static final int[] CEILINGS = {400, 800, 1500, 2500, 2500, 4500, 4500, 4500, 9000, 9000, 9000, 18_000};

    final Random random;
    private final Lineup lineup;
    private final double[] popularity;

    Crowd(Lineup lineup, long seed) {
        this.lineup = lineup;
        this.random = new Random(seed);
        this.popularity = new double[lineup.ladders().size()];
        double sum = 0;
        for (int i = 0; i < popularity.length; i++) {
            sum += 1.0 / (i + 1);
            popularity[i] = sum;
        }
    }

    /** Odd rates, up to nine tiers, some measured scores that need not rise, and 1 to 4 groups a channel. */
    public static Lineup oddLineup(long seed, int channels) {
        Random random = new Random(seed);
        NetworkConfig.Builder network = BuiltIn.network(0).toBuilder();
        network.getPolicyBuilder()
                .setMaxGroups(1 + random.nextInt(4))
                .setMinScore(0, 4.3)
                .setMinScore(3, 3.5);
        for (int number = 1; number <= channels; number++) {
            ChannelConfig.Builder channel = network.addChannelsBuilder()
                    .setNumber(number)
                    .setName("odd" + number)
                    .setComplexity(0.5 + 2 * random.nextDouble());
            int kbps = 150 + random.nextInt(900);
            for (int tier = 0, tiers = 1 + random.nextInt(9); tier < tiers; tier++) {
                TierConfig.Builder added = channel.addTiersBuilder()
                        .setKbps(kbps)
                        .setHeight(Math.min(2160, (int) (16 * Math.sqrt(kbps))))
                        .setFps(random.nextBoolean() ? 25 : 50)
                        .setCodec(random.nextInt(4) == 0 ? "h264" : "hevc")
                        .setAddress(BuiltIn.address(number, tier));
                if (random.nextInt(10) == 0) {
                    added.putScores("tv", 1 + 4 * random.nextDouble());
                }
                kbps += 1 + random.nextInt(kbps * 3 / 2);
            }
        }
        return Lineup.of(network.build());
    }

    int channel() {
        int found = Arrays.binarySearch(popularity, random.nextDouble() * popularity[popularity.length - 1]);
        return lineup.ladders().get(found < 0 ? -found - 1 : found).number();
    }

    Offline.Viewer viewer() {
        double kind = random.nextDouble();
        String device = kind < 0.35 ? "phone" : kind < 0.5 ? "tablet" : "tv";
        double rank = random.nextDouble();
        Priority priority = Priority.forNumber(rank < 0.02 ? 1 : rank < 0.2 ? 2 : rank < 0.8 ? 3 : 4);
        int link = link(device);
        return new Offline.Viewer(
                channel(), lineup.device(device), priority, LinkState.ceilingKbps(link), LinkState.lossPpm(link));
    }

    int link(String device) {
        return device.equals("tv")
                ? TestSite.FAST
                : LinkState.of(
                        CEILINGS[random.nextInt(CEILINGS.length)], random.nextInt(12) == 0 ? random.nextInt(3000) : 0);
    }

    List<Offline.Viewer> viewers(int count) {
        return IntStream.range(0, count).mapToObj(i -> viewer()).toList();
    }

    SiteRequest join(TestSite site, long id) {
        Offline.Viewer viewer = viewer();
        int link = LinkState.of(viewer.ceilingKbps(), viewer.lossPpm());
        return site.request(id, viewer.channel(), lineup.deviceName(viewer.device()), viewer.priority(), link);
    }

    /** A channel change by someone in the site. */
    SiteRequest zap(TestSite site) {
        int slot = random.nextInt(site.ledger.size());
        long id = site.ledger.viewer(slot);
        return site.request(id, channel(), site.ledger.device(slot), site.ledger.priority(slot), site.links.get(id));
    }

    /** Viewers 1 to {@code count}, admitted under an ample budget and given time to settle. */
    TestSite site(int number, int count) {
        TestSite site = new TestSite(number, lineup, 100_000_000);
        List<SiteRequest> joins = new ArrayList<>();
        for (long id = 1; id <= count; id++) {
            joins.add(join(site, id));
        }
        site.submit(joins);
        site.run(30_000);
        return site;
    }
}
