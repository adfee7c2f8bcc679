package tv.tiercast.controller.node;

import java.util.Locale;

/** What a controller counts. */
public enum Counter {
    ENTRIES_PROPOSED,
    RECORDS_APPLIED,
    /** Committed appends on which the replica's own code failed. Any is a bug. */
    RECORDS_REJECTED,
    CHANGES_APPLIED,
    REFUSALS_APPLIED,
    FALLBACKS_TAKEN_IN,
    SITES_OPENED,
    /** A site's steps that no ledger would take. Any is a bug of that site's agent. */
    STEPS_REJECTED,
    /** Those that were dropped, since their site was past its limits, or they were large and the way to the leader was full. */
    MESSAGES_THROTTLED,
    MESSAGES_SHED,
    /** Those that were forged, repeated, or under keys that have ended. */
    DATAGRAMS_REFUSED,
    MESSAGES_PASSED_ON,
    SNAPSHOTS_SENT,
    AGENTS_DROPPED,
    LEADERSHIPS_GAINED;

    public String metricName() {
        return name().toLowerCase(Locale.ROOT) + "_total";
    }
}
