package tv.tiercast.forwarder.plane;

import tv.tiercast.protocol.ledger.Priority;

/**
 * A viewer that is one screen of a line's IGMP boxes. A relay speaks for it, and sends it its pictures.
 *
 * @param lineKbps 0 if it is not known
 * @param address that of a box behind an access node; otherwise 0
 */
public record BoxScreen(long viewer, String port, String device, Priority priority, int lineKbps, int address) {
    /** In place of its port, to a data plane: the site draws its groups, and the switch sends them nowhere. */
    public static final String RELAYED = "(relay)";
}
