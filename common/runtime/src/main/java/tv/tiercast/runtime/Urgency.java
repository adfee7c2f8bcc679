package tv.tiercast.runtime;

/** The threads that a link cut passes through. Each goes ahead of those listed before it, and all ahead of ordinary ones. */
public enum Urgency {
    /** Sends a burst. It can use every core, so the next cut must get past it. */
    TELLING,
    /** An agent's lane. */
    SERVING,
    /** The forwarder and the link monitor, whose tasks are short. */
    STEERING,
    /** Shows that a node is alive. */
    PULSE
}
