package tv.tiercast.core.plan.solve;

import java.util.Arrays;

/**
 * How many viewers with each preference a channel has. It is a list of entries that are only ever added: a preference may
 * have several, and one with a negative count takes viewers away.
 */
public final class Census {

    /** Equal for censuses that count the same viewers under one lineup. With 128 bits, no others match by chance. */
    record Fingerprint(long first, long second) {}

    private Preference[] preferences;
    private int[] counts;
    private int entries;
    private int size;
    private long firstSum;
    private long secondSum;

    public Census(int expectedEntries) {
        preferences = new Preference[Math.max(1, expectedEntries)];
        counts = new int[preferences.length];
    }

    public void add(Preference preference, int viewers) {
        size += viewers;
        firstSum += preference.firstHash * viewers;
        secondSum += preference.secondHash * viewers;
        if (entries == counts.length) {
            preferences = Arrays.copyOf(preferences, 2 * entries);
            counts = Arrays.copyOf(counts, 2 * entries);
        }
        preferences[entries] = preference;
        counts[entries++] = viewers;
    }

    /** The penalty vector when these tiers are carried and everyone takes its best. */
    long[] penaltyOf(int tiers) {
        long[] vector = new long[Levels.COUNT];
        for (int entry = 0; entry < entries; entry++) {
            preferences[entry].addTo(vector, preferences[entry].bestOf(tiers, Preference.PARKED), counts[entry]);
        }
        return vector;
    }

    int size() {
        return size;
    }

    int entries() {
        return entries;
    }

    Preference preference(int entry) {
        return preferences[entry];
    }

    int viewers(int entry) {
        return counts[entry];
    }

    boolean has(Fingerprint fingerprint) {
        return firstSum == fingerprint.first && secondSum == fingerprint.second;
    }

    int hash() {
        return (int) firstSum;
    }

    Fingerprint fingerprint() {
        return new Fingerprint(firstSum, secondSum);
    }
}
