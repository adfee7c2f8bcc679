package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/** The groups on a site's uplink, and when each opened. */
final class OpenGroups {
    private final Long2LongOpenHashMap openedAtUs = new Long2LongOpenHashMap();
    private long loadKbps;
    private long atUs;

    /** Changes that follow take effect at this time. */
    void advance(long nowUs) {
        atUs = nowUs;
    }

    void setCarried(long group, boolean carried) {
        if (GroupKey.kbps(group) == 0 || carried == carries(group)) {
            return;
        }
        if (carried) {
            openedAtUs.put(group, atUs);
            loadKbps += GroupKey.kbps(group);
        } else {
            openedAtUs.remove(group);
            loadKbps -= GroupKey.kbps(group);
        }
    }

    boolean carries(long group) {
        return openedAtUs.containsKey(group);
    }

    long[] unsortedGroups() {
        return openedAtUs.keySet().toLongArray();
    }

    /** By channel, then rate. */
    long[] groups() {
        long[] groups = unsortedGroups();
        Arrays.sort(groups);
        return groups;
    }

    long loadKbps() {
        return loadKbps;
    }

    long openedAtUs(long group) {
        return openedAtUs.get(group);
    }
}
