package tv.tiercast.relay.repair;

import java.nio.ByteBuffer;

/** The way to one line, for one group. */
public interface RepairOutlet extends AutoCloseable {
    /** Where the next datagram is to be written, from the start. */
    ByteBuffer buffer();

    /** Returns whether the port has taken it. */
    boolean send(int bytes);

    @Override
    default void close() {}
}
