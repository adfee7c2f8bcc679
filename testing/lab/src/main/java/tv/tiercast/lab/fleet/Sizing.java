package tv.tiercast.lab.fleet;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.BadInputException;

/**
 * How many processes, threads and cores a run gives each part.
 *
 * @param hosts agent processes, each with a forwarder process
 * @param lanes threads of each agent, and of the viewers of its sites
 * @param controllerCores the cores to which each controller is held; 0 for no limit
 * @param spread whether each controller has a machine of its own
 * @param viewers in the whole fleet
 * @param hostViewers those for which an agent, a forwarder and their audience are given memory
 * @param ownLinks whether each site has its own links to the controllers, or shares those of its lane
 */
public record Sizing(
        int hosts,
        int lanes,
        int shards,
        int controllers,
        int controllerCores,
        boolean spread,
        long viewers,
        long hostViewers,
        int sites,
        boolean ownLinks) {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int SMALL_MACHINE_CORES = 4;
    private static final long CROWDED_VIEWERS_PER_CORE = 10_000;
    private static final long VIEWERS_OF_A_LARGE_NODE = 3_000;
    private static final long MEASURED_FLEET = 8_000;
    private static final long LARGE_FLEET = 200_000;
    private static final double VIEWERS_PER_LANE = 125_000;

    /** As the manual advises for a site's own machine. */
    private static final long VIEWERS_OF_A_LONE_LANE = 20_000;

    private static final long LINK_BYTES = 200_000;
    private static final long LINK_BYTES_PER_SITE = 150;

    /** Each 0 is filled in to suit the scenario. */
    public static Sizing of(Scenario scenario, int hosts, int lanes, int shards, int controllerCores, boolean spread) {
        long viewers = Math.round(scenario.sites().count() * scenario.sites().viewers());
        if (!spread && controllerCores > 0 && controllerCores * scenario.controllers() >= CORES) {
            throw new BadInputException("this machine has " + CORES + " cores, too few to give " + controllerCores
                    + " to each of " + scenario.controllers() + " controllers");
        }
        int hostCount = hosts > 0 ? hosts : viewers > LARGE_FLEET ? 4 : 2;
        boolean needsTwo = spread
                ? viewers / hostCount > VIEWERS_OF_A_LONE_LANE
                : CORES >= 16 && viewers > 10_000 && hostCount <= 4;
        int leastLanes = needsTwo ? 2 : 1;
        int laneCount =
                lanes > 0 ? lanes : Math.max(leastLanes, (int) Math.round(viewers / VIEWERS_PER_LANE / hostCount));
        int shardCount = shards > 0 ? shards : 4 * Math.max(3, scenario.controllers());
        return new Sizing(
                hostCount,
                laneCount,
                shardCount,
                scenario.controllers(),
                controllerCores,
                spread,
                viewers,
                spread ? mostViewersOfAHost(scenario, hostCount) : viewers / hostCount,
                scenario.sites().count(),
                true);
    }

    /** Among many hosts of uneven sites, one may have twice the mean. */
    private static long mostViewersOfAHost(Scenario scenario, int hosts) {
        Population population = new Population(scenario);
        double[] byHost = new double[hosts];
        scenario.allSites().stream().forEach(site -> byHost[site % hosts] += population.mostViewers(site));
        return Math.round(Doubles.max(byHost));
    }

    public Sizing withSharedLinks() {
        return new Sizing(
                hosts, lanes, shards, controllers, controllerCores, spread, viewers, hostViewers, sites, false);
    }

    /** On a site's own machine the forwarder chooses, as a real one does. */
    int forwarderThreads() {
        return spread ? 0 : lanes;
    }

    /** A small fleet's viewers share one process. */
    public boolean viewersPerHost() {
        return viewers > LARGE_FLEET;
    }

    /**
     * On too few cores the nodes give way to the lab. Real viewers have processors of their own, and simulated ones that
     * are starved would hear late what the nodes sent in time. Controllers and forwarders also give way to agents: they
     * catch up in larger batches, while a starved agent's socket overflows.
     */
    List<String> launcherOf(Node node) {
        List<String> launcher = new ArrayList<>(pinnedTo(cpusOf(node)));
        if (isCrowded()) {
            launcher.addAll(List.of("nice", "-n", node.kind() == Node.Kind.AGENT ? "4" : "7"));
        }
        return launcher;
    }

    private boolean isCrowded() {
        return !spread && CORES <= SMALL_MACHINE_CORES && viewers > CORES * CROWDED_VIEWERS_PER_CORE;
    }

    List<String> viewersLauncher() {
        return pinnedTo(otherCpus());
    }

    private static List<String> pinnedTo(String cpus) {
        return cpus.isEmpty() ? List.of() : List.of("taskset", "-c", cpus);
    }

    /** For {@code taskset}: controllers take the first cores. Empty for no limit. */
    private String cpusOf(Node node) {
        if (controllerCores == 0 || node.kind() != Node.Kind.CONTROLLER) {
            return otherCpus();
        }
        int first = spread ? 0 : node.index() * controllerCores;
        return first + "-" + (first + controllerCores - 1);
    }

    private String otherCpus() {
        return controllerCores == 0 || spread ? "" : controllers * controllerCores + "-" + (CORES - 1);
    }

    /**
     * As an operator would for a large fleet: a heap of its final size, with room for a storm, touched before it is
     * needed. A controller's own options already suit one.
     */
    String[] javaOptions(Node.Kind kind, boolean sharesMachine) {
        long heapMb = switch (kind) {
            case CONTROLLER -> 0;
            case AGENT -> 256 + hostViewers / 125 + linksMb();
            case FORWARDER -> 192 + hostViewers / 1000;
        };
        List<String> options = new ArrayList<>();
        if (heapMb > 0 && hostViewers > VIEWERS_OF_A_LARGE_NODE) {
            options.add("-Xms" + heapMb + "m");
        }
        options.addAll(List.of(options(heapMb, sharesMachine)));
        return options.toArray(String[]::new);
    }

    /** Room for each link's buffers, and for its site's own copies of the catalog. */
    private long linksMb() {
        long links = ownLinks ? (long) sites / hosts * controllers : 0;
        return links * (LINK_BYTES + LINK_BYTES_PER_SITE * sites) / (1 << 20);
    }

    String[] viewersOptions(boolean sharesMachine) {
        long heapMb = 256 + (spread || viewersPerHost() ? hostViewers : viewers) / 125;
        List<String> options = new ArrayList<>(List.of(options(heapMb, sharesMachine)));
        if (viewers > MEASURED_FLEET && viewers <= LARGE_FLEET && !isCrowded()) {
            // New memory can stall the viewers for a second. The limit is soft, since a scenario may multiply a small
            // audience.
            options.addAll(
                    List.of("-Xms" + heapMb + "m", "-XX:SoftMaxHeapSize=" + heapMb + "m", "-XX:+AlwaysPreTouch"));
        }
        return options.toArray(String[]::new);
    }

    private String[] options(long heapMb, boolean sharesMachine) {
        List<String> options = new ArrayList<>();
        if (sharesMachine && CORES <= SMALL_MACHINE_CORES) {
            // Nine JVMs that optimise at once leave no core for their work.
            options.addAll(List.of("-XX:TieredStopAtLevel=1", "-Dtiercast.noRehearsals=true"));
        }
        if (isCrowded() && viewers <= LARGE_FLEET) {
            // A concurrent collector needs a spare core.
            options.addAll(List.of("-XX:-UseZGC", "-XX:-UseG1GC", "-XX:+UseSerialGC", "-Xms512m", "-Xmn48m"));
            options.add("-XX:+UseTransparentHugePages");
        }
        if (viewers > LARGE_FLEET && heapMb > 0) {
            options.addAll(List.of("-Xms" + heapMb + "m", "-Xmx" + heapMb + "m", "-XX:+AlwaysPreTouch"));
        }
        return options.toArray(String[]::new);
    }
}
