package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;

/**
 * Keeps the switch's {@link Note}s true, so that whoever comes after this forwarder need not guess what it was doing. See
 * journal/flow-notes.md.
 */
public final class FlowNotes {
    private final MulticastSwitch device;
    private Set<Flow> awaited = Set.of();

    FlowNotes(MulticastSwitch device) {
        this.device = device;
    }

    /**
     * What a site should go on drawing while no forwarder delivers. The notes may be lost or old, since a firewall's reload
     * replaces them. So an entry counts unless its group was left, and a join without an entry only if it arrives.
     */
    public static Set<Flow> standing(
            Collection<Entry> entries, Set<Flow> joined, Set<Flow> left, Predicate<Flow> arrives) {
        Set<Flow> entered = Sets.difference(flowsOf(entries), left);
        return Sets.union(entered, Sets.filter(Sets.difference(joined, entered), arrives::test))
                .immutableCopy();
    }

    public static Set<Flow> flowsOf(Collection<Entry> entries) {
        return entries.stream().map(Entry::flow).collect(toSet());
    }

    /** The switch may have an earlier forwarder's notes, or have lost this one's. */
    void reread() {
        awaited = device.noted(Note.AWAITED);
    }

    void await(Set<Flow> flows) {
        device.note(Note.AWAITED, Sets.difference(flows, awaited), Sets.difference(awaited, flows));
        awaited = flows;
    }

    /** A leave matters only while an entry could bring its group back, and a saved firewall should hold none. */
    void forgetLeavesWithout(Collection<Entry> entries) {
        Set<Flow> left = device.noted(Note.LEFT);
        if (!left.isEmpty()) {
            device.note(Note.LEFT, List.of(), Sets.difference(left, flowsOf(entries)));
        }
    }
}
