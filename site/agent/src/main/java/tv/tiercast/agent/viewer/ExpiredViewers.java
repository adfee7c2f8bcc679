package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import tv.tiercast.core.ledger.Ledger;

/** The viewers whose last session expired, for players that come back without saying what they hold, or with a retry. */
final class ExpiredViewers {
    /** Each with a digest of its last admitted request. */
    private final Long2LongLinkedOpenHashMap viewers = new Long2LongLinkedOpenHashMap(0);

    private boolean complete = true;

    void add(long viewer, long requestKey, int channel) {
        viewers.putAndMoveToLast(viewer, digest(requestKey, channel));
        if (viewers.size() > Sessions.MAX_SESSIONS) {
            viewers.removeFirstLong();
            complete = false;
        }
    }

    void onJoined(long viewer) {
        viewers.remove(viewer);
    }

    /** A ledger has come without its records. Unless no request was ever made of it, those may have held expiries. */
    void onWhole(Ledger ledger) {
        complete &= ledger.owner().getEpoch() <= 1 && ledger.throughSeq() == 0;
    }

    boolean contains(long viewer) {
        return viewers.containsKey(viewer);
    }

    boolean lastAskedFor(long viewer, long requestKey, int channel) {
        return channel != 0 && contains(viewer) && viewers.get(viewer) == digest(requestKey, channel);
    }

    /** Whether a viewer that is not listed has surely not expired. */
    boolean isComplete() {
        return complete;
    }

    private static long digest(long requestKey, int channel) {
        return HashCommon.murmurHash3(requestKey) + channel;
    }
}
