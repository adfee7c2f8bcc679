package tv.tiercast.forwarder.plane;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;

/**
 * The groups that a new forwarder finds on its switch. They outlive its disk, so they can show a cut that an old disk lacks.
 * See journal/bugs/old-forwarder-disk-overspends.md.
 */
final class SurvivingGroups {
    private static final long LOOK_EVERY_US = 1_000_000;

    /** Longer than a group arrives once it is left, so that no join that was waiting for its room comes on top of it. */
    static final long DRAINED_US = 5_000_000;

    private final MulticastSwitch device;
    private final UplinkMeter meter;
    private final long startUs;
    /** Its own copy, since a reload of the firewall takes the switch's, and nothing else could write them again. */
    private final SetMultimap<Note, Flow> notes = HashMultimap.create();

    private Supplier<Collection<Feed>> allTiers = List::of;
    private long readUs;
    private long lessUntilUs = Long.MIN_VALUE;

    SurvivingGroups(MulticastSwitch device, UplinkMeter meter, long nowUs) {
        this.device = device;
        this.meter = meter;
        startUs = nowUs;
        readUs = nowUs;
        meter.read(nowUs);
        for (Note note : Note.values()) {
            notes.putAll(note, device.noted(note));
        }
    }

    void readAllTiers(Supplier<Collection<Feed>> tiers) {
        allTiers = tiers;
    }

    /** Repeats the last forwarder's joins. What merely arrives is never joined, since the upstream switch may be flooding. */
    void keepJoined(long nowUs) {
        if (nowUs - readUs < LOOK_EVERY_US) {
            return;
        }
        readUs = nowUs;
        meter.read(nowUs);
        notes.asMap().forEach((note, flows) -> device.note(note, flows, List.of()));
        Set<Flow> standing =
                FlowNotes.standing(lastingEntries(), notes::get, flow -> meter.hasMovedSince(flow, startUs));
        boolean borrowerWasJoined = notes.get(Note.JOINED).removeAll(notes.get(Note.BORROWING));
        if (borrowerWasJoined || nowUs - startUs < DRAINED_US) {
            device.leave(notes.get(Note.BORROWING), standing);
        } else {
            device.join(standing);
            notes.putAll(Note.JOINED, standing);
            notes.get(Note.LEFT).removeAll(standing);
        }
    }

    /** Hands over all that may be on the uplink: what has entries, what is joined, and what was left and still drains. */
    void handOver(Set<Entry> entries, Collection<Feed> recalled, UpstreamMemberships upstream, long nowUs) {
        meter.read(nowUs);
        long sinceUs = Math.max(startUs, nowUs - DRAINED_US);
        Map<Flow, Feed> known = Stream.concat(allTiers.get().stream(), recalled.stream())
                .collect(toMap(Feed::flow, feed -> feed, BinaryOperator.maxBy(comparingInt(Feed::kbps))));
        Set<Flow> arriving = Sets.filter(known.keySet(), flow -> meter.hasMovedSince(flow, sinceUs));
        Set<Flow> joined = notes.get(Note.JOINED);
        for (Flow flow : Sets.union(Sets.union(FlowNotes.flowsOf(entries), joined), arriving)) {
            boolean waits = notes.containsEntry(Note.LEFT, flow) || notes.containsEntry(Note.AWAITED, flow);
            upstream.inherit(flow, known.get(flow), joined.contains(flow) || !waits);
        }
    }

    /**
     * See {@link DataPlane#carriesLessThan}. Groups that are only missing prove nothing, since a switch can lose entries. The
     * table's groups that the last forwarder had joined for a relay, or was about to join, count as carried.
     */
    boolean areLessThan(Supplier<Map<Long, Feed>> table, long nowUs) {
        if (nowUs < lessUntilUs) {
            return true;
        }
        Set<Feed> wanted = Set.copyOf(table.get().values());
        Set<Flow> noted = Sets.union(notes.get(Note.JOINED), notes.get(Note.AWAITED));
        Set<Flow> flows = Sets.union(FlowNotes.flowsOf(lastingEntries()), Sets.intersection(flowsOf(wanted), noted));
        Set<Feed> found = allTiers.get().stream()
                .filter(tier -> flows.contains(tier.flow()))
                .collect(toSet());
        if (flowsOf(wanted).containsAll(flowsOf(found)) || kbpsOf(found) >= kbpsOf(wanted)) {
            return false;
        }
        lessUntilUs = nowUs + LOOK_EVERY_US;
        return true;
    }

    private Set<Entry> lastingEntries() {
        return Sets.difference(device.entries(), device.fleeting());
    }

    private static Set<Flow> flowsOf(Collection<Feed> feeds) {
        return feeds.stream().map(Feed::flow).collect(toSet());
    }

    private static long kbpsOf(Set<Feed> feeds) {
        return feeds.stream().mapToLong(Feed::kbps).sum();
    }
}
