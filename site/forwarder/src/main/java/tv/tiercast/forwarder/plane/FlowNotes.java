package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;

/**
 * Keeps the switch's {@link Note}s true, so that whoever comes after this forwarder need not guess what it was doing. See
 * journal/flow-notes.md.
 */
public final class FlowNotes {
    private final MulticastSwitch device;
    private final Map<Note, Set<Flow>> written = new EnumMap<>(Note.class);

    FlowNotes(MulticastSwitch device) {
        this.device = device;
    }

    /**
     * What a site should go on drawing while no forwarder delivers. The notes may be lost or old, since a firewall's reload
     * replaces them. So an entry counts unless its group was left for good, and a join without an entry only if it arrives.
     * A loan ends, so the caller must first leave what is {@link Note#BORROWING}, and let that drain.
     */
    public static Set<Flow> standing(
            Collection<Entry> entries, Function<Note, Set<Flow>> noted, Predicate<Flow> arrives) {
        Set<Flow> standing = new HashSet<>(flowsOf(entries));
        standing.removeAll(Sets.difference(noted.apply(Note.LEFT), noted.apply(Note.AWAITED)));
        noted.apply(Note.JOINED).stream().filter(arrives).forEach(standing::add);
        standing.removeAll(noted.apply(Note.BORROWING));
        return standing;
    }

    public static Set<Flow> flowsOf(Collection<Entry> entries) {
        return entries.stream().map(Entry::flow).collect(toSet());
    }

    /** The switch may have an earlier forwarder's notes, or have lost this one's. */
    void reread() {
        for (Note note : List.of(Note.AWAITED, Note.BORROWING)) {
            written.put(note, device.noted(note));
        }
    }

    void set(Note note, Set<Flow> flows) {
        Set<Flow> before = written.getOrDefault(note, Set.of());
        device.note(note, Sets.difference(flows, before), Sets.difference(before, flows));
        written.put(note, flows);
    }

    /** A leave matters only while an entry could bring its group back, and a saved firewall should hold none. */
    void forgetLeavesWithout(Collection<Entry> entries) {
        Set<Flow> left = device.noted(Note.LEFT);
        if (!left.isEmpty()) {
            device.note(Note.LEFT, List.of(), Sets.difference(left, flowsOf(entries)));
        }
    }
}
