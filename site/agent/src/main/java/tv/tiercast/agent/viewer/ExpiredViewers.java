package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** The viewers whose last session expired, for players that come back without saying what they hold, or with a retry. */
final class ExpiredViewers {
    /** Each with a digest of its last admitted request. */
    private final Long2LongLinkedOpenHashMap viewers = new Long2LongLinkedOpenHashMap(0);

    void add(long viewer, long requestKey, int channel) {
        viewers.putAndMoveToLast(viewer, digest(requestKey, channel));
        if (viewers.size() > Sessions.MAX_SESSIONS) {
            viewers.removeFirstLong();
        }
    }

    void onJoined(long viewer) {
        viewers.remove(viewer);
    }

    boolean contains(long viewer) {
        return viewers.containsKey(viewer);
    }

    boolean lastAskedFor(long viewer, long requestKey, int channel) {
        return channel != 0 && contains(viewer) && viewers.get(viewer) == digest(requestKey, channel);
    }

    private static long digest(long requestKey, int channel) {
        return HashCommon.murmurHash3(requestKey) + channel;
    }
}
