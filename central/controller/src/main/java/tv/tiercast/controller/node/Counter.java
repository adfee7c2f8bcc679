package tv.tiercast.controller.node;

import java.util.Locale;

/** What a controller counts. */
public enum Counter {
    ENTRIES_PROPOSED,
    RECORDS_PLANNED,
    RECORDS_APPLIED,
    /** Committed records that failed the ledger's own check. Any is a bug. */
    RECORDS_REJECTED,
    /** Any is a bug. */
    PLANNER_FAILURES,
    PLANNING_MICROSECONDS,
    CHANGES_APPLIED,
    REFUSALS_APPLIED,
    OVERLOAD_REFUSALS,
    MENDS_PLANNED,
    FALLBACKS_TAKEN_IN,
    SITES_ADOPTED,
    SITES_OPENED,
    /** A site's steps that no ledger would take. Any is a bug of that site's agent. */
    STEPS_REJECTED,
    /** Those that were dropped, since their site was past its limits. */
    MESSAGES_THROTTLED,
    DIGESTS_RECEIVED,
    DIGESTS_SHED,
    REQUESTS_SHED,
    MESSAGES_SHED,
    MESSAGES_PASSED_ON,
    SNAPSHOTS_SENT,
    AGENTS_DROPPED,
    LEADERSHIPS_GAINED,
    CUTS_REHEARSED,
    REHEARSED_CHANGES;

    public String metricName() {
        return name().toLowerCase(Locale.ROOT) + "_total";
    }
}
