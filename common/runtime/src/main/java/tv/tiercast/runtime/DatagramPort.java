package tv.tiercast.runtime;

import java.net.InetSocketAddress;

/** A UDP port. */
public interface DatagramPort {
    long UNDATED = Long.MIN_VALUE;

    /**
     * Copies the bytes and sends them, in a batch, when the loop's present task ends. Call it on the
     * port's loop. A datagram may be lost, repeated or overtaken.
     */
    void send(InetSocketAddress to, byte[] data, int length);

    /** Sends it now, from any thread, and wakes no other. Nobody may change the bytes. */
    default void sendAtOnce(InetSocketAddress to, byte[] data) {
        send(to, data, data.length);
    }

    /**
     * As {@link #send}, for a load generator. Datagrams of one length for one address may go through the kernel
     * together, which is much cheaper, and still arrive one by one.
     */
    default void sendBundled(InetSocketAddress to, byte[] data, int length) {
        send(to, data, length);
    }

    /**
     * For the handler: the port that answers from the very address that the present datagram was sent to. It differs
     * from this one only if this one is bound to every address, and it closes with it.
     */
    default DatagramPort replyPort() {
        return this;
    }

    /**
     * From now on, datagrams that the sieve lets wait wake nobody, and go to {@code batches} after the next
     * {@link #readWaiting}. Where the machine cannot sort them, they still go to the handler. Call it on the port's loop.
     */
    void letWait(DatagramSieve sieve, BatchReader.Handler batches);

    /** Call it every few milliseconds after {@link #letWait}. */
    void readWaiting();

    /** Call it before deciding by what has been read; see {@link BatchReader#catchUp}. It costs nothing unless the reader is behind. */
    void catchUp();

    /**
     * Whether half of the kernel's room for this port's datagrams is taken. One for a neighbour that answers no ARP stays
     * there for 3 s, and nothing else leaves once it is full.
     */
    default boolean isCongested() {
        return false;
    }

    /** For the handler: about how many datagrams it has been given since none was last waiting. */
    int readInARow();

    /**
     * For the handler: when the present datagram reached this machine, on a clock that is good only for differences, or
     * {@link #UNDATED} if the machine does not say. The dating begins with the first call.
     */
    long arrivedUs();

    /** For a load generator: has the machine note when each datagram comes. Call it before any can, and never {@link #arrivedUs}. */
    default void noteWaits() {}

    /** For the handler, after {@link #noteWaits}: how long the present datagram had been here, or 0 if the machine does not say. */
    default long waitedUs() {
        return 0;
    }

    Address address();

    void close();
}
