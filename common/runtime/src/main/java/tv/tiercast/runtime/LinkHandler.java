package tv.tiercast.runtime;

/** Receives a link's events, on the link's loop. */
public interface LinkHandler {
    void onOpen(Link link);

    void onFrame(Link link, byte[] frame);

    /** Called once for each link that was opened. */
    void onClose(Link link);

    /** A dial ended without a link. */
    default void onDialFailed(String cause) {}
}
