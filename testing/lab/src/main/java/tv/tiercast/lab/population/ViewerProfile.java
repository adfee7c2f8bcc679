package tv.tiercast.lab.population;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.link.ViewerLink;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * A simulated viewer as it arrives.
 *
 * @param channel the first that it asks for
 * @param paced whether it reports only the rate that it receives
 */
public record ViewerProfile(long id, String device, Priority priority, int channel, ViewerLink link, boolean paced) {
    /** The term of the ticket that every viewer starts with. */
    public static final TicketTerm FIRST_TICKET = TicketTerm.newBuilder()
            .setIssuedUs(Instant.parse("2025-01-01T00:00:00Z").toEpochMilli() * 1_000)
            .build();

    private static final long IDS_PER_SITE = 1_000_000_000;

    /** Readable in decimal: viewer 12000000007 is the seventh of site 12. */
    public static long id(int site, int index) {
        return site * IDS_PER_SITE + index + 1;
    }

    public static int siteOf(long id) {
        return (int) (id / IDS_PER_SITE);
    }

    public static int indexOf(long id) {
        return (int) (id % IDS_PER_SITE) - 1;
    }

    /** The same viewer with the priority and first channel that an event names, if it does. */
    public ViewerProfile with(@Nullable Priority named, int namedChannel) {
        int first = namedChannel == Action.ANY_CHANNEL ? channel : namedChannel;
        return new ViewerProfile(id, device, named == null ? priority : named, first, link, paced);
    }

    public int site() {
        return siteOf(id);
    }
}
