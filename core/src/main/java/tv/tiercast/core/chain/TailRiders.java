package tv.tiercast.core.chain;

import java.util.ArrayDeque;

/**
 * Counts the riders that share the records of a tail. A higher priority overtakes only what is not yet planned, so a stall may
 * put hardly more requests ahead of it than if each had a record of its own. Renewals are not counted.
 */
final class TailRiders {
    /** A large site needs more under way, to settle a crowd in as many round trips as a small one. */
    private static final int VIEWERS_PER_RIDER = 32;

    private record Shared(long version, int beyondTheFirst) {}

    private final ArrayDeque<Shared> records = new ArrayDeque<>(0);
    private int riders;

    void onPlanned(long version, int inRecord) {
        if (inRecord > 1) {
            records.add(new Shared(version, inRecord - 1));
            riders += inRecord - 1;
        }
    }

    void onVoided(long parent) {
        while (!records.isEmpty() && records.getLast().version > parent) {
            riders -= records.removeLast().beyondTheFirst;
        }
    }

    /** How many the chain's next record may have. It is at least 1 unless riders have filled the tail. */
    int room(Chain chain) {
        while (!records.isEmpty() && records.getFirst().version <= chain.base().version()) {
            riders -= records.removeFirst().beyondTheFirst;
        }
        int most = VersionSpans.PLANNING + chain.end().size() / VIEWERS_PER_RIDER;
        return Math.max(riders == 0 ? 1 : 0, most - chain.entries().size() - riders);
    }
}
