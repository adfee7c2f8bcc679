package tv.tiercast.controller.chain;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Departure;
import tv.tiercast.protocol.ledger.KeptRefusal;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** What an opening has changed, as a record for the viewers' history. A standby's cut shows in no other way. */
final class OpeningMoves {
    private OpeningMoves() {}

    static SiteRecord between(Ledger before, SiteSnapshot opening, long wallMs) {
        SiteRecord.Builder moves =
                SiteRecord.newBuilder().setVersion(opening.getVersion()).setWallMs(wallMs);
        IntSet rationed = new IntOpenHashSet(opening.getRationedList());
        BitSet stayed = new BitSet(before.size());
        for (int i = 0; i < opening.getViewerCount(); i++) {
            int slot = before.slotOf(opening.getViewer(i));
            if (slot != Ledger.NONE) {
                stayed.set(slot);
            }
            boolean asked = slot == Ledger.NONE
                    || before.channel(slot) != opening.getChannel(i)
                    || before.priority(slot).getNumber() != opening.getPriority(i);
            if (asked || before.kbps(slot) != opening.getKbps(i)) {
                moves.addChangesBuilder()
                        .setViewer(opening.getViewer(i))
                        .setChannel(opening.getChannel(i))
                        .setKbps(opening.getKbps(i))
                        .setReasonValue(opening.getReason(i))
                        .setRationed(rationed.contains(i))
                        .setRequestKey(opening.getRequestKey(i))
                        .setPriorityValue(asked ? opening.getPriority(i) : 0);
            }
        }
        LongSet left = new LongOpenHashSet();
        for (Departure departure : opening.getDeparturesList()) {
            if (before.departures().keyOf(departure.getViewer()) != departure.getRequestKey()) {
                left.add(departure.getViewer());
            }
        }
        for (int slot = stayed.nextClearBit(0); slot < before.size(); slot = stayed.nextClearBit(slot + 1)) {
            moves.addChangesBuilder()
                    .setViewer(before.viewer(slot))
                    .setGone(true)
                    .setReason(left.contains(before.viewer(slot)) ? Reason.LEFT : Reason.EXPIRED);
        }
        for (KeptRefusal kept : opening.getRefusalsList()) {
            Refusal refusal = kept.getRefusal();
            if (before.refusals().of(refusal.getViewer(), refusal.getRequestKey()) == null) {
                moves.addRefusals(refusal);
            }
        }
        return moves.build();
    }
}
