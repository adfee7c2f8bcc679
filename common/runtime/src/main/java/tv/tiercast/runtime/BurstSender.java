package tv.tiercast.runtime;

import java.net.InetSocketAddress;
import java.util.List;

/** Sends many datagrams that were made beforehand, without holding up the loop of their ports. */
public interface BurstSender {
    /** Sends them one after another, on the caller's loop. */
    BurstSender IN_TURN = (datagrams, whenSent) -> {
        datagrams.forEach(Datagram::sendInTurn);
        whenSent.run();
    };

    /** Nobody may change the bytes. */
    @SuppressWarnings("ArrayRecordComponent")
    record Datagram(DatagramPort from, InetSocketAddress to, byte[] bytes) {
        /** Call it on the port's loop. */
        public void sendInTurn() {
            from.send(to, bytes, bytes.length);
        }
    }

    /**
     * Call it on the ports' loop, and leave the list alone afterwards. Any thread may get an element, once, so the list can make
     * them as they are needed. They leave in any order, and a small burst goes ahead of what remains of a large one.
     *
     * @param whenSent runs on any thread, once the last has been handed over
     */
    void send(List<Datagram> datagrams, Runnable whenSent);

    /** The same for datagrams that most of their readers may have already. They wait for all other bursts. */
    default void sendLast(List<Datagram> datagrams) {
        send(datagrams, () -> {});
    }

    /** Whether further bursts are under way or about to come, whose cores {@link #sendLast} would take. */
    default boolean awaitsMore() {
        return false;
    }
}
