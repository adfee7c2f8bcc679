package tv.tiercast.controller.site;

/** How soon a site needs a record, most urgent first. */
public enum WorkUrgency {
    /** A declaration, a shrunken link, a mend or a new owner. */
    BUDGET,
    REQUESTS,
    /** Links that changed, recovery, a new configuration. */
    UPKEEP,
    NONE
}
