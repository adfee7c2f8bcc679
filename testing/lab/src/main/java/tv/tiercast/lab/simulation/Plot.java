package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.SimNetwork.DatagramFaults;

/**
 * All that a seed decides before the run begins.
 *
 * @param scenario in the format of {@code tiercast run}
 * @param twists what happens that a scenario cannot say
 * @param posts what befalls the datagrams between agents and controllers, all through the run
 */
public record Plot(
        long seed, String scenario, int shards, LadderShape ladders, List<Twist> twists, DatagramFaults posts) {
    /** Each host is a forwarder and its agents. */
    static final int HOSTS = 2;

    public Plot {
        twists = List.copyOf(twists);
    }

    public Plot(long seed, String scenario, int shards, LadderShape ladders, List<Twist> twists) {
        this(seed, scenario, shards, ladders, twists, DatagramFaults.NONE);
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
                .append(", ")
                .append(posts)
                .append('\n');
        twists.forEach(twist -> text.append("# ").append(twist).append('\n'));
        return text.toString();
    }
}
