package tv.tiercast.controller.restore;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import tv.tiercast.protocol.site.SiteKeys;

/** The offers that the settings were found to have taken in. A site's agents may each repeat a different one. */
final class SettledOffers {
    /** As many agents as a replica hears for one site. */
    private static final int MOST_FOR_A_SITE = 16;

    private final Map<Integer, Queue<HashCode>> bySite = new HashMap<>();

    void add(int site, SiteKeys offer) {
        if (!has(site, offer)) {
            bySite.computeIfAbsent(site, unused -> EvictingQueue.create(MOST_FOR_A_SITE))
                    .add(hashOf(offer));
        }
    }

    boolean has(int site, SiteKeys offer) {
        Queue<HashCode> settled = bySite.get(site);
        return settled != null && settled.contains(hashOf(offer));
    }

    private static HashCode hashOf(SiteKeys offer) {
        return Hashing.sha256().hashBytes(offer.toByteArray());
    }
}
