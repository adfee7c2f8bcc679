package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** How many viewers of each kind a channel has. Kinds are numbered from 0, in no particular order. */
final class Census {
    private Demand[] demands;
    private long[] keyThenViewers;
    private int kinds;

    Census(int expectedKinds) {
        demands = new Demand[Math.max(1, expectedKinds)];
        keyThenViewers = new long[2 * demands.length];
    }

    Census(Census other) {
        demands = other.demands.clone();
        keyThenViewers = other.keyThenViewers.clone();
        kinds = other.kinds;
    }

    int kinds() {
        return kinds;
    }

    Demand demand(int kind) {
        return demands[kind];
    }

    long viewers(int kind) {
        return keyThenViewers[2 * kind + 1];
    }

    /** The kind with this {@link Demand#key}, or {@link #kinds} if there is none. */
    int find(long key) {
        int kind = 0;
        while (kind < kinds && keyThenViewers[2 * kind] != key) {
            kind++;
        }
        return kind;
    }

    /** Counts in a viewer, of the kind that {@link #find} gave for its demand. */
    void add(int kind, Demand demand) {
        if (kind == kinds) {
            if (kinds == demands.length) {
                demands = Arrays.copyOf(demands, 2 * kinds);
                keyThenViewers = Arrays.copyOf(keyThenViewers, 4 * kinds);
            }
            demands[kinds++] = demand;
            keyThenViewers[2 * kind] = demand.key;
            keyThenViewers[2 * kind + 1] = 0;
        }
        keyThenViewers[2 * kind + 1]++;
    }

    void remove(Demand demand) {
        int kind = find(demand.key);
        if (--keyThenViewers[2 * kind + 1] == 0) {
            kinds--;
            demands[kind] = demands[kinds];
            System.arraycopy(keyThenViewers, 2 * kinds, keyThenViewers, 2 * kind, 2);
        }
    }

    /** The penalty vector when these tiers are carried and everyone takes its best. */
    long[] penaltyOf(int tiers) {
        long[] vector = new long[Levels.COUNT];
        for (int kind = 0; kind < kinds; kind++) {
            Demand demand = demands[kind];
            int tier = demand.bestOf(tiers, Demand.PARKED);
            if (tier == Demand.PARKED) {
                demand.addParked(vector, viewers(kind));
            } else {
                vector[Levels.shortfall(demand.rank)] += demand.totalPenalty(tier, viewers(kind));
            }
        }
        return vector;
    }

    /** The tiers that unmeasured viewers hold. */
    int pinned() {
        int pinned = 0;
        for (int kind = 0; kind < kinds; kind++) {
            pinned |= demands[kind].pinned;
        }
        return pinned;
    }

    boolean allAcceptOneOf(int tiers) {
        return Arrays.stream(demands, 0, kinds).allMatch(demand -> (demand.options() & tiers) != 0);
    }

    boolean matches(Census other) {
        boolean same = kinds == other.kinds;
        for (int kind = 0; same && kind < kinds; kind++) {
            int own = find(other.keyThenViewers[2 * kind]);
            same = own < kinds && viewers(own) == other.viewers(kind);
        }
        return same;
    }

    /** Equal for censuses that match. */
    int hash() {
        long sum = 0;
        for (int kind = 0; kind < kinds; kind++) {
            sum += HashCommon.mix(keyThenViewers[2 * kind]) * viewers(kind);
        }
        return (int) sum;
    }
}
