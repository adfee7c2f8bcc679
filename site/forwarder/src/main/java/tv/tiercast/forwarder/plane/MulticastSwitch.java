package tv.tiercast.forwarder.plane;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.protocol.Concerns;

/** A site's switch, with one uplink and a port for each line. What it has been told outlives the forwarder. */
public interface MulticastSwitch {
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
        /** It is only listened to, in the room of a silent group that was left for that. */
        BORROWING
    }

    /** Hears the uplink, on any thread. */
    interface Listener {
        /** A key frame began to arrive this long ago, from this flow's source. */
        void onKeyFrame(Flow flow, long agoUs);

        /** The upstream switch asks whether the site still wants this group or, for 0, which ones it wants. */
        void onQuery(int group);
    }

    /** Is shown what the uplink brings, in order, on any one thread. */
    interface Tap {
        /**
         * One datagram's payload, which is valid only during the call.
         *
         * @param address as in {@link Feed}
         * @param whole false if this is only its start
         * @param atUs when it came, by a clock that serves only to compare datagrams
         */
        void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs);

        /** Datagrams have come that it was not shown. */
        void onSkipped();
    }

    void listen(Listener listener);

    void tap(Tap tap);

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

    /** Asks the upstream switch for these flows. The message may be lost. */
    void join(Collection<Flow> flows);

    /** Asks again for flows that have brought nothing, in every way that the upstream switch might understand. */
    default void joinSilent(Collection<Flow> flows) {
        join(flows);
    }

    /** Spares the kept flows, which share these groups, even if one that is left then goes on too. */
    void leave(Collection<Flow> flows, Set<Flow> kept);

    /** What the uplink has brought, by group and real source. A count may start again from 0. */
    Map<Flow, Long> receivedBytes();

    /** What is wrong with the switch's set-up at present. */
    List<String> faults();

    /** Adds a fault that names the first few of its culprits, if there are any. */
    static void name(List<String> faults, String what, List<?> culprits) {
        if (!culprits.isEmpty()) {
            faults.add(what + ": " + Concerns.few(culprits));
        }
    }
}
