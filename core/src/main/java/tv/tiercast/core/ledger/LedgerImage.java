package tv.tiercast.core.ledger;

import java.util.Arrays;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** A ledger at one version, captured with a few array copies. Any thread may encode it. */
public final class LedgerImage {
    private final SiteSnapshot header;
    private final long[] longs;
    private final int[] ints;
    private final TicketTerms tickets;
    private final int[] groupRates;
    private final long[] groupAddresses;
    private final int[] groupSources;

    LedgerImage(SiteSnapshot header, Members members, Groups groups) {
        this.header = header;
        this.longs = members.copyLongs();
        this.ints = members.copyInts();
        this.tickets = new TicketTerms(members.tickets);
        this.groupRates = groups.copyRates();
        this.groupAddresses = groups.copyAddresses();
        this.groupSources = groups.copySources();
    }

    public SiteSnapshot toSnapshot() {
        SiteSnapshot.Builder snapshot = header.toBuilder();
        boolean anySource = Arrays.stream(groupSources).anyMatch(source -> source != 0);
        for (int slot = 0; slot < ints.length / Members.INTS; slot++) {
            int group = ints[slot * Members.INTS + Members.GROUP];
            int traits = ints[slot * Members.INTS + Members.TRAITS];
            snapshot.addViewer(longs[slot * Members.LONGS + Members.VIEWER])
                    .addNumber(longs[slot * Members.LONGS + Members.NUMBER])
                    .addRequestKey(longs[slot * Members.LONGS + Members.REQUEST_KEY])
                    .addChannel(groupRates[2 * group])
                    .addKbps(groupRates[2 * group + 1])
                    .addAddress(groupAddresses[group])
                    .addPriority(Members.rankOf(traits) + 1)
                    .addDevice(Members.deviceOf(traits))
                    .addReason(Members.reasonOf(traits));
            if (Members.isRationed(traits)) {
                snapshot.addRationed(slot);
            }
            if (anySource) {
                snapshot.addSource(groupSources[group]);
            }
        }
        tickets.addTo(snapshot);
        return snapshot.build();
    }
}
