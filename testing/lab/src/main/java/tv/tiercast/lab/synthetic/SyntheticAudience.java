package tv.tiercast.lab.synthetic;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.SiteRequest;

/** One site's viewers, reduced to what an agent would say of them: requests and link states. */
final class SyntheticAudience {
    /** Each digest measures this share of the links afresh, which stands in for the link filter's calm. */
    private static final double REMEASURED_SHARE = 0.01;

    private static final double HEADROOM = 0.8;

    private final Population population;
    private final SplittableRandom random;
    private final List<ViewerProfile> viewers;
    private final int[] channels;
    private final int[] links;
    private final Digest.Builder changed = Digest.newBuilder();

    SyntheticAudience(Population population, int site) {
        this.population = population;
        this.random = population.random("synthetic", site);
        this.viewers = population.firstAudience(site);
        this.channels = viewers.stream().mapToInt(ViewerProfile::channel).toArray();
        this.links = new int[viewers.size()];
    }

    int size() {
        return viewers.size();
    }

    SiteRequest.Builder join(int viewer) {
        measure(viewer, viewers.get(viewer).link().medianKbps());
        ViewerProfile profile = viewers.get(viewer);
        return SiteRequest.newBuilder()
                .setViewer(profile.id())
                .setRequestKey(random.nextLong())
                .setChannel(channels[viewer])
                .setPriority(profile.priority())
                .setDevice(profile.device())
                .setLink(links[viewer]);
    }

    SiteRequest.Builder zap(int channel) {
        int viewer = random.nextInt(size());
        channels[viewer] =
                channel != Action.ANY_CHANNEL ? channel : population.habits().nextChannel(channels[viewer], random);
        return join(viewer);
    }

    /** The link states that have changed since the last digest, or all of them. */
    Digest.Builder digest(boolean full, int second) {
        for (int left = (int) (size() * REMEASURED_SHARE + random.nextDouble()); left > 0; left--) {
            int viewer = random.nextInt(size());
            if (links[viewer] != LinkState.NONE) {
                measure(viewer, viewers.get(viewer).link().bandwidthKbps(second));
            }
        }
        Digest.Builder digest = Digest.newBuilder().setFull(full);
        if (full) {
            for (int viewer = 0; viewer < size(); viewer++) {
                digest.addViewer(viewers.get(viewer).id()).addLink(links[viewer]);
            }
        } else {
            digest.mergeFrom(changed.build());
        }
        changed.clear();
        return digest;
    }

    private void measure(int viewer, int bandwidthKbps) {
        Ladder ladder = Objects.requireNonNull(population.lineup().ladder(channels[viewer]));
        int tier = ladder.size() - 1;
        while (tier > 0 && ladder.kbps(tier) > HEADROOM * bandwidthKbps) {
            tier--;
        }
        int link = LinkState.of(tier == ladder.size() - 1 ? LinkState.NO_CEILING : ladder.kbps(tier), 0);
        if (link != links[viewer]) {
            links[viewer] = link;
            changed.addViewer(viewers.get(viewer).id()).addLink(link);
        }
    }
}
