package tv.tiercast.core.ledger;

import java.util.List;
import tv.tiercast.protocol.ledger.Refusal;

/** What viewers have lately asked of a site in vain, for lack of uplink. */
public final class RefusedDemand {
    private RefusedDemand() {}

    /** One for each viewer that has not got its channel since, and for which there is still no uplink free. */
    public static List<Refusal> of(Ledger ledger, long wallMs) {
        return ledger.refusals()
                .forLackOfRoom(wallMs)
                .filter(refusal -> refusal.getNeededKbps() > freeKbps(ledger, refusal) && !hasGot(ledger, refusal))
                .toList();
    }

    private static long freeKbps(Ledger ledger, Refusal refusal) {
        int link = Math.max(LinkTree.UPLINK, ledger.tree().named(refusal.getLink()));
        return ledger.budgetKbps(link) - ledger.loadKbps(link);
    }

    private static boolean hasGot(Ledger ledger, Refusal refusal) {
        int slot = ledger.slotOf(refusal.getViewer());
        return slot != Ledger.NONE && ledger.channel(slot) == refusal.getChannel();
    }
}
