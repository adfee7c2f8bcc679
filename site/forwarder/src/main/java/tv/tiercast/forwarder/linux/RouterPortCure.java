package tv.tiercast.forwarder.linux;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Flow;

/**
 * A bridge that has queried without the forwarder's rules has made the upstream switch take the site for a multicast
 * router, which gets every group for 255 s. No message takes that back, but a switch forgets it when the link drops.
 * So the uplink is dropped, once, if video arrives in that time that the site has not asked for, and did not get before.
 */
final class RouterPortCure {
    private static final Logger LOG = LoggerFactory.getLogger(RouterPortCure.class);
    private static final long REMEMBERED_S = 260;
    private static final long EXPECTED_FOR_S = 30;
    /** In a second: more than service discovery brings, and less than any television. */
    private static final long VIDEO_BYTES = 16_000;

    /** A process of its own, deaf to signals, so that the link comes back even if the forwarder is ended meanwhile. */
    private static final String BOUNCE =
            "trap '' HUP INT TERM; ip link set dev \"$0\" down; sleep 0.5; ip link set dev \"$0\" up";

    private final String uplink;
    /** The groups that are no sign of a flood: those asked for, and those that came while no query was suspected. */
    private final Map<Integer, Long> expectedNanos = new ConcurrentHashMap<>();

    private long suspectSinceNanos = System.nanoTime();
    private boolean suspect;
    private boolean justDropped;

    RouterPortCure(String uplink, boolean queriedUnguarded) {
        this.uplink = uplink;
        this.suspect = queriedUnguarded;
    }

    /** Any thread may call it. */
    void onAskedFor(Collection<Flow> flows) {
        long nowNanos = System.nanoTime();
        flows.forEach(flow -> expectedNanos.put(flow.group(), nowNanos));
    }

    /** One was seen to leave by the uplink. */
    void onQueryEscaped() {
        suspect = true;
        suspectSinceNanos = System.nanoTime();
    }

    /**
     * Call it every second. Returns whether to {@link #dropUplink}.
     *
     * @param arrived the bytes of each flow in the last second, of which a reading may miss any
     */
    boolean findsFlood(Map<Flow, Long> arrived) {
        long nowNanos = System.nanoTime();
        suspect &= nowNanos - suspectSinceNanos <= SECONDS.toNanos(REMEMBERED_S);
        if (justDropped) {
            justDropped = false; // this reading holds the flood's last packets
        } else if (suspect) {
            justDropped = arrived.entrySet().stream()
                            .filter(each ->
                                    !expectedNanos.containsKey(each.getKey().group()))
                            .mapToLong(Map.Entry::getValue)
                            .sum()
                    >= VIDEO_BYTES;
            suspect = !justDropped;
        } else {
            arrived.keySet().forEach(flow -> expectedNanos.put(flow.group(), nowNanos));
            expectedNanos.values().removeIf(atNanos -> nowNanos - atNanos > SECONDS.toNanos(EXPECTED_FOR_S));
        }
        return justDropped;
    }

    void dropUplink() {
        LOG.warn(
                "the upstream switch sends every group, since the bridge sent a query while the forwarder's rules were missing;"
                        + " dropping {} for half a second so that it stops. Leave mcast_querier out of the set-up",
                uplink);
        NetworkTools.run("iproute2", "", "sh", "-c", BOUNCE, uplink);
    }
}
