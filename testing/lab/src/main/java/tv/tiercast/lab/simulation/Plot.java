package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.runtime.SiteSet;

/**
 * All that a seed decides before the run begins.
 *
 * @param scenario in the format of {@code tiercast run}
 * @param twists what happens that a scenario cannot say
 */
public record Plot(long seed, String scenario, int shards, LadderShape ladders, List<Twist> twists) {
    /** Each host is a forwarder and its agents. */
    static final int HOSTS = 2;

    public Plot {
        twists = List.copyOf(twists);
    }

    /** A given scenario, with no twists. */
    public static Plot of(long seed, String scenario) {
        return new Plot(seed, scenario, 2, LadderShape.BUILT_IN, List.of());
    }

    boolean has(Twist.Kind kind) {
        return twists.stream().anyMatch(twist -> twist.kind() == kind);
    }

    boolean losesHistory() {
        return twists.stream().anyMatch(Twist::losesHistory);
    }

    static SiteSet sitesOfHost(int host, int sites) {
        return SiteSet.of(IntStream.range(0, sites).filter(site -> site % HOSTS == host));
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(scenario)
                .append("# shards: ")
                .append(shards)
                .append(", ")
                .append(ladders)
                .append('\n');
        twists.forEach(twist -> text.append("# ").append(twist).append('\n'));
        return text.toString();
    }
}
