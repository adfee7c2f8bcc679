package tv.tiercast.controller.site;

/** How soon a site's next write must be in the log, most urgent first. */
public enum Haste {
    /** A claim, a revision, a new budget, or the word that one is saved. */
    AT_ONCE,
    ROUTINE,
    /** An opening that has a cut to fit. */
    CUT_OPENING,
    OPENING
}
