package tv.tiercast.agent.site;

import com.google.common.base.Ascii;

/** How often one site has thrown in this agent, and why and when it last did. */
record SiteFailure(int count, String cause, long atMs) {
    static final SiteFailure NONE = new SiteFailure(0, "", 0);

    private static final long SHOWN_MS = 600_000;
    private static final int MAX_CHARS = 200;

    SiteFailure andThen(RuntimeException error, long nowMs) {
        String text = error.getClass().getSimpleName() + ": " + error.getMessage();
        return new SiteFailure(count + 1, Ascii.truncate(text, MAX_CHARS, "..."), nowMs);
    }

    /** Empty unless it is recent. */
    String shown(long nowMs) {
        return nowMs - atMs < SHOWN_MS ? cause : "";
    }
}
