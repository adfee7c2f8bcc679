package tv.tiercast.runtime;

/** The threads that a link cut or a join passes through. Each goes ahead of those listed before it, and all ahead of ordinary ones. */
public enum Urgency {
    /** Sends a burst. It can use every core, so the next cut must get past it. */
    TELLING,
    /** An agent's lane, or a controller's. */
    SERVING,
    /** The forwarder, the link monitor and the logs, whose tasks are short. */
    STEERING,
    /** Shows that a node is alive. */
    PULSE
}
