package tv.tiercast.relay.phone;

import java.util.function.Consumer;
import tv.tiercast.protocol.relay.RelayProcess;

/** The port at which phones call. Only the relay that serves has it open. */
public interface PhoneDoor {
    /** The listener is called on any thread, with at most one call of each connection at a time. */
    void open(Consumer<PhoneCall> listener);

    /** Closes the connections too. */
    void close();

    /** The process that holds its connections. */
    RelayProcess holder();

    /** Breaks the connections of another relay, which hangs, by ending it. A player with no timeout would wait there for ever. */
    void evict(RelayProcess hung);
}
