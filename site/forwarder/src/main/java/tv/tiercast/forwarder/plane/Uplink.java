package tv.tiercast.forwarder.plane;

import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** A site's cable to the upstream switch, on which an {@link UpstreamHost} speaks and listens. */
public interface Uplink {
    /** Hears the uplink, on any thread. */
    interface Listener {
        /** A key frame began to arrive this long ago, from this flow's source. */
        default void onKeyFrame(Flow flow, long agoUs) {}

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

    /** What has come in this last while may be missing from {@link #receivedBytes}. */
    default long countsLagUs() {
        return 0;
    }
}
