package tv.tiercast.forwarder.linux;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Flow;

/**
 * A bridge that has queried without the forwarder's rules has made the upstream switch take the site for a multicast
 * router, which gets every group for 255 s. No message takes that back, but a switch forgets it when the link drops.
 * So the uplink is dropped, once, if video that the site never asked for does arrive in that time.
 */
final class RouterPortCure {
    private static final Logger LOG = LoggerFactory.getLogger(RouterPortCure.class);
    private static final long REMEMBERED_S = 260;
    /** In a second: more than service discovery brings, and less than any television. */
    private static final long VIDEO_BYTES = 16_000;

    /** A process of its own, deaf to signals, so that the link comes back even if the forwarder is ended meanwhile. */
    private static final String BOUNCE =
            "trap '' HUP INT TERM; ip link set dev \"$0\" down; sleep 0.5; ip link set dev \"$0\" up";

    private final String uplink;
    private final long startNanos = System.nanoTime();
    private final Set<Integer> askedFor = ConcurrentHashMap.newKeySet();
    private volatile boolean suspect;

    RouterPortCure(String uplink, boolean queriedUnguarded) {
        this.uplink = uplink;
        this.suspect = queriedUnguarded;
    }

    /** Any thread may call it. */
    void onAskedFor(Collection<Flow> flows) {
        if (suspect) {
            flows.forEach(flow -> askedFor.add(flow.group()));
        }
    }

    /** @param arrived the bytes of each flow in the last second */
    void check(Map<Flow, Long> arrived) {
        long unaskedBytes = arrived.entrySet().stream()
                .filter(each -> !askedFor.contains(each.getKey().group()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        if (System.nanoTime() - startNanos > SECONDS.toNanos(REMEMBERED_S)) {
            suspect = false;
        } else if (suspect && unaskedBytes >= VIDEO_BYTES) {
            suspect = false;
            LOG.warn(
                    "the upstream switch sends every group, since the bridge was a querier before the forwarder started;"
                            + " dropping {} for half a second so that it stops. Leave mcast_querier out of the set-up",
                    uplink);
            NetworkTools.run("iproute2", "", "sh", "-c", BOUNCE, uplink);
        }
    }
}
