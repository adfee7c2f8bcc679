package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** How many viewers with each preference a channel has, so that a crowd costs no more than one viewer of each kind. */
public final class Census {
    private Preference[] preferences;
    private long[] keyThenViewers;
    private int kinds;
    private int size;

    public Census(int expectedViewers) {
        preferences = new Preference[Math.max(1, Math.min(expectedViewers, 16))];
        keyThenViewers = new long[2 * preferences.length];
    }

    Census(Census other) {
        preferences = other.preferences.clone();
        keyThenViewers = other.keyThenViewers.clone();
        kinds = other.kinds;
        size = other.size;
    }

    public void add(Preference preference) {
        add(preference, 1);
    }

    public void add(Preference preference, int viewers) {
        int kind = find(preference.key);
        if (kind == kinds) {
            if (kinds == preferences.length) {
                preferences = Arrays.copyOf(preferences, 2 * kinds);
                keyThenViewers = Arrays.copyOf(keyThenViewers, 4 * kinds);
            }
            preferences[kinds++] = preference;
            keyThenViewers[2 * kind] = preference.key;
            keyThenViewers[2 * kind + 1] = 0;
        }
        keyThenViewers[2 * kind + 1] += viewers;
        size += viewers;
    }

    public void remove(Preference preference) {
        int kind = find(preference.key);
        size--;
        if (--keyThenViewers[2 * kind + 1] == 0) {
            kinds--;
            preferences[kind] = preferences[kinds];
            System.arraycopy(keyThenViewers, 2 * kinds, keyThenViewers, 2 * kind, 2);
        }
    }

    /** The penalty vector when these tiers are carried and everyone takes its best. */
    long[] penaltyOf(int tiers) {
        long[] vector = new long[Levels.COUNT];
        for (int kind = 0; kind < kinds; kind++) {
            preferences[kind].addTo(vector, preferences[kind].bestOf(tiers, Preference.PARKED), viewers(kind));
        }
        return vector;
    }

    int size() {
        return size;
    }

    /** Kinds are numbered from 0, in no particular order. */
    int kinds() {
        return kinds;
    }

    Preference preference(int kind) {
        return preferences[kind];
    }

    long viewers(int kind) {
        return keyThenViewers[2 * kind + 1];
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

    /** The kind with this key, or {@link #kinds} if there is none. */
    private int find(long key) {
        int kind = 0;
        while (kind < kinds && keyThenViewers[2 * kind] != key) {
            kind++;
        }
        return kind;
    }
}
