package tv.tiercast.lab.probe;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/**
 * The least that any controller must do for a record: it writes a datagram to a file, syncs that, and sends the datagram
 * back. One sync serves all that have gathered.
 */
final class BareStore implements Network.DatagramHandler {
    /** About the size of a channel change's record. */
    static final int RECORD_BYTES = 120;

    private record Waiting(InetSocketAddress sender, ByteString bytes) {}

    private final Loop loop;
    private final DiskFile file;
    private final DatagramPort port;
    private final List<Waiting> waiting = new ArrayList<>();

    /** The loop waits for the disk, so it should have no other work. */
    BareStore(Network network, Address address, Loop loop, DiskFile file) {
        this.loop = loop;
        this.file = file;
        this.port = network.bind(address, loop, this);
    }

    /** Overwrites the file's start, so that the sync has no metadata to write. */
    static void save(DiskFile file, byte[] record) {
        try {
            file.write(0, ByteBuffer.wrap(record));
            file.sync();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onDatagram(InetSocketAddress from, byte[] data, int length) {
        if (length != RECORD_BYTES) {
            return;
        }
        if (waiting.isEmpty()) {
            loop.execute(this::store);
        }
        waiting.add(new Waiting(from, ByteString.copyFrom(data, 0, length)));
    }

    private void store() {
        save(file, waiting.get(0).bytes.toByteArray());
        waiting.forEach(record -> port.send(record.sender, record.bytes.toByteArray(), RECORD_BYTES));
        waiting.clear();
    }
}
