package tv.tiercast.lab.population;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import tv.tiercast.lab.scenario.Scenario;

/** What viewers watch, when they change channel, and how long they stay. Waits are in seconds, and may be infinite. */
public final class Habits {
    private static final double ZAPS_PER_RUN = 3;
    private static final double MEAN_DWELL_S = 3.5;
    private static final double NEIGHBOUR_SHARE = 0.45;

    private final int[] channels;
    private final Weighted<Integer> popularity;
    private final double meanDwellS;
    private final double meanRestS;
    private final double meanStayS;

    /** @param channels their numbers, rising, which is also falling popularity */
    Habits(Scenario scenario, int[] channels) {
        this.channels = channels;
        Map<Integer, Double> weights = new LinkedHashMap<>();
        for (int rank = 0; rank < channels.length; rank++) {
            weights.put(
                    channels[rank],
                    StrictMath.pow(rank + 1, -scenario.channels().zipf()));
        }
        popularity = new Weighted<>(weights);
        double meanGapS = 3600 / scenario.zapsPerHour();
        meanDwellS = Math.min(MEAN_DWELL_S, meanGapS / 2);
        meanRestS = ZAPS_PER_RUN * meanGapS - (ZAPS_PER_RUN - 1) * meanDwellS;
        meanStayS = 3600 / scenario.turnoverPerHour();
    }

    public int popularChannel(RandomGenerator random) {
        return popularity.draw(random);
    }

    /** Where a change leads: to a neighbour or by popularity, and never to the same channel if there is another. */
    public int nextChannel(int present, RandomGenerator random) {
        if (random.nextDouble() >= NEIGHBOUR_SHARE) {
            int popular = popularChannel(random);
            if (popular != present) {
                return popular;
            }
        }
        int rank = Math.max(0, Arrays.binarySearch(channels, present));
        boolean up = rank == 0 || (rank < channels.length - 1 && random.nextDouble() < 0.5);
        return channels[up ? Math.min(rank + 1, channels.length - 1) : rank - 1];
    }

    /** From joining until the first change of channel. */
    public double firstZapS(RandomGenerator random) {
        return exponential(meanRestS, random);
    }

    /** From one change until the next: a few seconds within a surfing run, minutes between runs. */
    public double nextZapS(RandomGenerator random) {
        return random.nextDouble() < 1 - 1 / ZAPS_PER_RUN
                ? meanDwellS * (0.3 + 1.4 * random.nextDouble())
                : exponential(meanRestS, random);
    }

    /** From joining until it leaves and is replaced. */
    public double stayS(RandomGenerator random) {
        return exponential(meanStayS, random);
    }

    private static double exponential(double mean, RandomGenerator random) {
        return Double.isInfinite(mean) ? mean : -mean * StrictMath.log(1 - random.nextDouble());
    }
}
