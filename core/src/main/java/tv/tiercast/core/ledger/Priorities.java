package tv.tiercast.core.ledger;

import java.util.Locale;
import tv.tiercast.protocol.ledger.Priority;

/** Priorities as array indexes, called ranks: 0 is {@code critical}, 3 is {@code basic}. */
public final class Priorities {
    public static final int COUNT = 4;

    private Priorities() {}

    public static boolean isValid(Priority priority) {
        return priority != Priority.PRIORITY_UNSPECIFIED && priority != Priority.UNRECOGNIZED;
    }

    public static int rank(Priority priority) {
        return priority.getNumber() - 1;
    }

    public static int rankOrLowest(Priority priority) {
        return isValid(priority) ? rank(priority) : COUNT - 1;
    }

    public static Priority ofRank(int rank) {
        return Priority.forNumber(rank + 1);
    }

    /** The name that files and JSON use. */
    public static String label(Priority priority) {
        return priority.name().toLowerCase(Locale.ROOT);
    }
}
