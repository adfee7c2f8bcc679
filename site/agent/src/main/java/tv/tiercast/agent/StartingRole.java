package tv.tiercast.agent;

/** What a starting agent does about its sites. Whichever it is, it takes a site whose owner has failed. */
public enum StartingRole {
    /** Takes the sites that have no agent, and stands by for the others. */
    ANY,
    /** Gives another agent 15 s to take a site that has never had one. */
    STANDBY,
    /** Takes every site once, even from a healthy owner, at a gentle pace. */
    TAKE_OVER
}
