package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import tv.tiercast.forwarder.plane.Arrivals;

/** The packets that some ticks should have brought, and those that they lost, by channel. */
final class LossTally {
    record Sum(int channels, int lossyChannels, long sent, long lost) {
        double share() {
            return (double) lost / Math.max(1, sent);
        }
    }

    private final Int2LongOpenHashMap sent;

    /** Only of the channels that have lost some. */
    private final Int2LongMap lost;

    LossTally() {
        this(new Int2LongOpenHashMap(), new Int2LongOpenHashMap());
    }

    private LossTally(Int2LongOpenHashMap sent, Int2LongMap lost) {
        this.sent = sent;
        this.lost = lost;
    }

    void add(Arrivals arrivals) {
        for (Arrivals.Count group : arrivals.groups()) {
            sent.addTo(group.channel(), group.sent());
            if (group.lost() > 0) {
                lost.mergeLong(group.channel(), group.lost(), Long::sum);
            }
        }
    }

    /** Of several channels, the one that lost most is left out, since its feed may be bad. */
    Sum sum() {
        long allSent = sent.values().longStream().sum();
        long allLost = lost.values().longStream().sum();
        if (sent.size() > 1 && !lost.isEmpty()) {
            int worst = Collections.max(
                            lost.int2LongEntrySet(), Comparator.comparingLong(Int2LongMap.Entry::getLongValue))
                    .getIntKey();
            allSent -= sent.get(worst);
            allLost -= lost.get(worst);
        }
        return new Sum(sent.size(), lost.size(), allSent, allLost);
    }

    /** This loss over what these packets would have lost at their channels' earlier shares; 0 if that is nothing. */
    double partLeftOf(SharedLoss earlier) {
        Int2LongMap unchanged = new Int2LongOpenHashMap();
        for (int channel : sent.keySet()) {
            double share = earlier.shareByChannel().getOrDefault(channel, earlier.share());
            if (share * sent.get(channel) >= 1) {
                unchanged.put(channel, Math.round(share * sent.get(channel)));
            }
        }
        if (unchanged.size() > 1) {
            return (double) sum().lost / new LossTally(sent, unchanged).sum().lost;
        }
        return unchanged
                .keySet()
                .intStream()
                .mapToDouble(only -> (double) lost.get(only) / unchanged.get(only))
                .sum();
    }

    Int2DoubleMap shares() {
        Int2DoubleMap shares = new Int2DoubleOpenHashMap();
        sent.forEach((channel, packets) -> shares.put(channel, (double) lost.get(channel) / Math.max(1, packets)));
        return shares;
    }
}
