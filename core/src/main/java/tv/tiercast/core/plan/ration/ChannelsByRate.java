package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Channels in the order of the uplink that each needs, so that those which fit in some room are the first few. */
final class ChannelsByRate {

    /** In place of a rate: the channel is not listed. */
    static final int UNLISTED = Integer.MAX_VALUE;

    private final LongArrayList entries = new LongArrayList(0);

    void move(int channel, int fromKbps, int toKbps) {
        if (fromKbps != toKbps && fromKbps != UNLISTED) {
            entries.removeLong(indexOf(entry(fromKbps, channel)));
        }
        if (fromKbps != toKbps && toKbps != UNLISTED) {
            entries.add(-indexOf(entry(toKbps, channel)) - 1, entry(toKbps, channel));
        }
    }

    int size() {
        return entries.size();
    }

    int countWithin(long roomKbps) {
        return roomKbps >= UNLISTED ? size() : -indexOf(entry(Math.max(roomKbps, -UNLISTED) + 1, 0)) - 1;
    }

    int channel(int index) {
        return (int) entries.elements()[index];
    }

    /** By rising number. */
    int[] channelsWithin(long roomKbps) {
        int[] channels = new int[countWithin(roomKbps)];
        for (int i = 0; i < channels.length; i++) {
            channels[i] = channel(i);
        }
        Arrays.sort(channels);
        return channels;
    }

    private int indexOf(long entry) {
        return Arrays.binarySearch(entries.elements(), 0, size(), entry);
    }

    private static long entry(long kbps, int channel) {
        return kbps << Integer.SIZE | channel;
    }
}
