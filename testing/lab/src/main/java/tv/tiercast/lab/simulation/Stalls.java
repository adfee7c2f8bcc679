package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.SplittableRandom;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.simulator.World;

/**
 * Holds up traffic as TCP does on a lossy link: for 200 ms, and twice as long each time that a repeat is lost too.
 * The checker is not told, so it allows no extra time.
 */
final class Stalls {
    private static final long LONGEST_GAP_US = 3_000_000;
    private static final long SHORTEST_US = 200_000;
    private static final double LOSS = 0.3;

    private static final long LONGEST_US = 6_400_000;

    private final SimNetwork network;
    private final SplittableRandom random;
    private final RunLog log;
    private boolean ended;

    Stalls(World world, RunLog log) {
        this.network = world.network();
        this.random = world.random().split();
        this.log = log;
    }

    void between(Machine one, Machine other) {
        stallSoon(one, other);
        stallSoon(other, one);
    }

    /** Stalls that have begun run their course. */
    void end() {
        ended = true;
    }

    private void stallSoon(Machine from, Machine to) {
        log.at(log.nowUs() + random.nextLong(LONGEST_GAP_US), () -> {
            if (ended) {
                return;
            }
            SimNetwork.Partition stall = network.blockOneWay(List.of(from), List.of(to));
            log.at(log.nowUs() + drawLengthUs(), () -> {
                stall.heal();
                stallSoon(from, to);
            });
        });
    }

    private long drawLengthUs() {
        long forUs = SHORTEST_US;
        while (forUs < LONGEST_US && random.nextDouble() < LOSS) {
            forUs *= 2;
        }
        return forUs;
    }
}
