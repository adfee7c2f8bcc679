package tv.tiercast.lab.probe;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/**
 * Measures the limit for a request: it sends a record to every {@link BareStore} at once, and times it until a majority
 * has answered. It does not wait for one record before it sends the next, so a stall counts for all of its length.
 */
final class StoreProbe implements Network.DatagramHandler {
    /** A record that has had no majority for this long was lost, which says nothing of speed. */
    private static final long LOST_AFTER_US = 10_000_000;

    /** Hears of each measurement. */
    interface Timings {
        void add(long beganUs, long tookUs);
    }

    private final Loop loop;
    private final List<InetSocketAddress> stores;
    private final Timings timings;
    private final DatagramPort port;
    private final Map<Long, Integer> answersBySentUs = new HashMap<>();

    StoreProbe(Network network, Address own, Loop loop, List<Address> stores, Timings timings) {
        this.loop = loop;
        this.stores = stores.stream().map(Address::resolve).toList();
        this.timings = timings;
        this.port = network.bind(own, loop, this);
    }

    /** Call it on the loop. */
    void send() {
        long nowUs = loop.nowNanos() / 1000;
        answersBySentUs.keySet().removeIf(sentUs -> nowUs - sentUs > LOST_AFTER_US);
        answersBySentUs.put(nowUs, 0);
        byte[] record =
                ByteBuffer.allocate(BareStore.RECORD_BYTES).putLong(nowUs).array();
        stores.forEach(store -> port.send(store, record, record.length));
    }

    @Override
    public void onDatagram(InetSocketAddress from, byte[] data, int length) {
        if (length != BareStore.RECORD_BYTES) {
            return;
        }
        long sentUs = ByteBuffer.wrap(data).getLong();
        Integer answers = answersBySentUs.computeIfPresent(sentUs, (sent, soFar) -> soFar + 1);
        if (answers != null && answers > stores.size() / 2) {
            answersBySentUs.remove(sentUs);
            timings.add(sentUs, loop.nowNanos() / 1000 - sentUs);
        }
    }
}
