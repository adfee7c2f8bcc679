package tv.tiercast.history.store;

import com.google.protobuf.Descriptors.Descriptor;
import java.util.Locale;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoverageMinute;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteMinute;

/** A kind of row, and the subfolder that holds it. */
public enum HistoryTable {
    VIEWER_EVENTS(PastEvent.getDescriptor(), "viewer, at_ms"),
    SITE_EVENTS(PastEvent.getDescriptor(), "site, at_ms"),
    SITES(SiteMinute.getDescriptor(), "site, minute_ms"),
    HARMS(HarmMinute.getDescriptor(), "site, minute_ms"),
    AUDIENCES(AudienceMinute.getDescriptor(), "minute_ms, channel, kbps"),
    /** It vouches for the others, so it is written last and deleted first. */
    COVERAGE(CoverageMinute.getDescriptor(), "minute_ms");

    public static final long MINUTE_MS = 60_000;

    @SuppressWarnings("ImmutableEnumChecker") // descriptors never change
    final Descriptor row;

    /** Of a file's rows, so that a search skips most of it. */
    final String order;

    HistoryTable(Descriptor row, String order) {
        this.row = row;
        this.order = order;
    }

    public String folderName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** SQL for when it was recorded. Coverage goes by this. */
    public String learntMs() {
        return hasEvents() ? "(at_ms + delay_ms)" : "minute_ms";
    }

    /** SQL for when it happened. */
    String happenedMs() {
        return hasEvents() ? "at_ms" : "minute_ms";
    }

    public boolean hasSites() {
        return row.findFieldByName("site") != null;
    }

    private boolean hasEvents() {
        return this == VIEWER_EVENTS || this == SITE_EVENTS;
    }
}
