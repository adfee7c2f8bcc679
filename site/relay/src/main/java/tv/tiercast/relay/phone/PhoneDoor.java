package tv.tiercast.relay.phone;

import java.util.function.Consumer;

/** The port at which phones call. Only the relay that serves has it open. */
public interface PhoneDoor {
    /** The listener is called on any thread, with at most one call of each connection at a time. */
    void open(Consumer<PhoneCall> listener);

    /** Closes the connections too. */
    void close();
}
