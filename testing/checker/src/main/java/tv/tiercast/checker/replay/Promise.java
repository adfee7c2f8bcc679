package tv.tiercast.checker.replay;

import java.util.Locale;

/** What Tiercast promises. */
public enum Promise {
    DURABLE,
    BUDGET,
    HANDOFF,
    NEVER_DROPPED,
    PRIORITY,
    FRESH,
    CUT_OFF;

    /** Its key in a summary. */
    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }
}
