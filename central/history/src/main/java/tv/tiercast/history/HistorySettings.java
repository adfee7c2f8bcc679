package tv.tiercast.history;

import java.nio.file.Path;

/**
 * What one controller keeps.
 *
 * @param days 0 to record nothing, and answer only from the other controllers' files
 * @param namesViewers whether rows have viewers' numbers
 */
public record HistorySettings(Path folder, int days, long maxBytes, boolean namesViewers) {
    public static final int USUAL_DAYS = 7;
    public static final int MAX_DAYS = 400;
    public static final int USUAL_GIB = 50;

    public static HistorySettings usual(Path folder) {
        return new HistorySettings(folder, USUAL_DAYS, (long) USUAL_GIB << 30, true);
    }
}
