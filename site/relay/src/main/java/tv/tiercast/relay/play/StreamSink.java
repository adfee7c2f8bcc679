package tv.tiercast.relay.play;

import java.util.Optional;
import tv.tiercast.client.Measurement;

/** Where one viewer's stream goes. Only the relay's loop calls it, and no call may block. */
public interface StreamSink {
    /**
     * Takes the transport stream packets of the last tick. The array is reused. A reading of the clock comes first, if
     * there is one, and a key frame's first packet has the random access indicator.
     */
    void send(byte[] packets, int length);

    /** What it has seen of the viewer's link since the last call, a second ago. */
    Measurement measure();

    /** Why this machine has for some time been unable to send it, if that is so. */
    default Optional<String> fault() {
        return Optional.empty();
    }

    /** Whether any of the {@link Senders} may call {@link #send}. */
    default boolean isThreadSafe() {
        return false;
    }

    void close();

    /** Whether its player waits for pictures to go with the sound, as a browser does. Radio then comes without them. */
    default boolean stallsOnStills() {
        return false;
    }
}
