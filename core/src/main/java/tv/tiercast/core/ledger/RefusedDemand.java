package tv.tiercast.core.ledger;

import java.util.List;
import tv.tiercast.core.ledger.RecentRefusals.ForRoom;
import tv.tiercast.protocol.ledger.Refusal;

/** What viewers have lately asked of a site in vain, for lack of uplink. */
public final class RefusedDemand {
    /** How many have, and when the newest of them is forgotten; 0 if there is none. */
    public record Count(int viewers, long untilWallMs) {}

    private RefusedDemand() {}

    /** One for each viewer that has not got its channel since, and for which there is still no uplink free. */
    public static List<Refusal> of(Ledger ledger, long wallMs) {
        return ledger.refusals().forLackOfRoom().stream()
                .filter(refused -> refused.lapseWallMs() >= wallMs && isUnmet(ledger, refused))
                .map(ForRoom::refusal)
                .toList();
    }

    /** The same, of all that the ledger remembers. */
    public static Count count(Ledger ledger) {
        int viewers = 0;
        long untilWallMs = 0;
        for (ForRoom refused : ledger.refusals().forLackOfRoom()) {
            if (isUnmet(ledger, refused)) {
                viewers++;
                untilWallMs = refused.lapseWallMs();
            }
        }
        return new Count(viewers, untilWallMs);
    }

    private static boolean isUnmet(Ledger ledger, ForRoom refused) {
        int link = ledger.tree().isEmpty()
                ? LinkTree.UPLINK
                : Math.max(
                        LinkTree.UPLINK, ledger.tree().named(refused.refusal().getLink()));
        if (refused.neededKbps() <= ledger.budgetKbps(link) - ledger.loadKbps(link)) {
            return false;
        }
        int slot = ledger.slotOf(refused.viewer());
        return slot == Ledger.NONE || ledger.channel(slot) != refused.channel();
    }
}
