package tv.tiercast.core.ledger;

import java.util.Locale;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.BadInputException;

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

    /** The priority with this {@link #label}. Throws {@link BadInputException} if there is none. */
    public static Priority labelled(String label) {
        for (int rank = 0; rank < COUNT; rank++) {
            if (label(ofRank(rank)).equalsIgnoreCase(label)) {
                return ofRank(rank);
            }
        }
        throw new BadInputException("a priority is critical, premium, standard or basic, not '" + label + "'");
    }

    /** The lowest rank with which a site plans the viewers of a channel. */
    public static int leastRankOn(int channel, SiteTiers site) {
        for (FavouredChannel favoured : site.getFavouredList()) {
            if (favoured.getChannel() == channel) {
                return rankOrLowest(favoured.getPriority());
            }
        }
        return COUNT - 1;
    }

    /** The name that files and JSON use. */
    public static String label(Priority priority) {
        return priority.name().toLowerCase(Locale.ROOT);
    }
}
