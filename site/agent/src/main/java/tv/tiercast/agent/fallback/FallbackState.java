package tv.tiercast.agent.fallback;

/** Where a site's newest fallback is, in the order in which one goes through these. A further cut starts again at DUE. */
public enum FallbackState {
    /** None stands, and this agent has no cause or no right to make one. */
    NONE,
    /** It waits for the forwarder to confirm earlier installs, as it must be planned on what is delivered. */
    DUE,
    /** It has been sent to the forwarder. */
    SAVING,
    /** It is delivered. Telling its viewers goes before asking the controllers to take it in, unless a request waits. */
    TELLING,
    /** It waits for the controllers' answer. */
    STANDING;

    /** Whether one is about to change what the site delivers. */
    public boolean isUnderWay() {
        return this == DUE || this == SAVING;
    }

    /** Whether committed records, and the question that would release them, must wait. */
    public boolean holdsGate() {
        return isUnderWay() || this == TELLING;
    }
}
