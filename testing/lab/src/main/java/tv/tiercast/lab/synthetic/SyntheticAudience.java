package tv.tiercast.lab.synthetic;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** One site's viewers, reduced to what its planner needs of them: requests and link states. */
final class SyntheticAudience {
    /** Each survey measures this share of the links afresh, which stands in for the link filter's calm. */
    private static final double REMEASURED_SHARE = 0.01;

    private static final double HEADROOM = 0.8;

    private static final long MEASUREMENT_AGE_MS = 2000;

    final Measurements measurements = new Measurements();
    private final Population population;
    private final SplittableRandom random;
    private final List<ViewerProfile> viewers;
    private final int[] channels;
    private final int[] links;
    private final Survey.Builder changed = Survey.newBuilder();
    private final BitSet asking = new BitSet();
    private long surveyedClockId;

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

    SiteRequest.Builder join(int viewer, long nowMs) {
        asking.set(viewer);
        measure(viewer, viewers.get(viewer).link().medianKbps());
        ViewerProfile profile = viewers.get(viewer);
        return SiteRequest.newBuilder()
                .setViewer(profile.id())
                .setRequestKey(random.nextLong())
                .setChannel(channels[viewer])
                .setPriority(profile.priority())
                .setDevice(profile.device())
                .setLink(links[viewer])
                .setOldestMeasurementMs(nowMs - MEASUREMENT_AGE_MS);
    }

    /** Null if every viewer still waits for an answer. */
    SiteRequest.@Nullable Builder zap(int channel, long nowMs) {
        int viewer = asking.nextClearBit(random.nextInt(size()));
        viewer = viewer < size() ? viewer : asking.nextClearBit(0);
        if (viewer >= size()) {
            return null;
        }
        channels[viewer] =
                channel != Action.ANY_CHANNEL ? channel : population.habits().nextChannel(channels[viewer], random);
        return join(viewer, nowMs);
    }

    void onSettled(SiteRequest request) {
        asking.clear(ViewerProfile.indexOf(request.getViewer()));
    }

    void survey(long clockId, long version, long nowMs) {
        for (int left = (int) (size() * REMEASURED_SHARE + random.nextDouble()); left > 0; left--) {
            int viewer = random.nextInt(size());
            if (links[viewer] != LinkState.NONE) {
                measure(viewer, viewers.get(viewer).link().bandwidthKbps((int) (nowMs / 1000)));
            }
        }
        changed.setSurveyedVersion(version).setOldestMeasurementMs(nowMs - MEASUREMENT_AGE_MS);
        if (clockId != surveyedClockId) {
            surveyedClockId = clockId;
            LinkStates.Builder all = linkStates();
            changed.setFull(true)
                    .clearViewer()
                    .clearLink()
                    .addAllViewer(all.getViewerList())
                    .addAllLink(all.getLinkList());
        }
        measurements.accept(clockId, changed.build());
        changed.clear();
    }

    LinkStates.Builder linkStates() {
        LinkStates.Builder states = LinkStates.newBuilder();
        for (int viewer = 0; viewer < size(); viewer++) {
            states.addViewer(viewers.get(viewer).id()).addLink(links[viewer]);
        }
        return states;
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
