package tv.tiercast.forwarder.plane;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.protocol.Concerns;

/** A site's switch, with one uplink and a port for each line. What it has been told outlives the forwarder. */
public interface MulticastSwitch extends Uplink {
    /** The switch copies this flow to this port. */
    record Entry(String port, Flow flow) {}

    /** What a switch remembers of a flow for the next forwarder. */
    enum Note {
        /** It was joined, and not left since. */
        JOINED,
        /** It was left, and not joined since, though ports may still have its entries. */
        LEFT,
        /** The table has it, but its join waits for room or for a key frame. */
        AWAITED,
        /** It is only listened to, in room that is about to be given to another group. */
        BORROWING
    }

    /** All that the switch forwards by, whoever made it. */
    Set<Entry> entries();

    /** Those of the last {@link #entries} that the switch made by itself, and so may drop. Adding one makes it last. */
    default Set<Entry> fleeting() {
        return Set.of();
    }

    /** By this forwarder or an earlier one, if the switch keeps notes. They may be lost, or out of date. */
    default Set<Flow> noted(Note note) {
        return Set.of();
    }

    /** Joins and leaves note themselves. */
    default void note(Note note, Collection<Flow> add, Collection<Flow> remove) {}

    /** Not atomic, but all additions come before any removal. What fails is missing from {@link #entries}. */
    void change(List<Entry> add, List<Entry> remove);

    /**
     * Has the switch end handoffs by itself, should the forwarder stop. Once its time is up, an ending entry brings nothing
     * for as long as an entering one brings its port something.
     *
     * @param ending with the microseconds that each has left
     */
    void armHandoffs(Map<Entry, Long> ending, Collection<Entry> entering);

    /** The ending entries that it has, whether or not their time is up. */
    Set<Entry> armedHandoffs();

    void disarmHandoffs(Collection<Entry> ending, Collection<Entry> entering);

    /** Also those of an earlier forwarder. */
    void disarmAllHandoffs();

    /** What is wrong with the switch's set-up at present. */
    List<String> faults();

    /** Adds a fault that names the first few of its culprits, if there are any. */
    static void name(List<String> faults, String what, List<?> culprits) {
        if (!culprits.isEmpty()) {
            faults.add(what + ": " + Concerns.few(culprits));
        }
    }
}
