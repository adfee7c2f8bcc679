package tv.tiercast.history.follow;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.RefusedDemand;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Offline;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.PastEventOrBuilder;
import tv.tiercast.protocol.ledger.Refusal;

/**
 * The uplink that would put all of a site's viewers at their goals, and why it is lacking. It goes by records alone, since
 * controllers need not know viewers' links: a viewer that is not rationed is at its goal, and a rationed one has the ceiling
 * of its last move, or else the tier that it lost.
 */
final class SiteNeed {
    private static final long REUSE_MS = 10_000;

    private final Long2IntOpenHashMap ceilingsKbps = new Long2IntOpenHashMap(0);
    private long kbps;
    private long reckonedMs;

    /** By the numbers that the links below the uplink had then. */
    private long[] linkNeedsKbps = LongArrays.EMPTY_ARRAY;

    private boolean isShort;
    private String cause = BudgetSource.NORMAL.cause();

    long kbps() {
        return kbps;
    }

    boolean isShort() {
        return isShort;
    }

    String cause() {
        return cause;
    }

    void onEvent(PastEventOrBuilder event) {
        switch (event.getKind()) {
            case JOINED, TUNED, MOVED, LEFT, STAYED -> {
                if (!event.getRationed()) {
                    ceilingsKbps.remove(event.getViewer());
                } else if (event.getCeilingKbps() > 0) {
                    ceilingsKbps.put(event.getViewer(), event.getCeilingKbps());
                } else if (event.getKind() == PastEvent.Kind.MOVED && event.getFromKbps() > event.getKbps()) {
                    ceilingsKbps.putIfAbsent(event.getViewer(), (int) event.getFromKbps());
                }
            }
            default -> {}
        }
    }

    void update(Lineup lineup, Ledger ledger, SiteLook second, long wallMs) {
        List<Refusal> refused = RefusedDemand.of(ledger, wallMs);
        boolean wasShort = isShort;
        isShort = second.getParked() > 0 || second.getLowered() > 0 || !refused.isEmpty();
        if (!isShort) {
            kbps = second.getLoadKbps();
        } else if (!wasShort || Math.abs(wallMs - reckonedMs) >= REUSE_MS) {
            reckonedMs = wallMs;
            int[] links = new int[ledger.size()];
            Arrays.setAll(
                    links,
                    slot -> ledger.isRationed(slot)
                            ? LinkState.of(ceilingsKbps.getOrDefault(ledger.viewer(slot), LinkState.NO_CEILING), 0)
                            : LinkState.NONE);
            kbps = Offline.of(lineup.under(ledger.budget()), ledger, links, refused)
                    .needKbps();
            linkNeedsKbps = ledger.tree().isEmpty()
                    ? LongArrays.EMPTY_ARRAY
                    : Offline.needsKbps(lineup.under(ledger.budget()), ledger, links, refused);
        }
        cause = second.getBudgetKbps() < ledger.budget().getBaseKbps()
                ? BudgetSource.of(second.getBudgetKbps(), ledger.budget(), second.getDueList())
                        .cause()
                : BudgetSource.NORMAL.cause();
        if (isShort && isAmple(second.getBudgetKbps(), kbps)) {
            // Unless a link below is short, only a hold keeps anyone down.
            cause = causeBelowUplink(ledger)
                    .orElse(cause.equals(BudgetSource.NORMAL.cause()) ? "hold_after_cut" : cause);
        }
    }

    /** That of the link which lacks the greatest share of its need. */
    private Optional<String> causeBelowUplink(Ledger ledger) {
        return IntStream.range(1, Math.min(linkNeedsKbps.length, ledger.tree().size()))
                .filter(link -> linkNeedsKbps[link] > 0 && !isAmple(ledger.budgetKbps(link), linkNeedsKbps[link]))
                .boxed()
                .min(Comparator.comparingDouble(link -> (double) ledger.budgetKbps(link) / linkNeedsKbps[link]))
                .map(link ->
                        BudgetSource.of(LinkBudgets.of(ledger.budget(), link)).cause())
                .map(own -> own.equals(BudgetSource.NORMAL.cause()) ? "small_link" : own);
    }

    /** Whether it has a tenth to spare. */
    private static boolean isAmple(long budgetKbps, long needKbps) {
        return 10 * needKbps < 9 * budgetKbps;
    }
}
