package tv.tiercast.runtime;

/** The threads that a cut or a request passes through. All go ahead of ordinary ones. */
public enum Urgency {
    /** A controller's shards, its log's writer and its datagrams' reader. */
    STORING(1),
    /** Sends a burst. It can use every core, so the next cut must get past it. */
    TELLING(1),
    /** An agent's lane. */
    SERVING(2),
    /** The forwarder and the link monitor, whose tasks are short. */
    STEERING(3),
    /** Shows that a node is alive. */
    PULSE(4);

    private final int rank;

    Urgency(int rank) {
        this.rank = rank;
    }

    /** A higher one goes first. */
    public int rank() {
        return rank;
    }
}
