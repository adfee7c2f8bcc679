package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.function.LongConsumer;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.Digest;

/**
 * Times silences at a replica, for digests that never say {@link LinkState#LAPSED}, as those of release 0.3.0 do not. It counts
 * from a full digest, on the dates of the digests' oldest measurements. A silence may thus be taken for shorter than it is.
 */
final class UntimedSilences {
    /** When each recent silence began, the oldest first. Any other has lasted since the full digest, or has lapsed. */
    private final Long2LongLinkedOpenHashMap sinceMs = new Long2LongLinkedOpenHashMap(0);

    private long datedMs;
    private long clockMs;

    UntimedSilences(Digest full) {
        datedMs = full.getOldestMeasurementMs();
    }

    /** Tells {@code lapses} of each viewer that has now lapsed, and returns whether those that were never listed have too. */
    boolean follow(Digest digest, LongConsumer lapses) {
        boolean wasYoung = clockMs < LinkFilter.LAPSE_MS;
        long elapsedMs = Math.max(0, digest.getOldestMeasurementMs() - datedMs);
        datedMs += elapsedMs;
        clockMs += elapsedMs > Measurements.MAX_AGE_MS ? 0 : elapsedMs; // a longer gap was an outage
        for (int i = 0; i < digest.getViewerCount(); i++) {
            if (LinkState.showsGoal(digest.getLink(i))) {
                sinceMs.remove(digest.getViewer(i));
            } else {
                sinceMs.putIfAbsent(digest.getViewer(i), clockMs);
            }
        }
        while (!sinceMs.isEmpty() && clockMs - sinceMs.get(sinceMs.firstLongKey()) >= LinkFilter.LAPSE_MS) {
            lapses.accept(sinceMs.firstLongKey());
            sinceMs.removeFirstLong();
        }
        return wasYoung && clockMs >= LinkFilter.LAPSE_MS;
    }

    boolean hasLapsed(long viewer, int link) {
        return !LinkState.showsGoal(link) && clockMs >= LinkFilter.LAPSE_MS && !sinceMs.containsKey(viewer);
    }
}
