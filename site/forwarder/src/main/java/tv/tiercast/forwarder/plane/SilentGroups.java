package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.vitals.Concern;

/**
 * Notices the watched groups of which no packet comes. It goes by packets and never by rate, since a still picture or a
 * pause in a programme sends few, but goes on sending. A group is <em>dead</em> once it has been silent for long enough while
 * the uplink brought others. Time in which nothing came at all does not count, as the uplink may be cut.
 */
final class SilentGroups {
    /** Longer than a slide show's pictures, or a bursty sender's bursts, are apart. */
    static final long SILENT_AFTER_US = 5_000_000;

    private static final class Watch {
        long heardUs;
        long outlivedUs;

        Watch(long nowUs) {
            heardUs = nowUs;
        }
    }

    private final UplinkMeter meter;
    private final Map<Feed, Watch> watches = new HashMap<>();
    private long lookedUs;
    private long totalBytes;

    SilentGroups(UplinkMeter meter) {
        this.meter = meter;
    }

    /** Call it at any steady pace, just after the meter was read. */
    void look(Collection<Feed> watched, long nowUs) {
        boolean uplinkLives = meter.totalBytes() > totalBytes;
        watches.keySet().retainAll(watched);
        watches.forEach((feed, watch) -> {
            if (meter.hasMovedSince(feed.flow(), lookedUs)) {
                watch.heardUs = nowUs;
                watch.outlivedUs = 0;
            } else if (uplinkLives) {
                watch.outlivedUs += nowUs - lookedUs;
            }
        });
        watched.forEach(feed -> watches.computeIfAbsent(feed, unseen -> new Watch(nowUs)));
        totalBytes = meter.totalBytes();
        lookedUs = nowUs;
    }

    /** The groups whose viewers would be better off on another tier. */
    List<Feed> dead() {
        return silent(true);
    }

    List<Concern> concerns() {
        List<Concern> concerns = new ArrayList<>();
        add(concerns, Concerns.TIER_DEAD, dead(), "though other groups arrive");
        add(concerns, Concerns.UPLINK_SILENT, silent(false), "and no other group shows that the uplink works");
        return concerns;
    }

    private List<Feed> silent(boolean outlived) {
        return watches.entrySet().stream()
                .filter(each -> lookedUs - each.getValue().heardUs >= SILENT_AFTER_US
                        && (each.getValue().outlivedUs >= SILENT_AFTER_US) == outlived)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingInt(Feed::channel).thenComparingInt(Feed::kbps))
                .toList();
    }

    private void add(List<Concern> concerns, String name, List<Feed> feeds, String others) {
        if (feeds.isEmpty()) {
            return;
        }
        List<String> names = feeds.stream()
                .map(feed -> "channel " + feed.channel() + " at " + feed.kbps() + " kbit/s ("
                        + GroupAddress.format(feed.address(), feed.source()) + ")")
                .toList();
        Concern.Builder concern = Concern.newBuilder()
                .setName(name)
                .setCritical(true)
                .setDetail("no packet comes of " + Concerns.few(names) + ", " + others);
        for (Feed feed : feeds) {
            concern.addSilentGroupsBuilder()
                    .setChannel(feed.channel())
                    .setKbps(feed.kbps())
                    .setSilentMs((lookedUs - watches.getOrDefault(feed, new Watch(lookedUs)).heardUs) / 1_000);
        }
        concerns.add(concern.build());
    }
}
