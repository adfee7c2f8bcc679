package tv.tiercast.simulator;

import java.net.InetSocketAddress;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BatchReader;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.DatagramSieve;
import tv.tiercast.runtime.Network;

/** A UDP port. Like a real one, it drops what overflows its buffer and reuses the array that it hands out. */
final class SimPort extends SimSocket implements DatagramPort {
    private static final int BUFFERED_DATAGRAMS = 8_192;

    private final SimNetwork network;
    private final SimEventQueue timeline;
    private final InetSocketAddress socketAddress;
    private final SimLoop loop;
    private final Network.DatagramHandler handler;
    private final byte[] received;
    private final SimBatch quiet = new SimBatch(this);
    private DatagramSieve sieve = DatagramSieve.AT_ONCE;
    private @Nullable BatchReader reader;
    private int waiting;
    private int readInARow;

    SimPort(
            SimProcess process,
            SimNetwork network,
            SimEventQueue timeline,
            Address address,
            int maxBytes,
            SimLoop loop,
            Network.DatagramHandler handler) {
        super(process, address);
        this.received = new byte[maxBytes];
        this.network = network;
        this.timeline = timeline;
        this.socketAddress = address.resolve();
        this.loop = loop;
        this.handler = handler;
    }

    @Override
    public void send(InetSocketAddress to, byte[] data, int length) {
        byte[] copy = Arrays.copyOf(data, length);
        timeline.effect(() -> {
            SimPort target = network.addresses().port(to);
            if (target != null && isOpen()) {
                network.carry(this, target, copy);
            }
        });
    }

    @Override
    public int readInARow() {
        return readInARow;
    }

    @Override
    public long arrivedUs() {
        return loop.nowNanos() / 1_000;
    }

    @Override
    public void letWait(DatagramSieve mayWait, BatchReader.Handler batches) {
        sieve = mayWait;
        reader = new BatchReader(loop, quiet::next, batches);
    }

    @Override
    public void readWaiting() {
        if (isOpen() && reader != null) {
            reader.read();
        }
    }

    @Override
    public void catchUp() {
        if (isOpen() && reader != null) {
            reader.catchUp();
        }
    }

    void receive(InetSocketAddress from, byte[] data) {
        if (sieve.mayWait(data, data.length)) {
            if (quiet.waiting() < BUFFERED_DATAGRAMS) {
                quiet.add(from, Arrays.copyOf(data, Math.min(data.length, received.length)));
            }
        } else if (loop.backlog() < BUFFERED_DATAGRAMS) {
            waiting++;
            loop.deliver(this, () -> {
                readInARow++;
                if (isOpen()) {
                    int length = Math.min(data.length, received.length);
                    System.arraycopy(data, 0, received, 0, length);
                    handler.onDatagram(from, received, length);
                }
                readInARow = --waiting == 0 ? 0 : readInARow;
            });
        }
    }

    InetSocketAddress socketAddress() {
        return socketAddress;
    }
}
