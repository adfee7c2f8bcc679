package tv.tiercast.simulator;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.runtime.DatagramBatch;
import tv.tiercast.runtime.DatagramPort;

/** The datagrams that wait at a port until it asks for them, and the batch of them that it was last given. */
final class SimBatch implements DatagramBatch {
    @SuppressWarnings("ArrayRecordComponent")
    private record Arrival(InetSocketAddress from, byte[] data) {}

    private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();
    private final List<Arrival> batch = new ArrayList<>();
    private final DatagramPort port;

    SimBatch(DatagramPort port) {
        this.port = port;
    }

    int waiting() {
        return waiting.size();
    }

    void add(InetSocketAddress from, byte[] data) {
        waiting.add(new Arrival(from, data));
    }

    SimBatch next() {
        batch.clear();
        while (batch.size() < MAX_SIZE && !waiting.isEmpty()) {
            batch.add(waiting.remove());
        }
        return this;
    }

    @Override
    public int size() {
        return batch.size();
    }

    @Override
    public byte[] data(int index) {
        return batch.get(index).data;
    }

    @Override
    public int length(int index) {
        return data(index).length;
    }

    @Override
    public long fingerprint(int index) {
        return DatagramBatch.fingerprint(sender(index));
    }

    @Override
    public void reply(int index, byte[] data, int length) {
        port.send(sender(index), data, length);
    }

    @Override
    public InetSocketAddress sender(int index) {
        return batch.get(index).from;
    }
}
