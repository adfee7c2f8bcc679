package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The groups that a new forwarder finds on its switch. They outlive its disk, so they can show a cut that an old disk lacks.
 * See journal/bugs/old-forwarder-disk-overspends.md.
 */
final class SurvivingGroups {
    private static final long LOOK_EVERY_US = 1_000_000;

    /** Longer than a group arrives once it is left, so that none is joined again that the last forwarder has closed. */
    private static final long JOIN_EVERY_US = 5_000_000;

    private final MulticastSwitch device;
    private final UplinkMeter meter;
    private final long startUs;
    private Supplier<Collection<Feed>> allTiers = List::of;
    private long readUs;
    private long lessUntilUs = Long.MIN_VALUE;

    SurvivingGroups(MulticastSwitch device, UplinkMeter meter, long nowUs) {
        this.device = device;
        this.meter = meter;
        startUs = nowUs;
        readUs = nowUs;
    }

    void readAllTiers(Supplier<Collection<Feed>> tiers) {
        allTiers = tiers;
    }

    /** It goes by what arrives, since a box's group has no entry, and a group that was left may still have one. An empty disk has no catalog. */
    void keepJoined(long nowUs) {
        if (nowUs - readUs < JOIN_EVERY_US) {
            return;
        }
        meter.read(nowUs);
        if (readUs > startUs) {
            device.join(Sets.union(flowsOf(allTiers.get()), device.notedJoins()).stream()
                    .filter(flow -> meter.hasMovedSince(flow, readUs))
                    .collect(toSet()));
        }
        readUs = nowUs;
    }

    /** See {@link DataPlane#carriesLessThan}. Groups that are only missing prove nothing, since a switch can lose entries. */
    boolean areLessThan(Supplier<Map<Long, Feed>> table, long nowUs) {
        if (nowUs < lessUntilUs) {
            return true;
        }
        Set<Flow> flows = Sets.difference(device.entries(), device.fleeting()).stream()
                .map(MulticastSwitch.Entry::flow)
                .collect(toSet());
        Set<Feed> found = allTiers.get().stream()
                .filter(tier -> flows.contains(tier.flow()))
                .collect(toSet());
        Set<Feed> wanted = Set.copyOf(table.get().values());
        if (flowsOf(wanted).containsAll(flowsOf(found)) || kbpsOf(found) >= kbpsOf(wanted)) {
            return false;
        }
        lessUntilUs = nowUs + LOOK_EVERY_US;
        return true;
    }

    private static Set<Flow> flowsOf(Collection<Feed> feeds) {
        return feeds.stream().map(Feed::flow).collect(toSet());
    }

    private static long kbpsOf(Set<Feed> feeds) {
        return feeds.stream().mapToLong(Feed::kbps).sum();
    }
}
