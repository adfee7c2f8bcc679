package tv.tiercast.runtime;

/** Receives a link's events, on the link's loop. */
public interface LinkHandler {
    /** How long a handshake may take. */
    long HANDSHAKE_MS = 5_000;

    void onOpen(Link link);

    void onFrame(Link link, byte[] frame);

    /** Called once for each link that was opened. */
    void onClose(Link link);

    /**
     * A {@link Redialer} has opened a link in place of one that is still open. Returns true to go on hearing both, and move
     * over by itself. Otherwise it is told that the one has closed and the other opened.
     */
    default boolean onRenewed(Link next) {
        return false;
    }

    /** How long a dial that has connected waits for its link. That includes the wait for its turn among other callers. */
    default long dialPatienceMs() {
        return HANDSHAKE_MS;
    }

    /** A dial ended without a link. */
    default void onDialFailed(String cause) {}
}
