package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.LinkBudget;

/** A rate for a site's uplink and for each link below it: their loads, or their limits. Two are compared by the links' names. Immutable. */
public final class LinkKbps {
    public static final LinkKbps NOTHING = new LinkKbps(0, List.of(), LongArrays.EMPTY_ARRAY);

    /** A question about one link's rates in two of these. */
    public interface Test {
        boolean test(long ownKbps, long otherKbps, String link);
    }

    private final long uplinkKbps;
    private final List<LinkBudget> links;
    private final long[] belowKbps;

    private LinkKbps(long uplinkKbps, List<LinkBudget> links, long[] belowKbps) {
        this.uplinkKbps = uplinkKbps;
        this.links = links;
        this.belowKbps = belowKbps;
    }

    /** {@code kbps} takes the number of each link of the budget's tree. */
    public static LinkKbps of(Budget budget, IntToLongFunction kbps) {
        long[] below = budget.getLinksCount() == 0 ? LongArrays.EMPTY_ARRAY : new long[budget.getLinksCount()];
        for (int i = 0; i < below.length; i++) {
            below[i] = kbps.applyAsLong(i + 1);
        }
        return new LinkKbps(kbps.applyAsLong(LinkTree.UPLINK), budget.getLinksList(), below);
    }

    public static LinkKbps carriedBy(Ledger ledger) {
        return of(ledger.budget(), ledger::loadKbps);
    }

    public static LinkKbps allowedBy(Budget budget) {
        return of(budget, link -> Budgets.effectiveKbps(LinkBudgets.of(budget, link)));
    }

    /** With the uplink. */
    public int size() {
        return 1 + belowKbps.length;
    }

    public long kbps(int link) {
        return link == LinkTree.UPLINK ? uplinkKbps : belowKbps[link - 1];
    }

    /** 0 if it has no such link. */
    public long kbps(String name) {
        int link = find(name, LinkTree.UPLINK);
        return link == Ledger.NONE ? 0 : kbps(link);
    }

    /** Whether it is on any link that both have. */
    public boolean isAbove(LinkKbps other) {
        return anyLink(other, (ownKbps, otherKbps, link) -> ownKbps > otherKbps);
    }

    /** The sum of those that are above their limits. */
    public long sumAbove(LinkKbps limits) {
        long sumKbps = 0;
        for (int link = 0; link < size(); link++) {
            int same = limits.find(name(link), link);
            sumKbps += same != Ledger.NONE && kbps(link) > limits.kbps(same) ? kbps(link) : 0;
        }
        return sumKbps;
    }

    /** Whether the two differ on any link that both have. */
    public boolean differsFrom(LinkKbps other) {
        return anyLink(other, (ownKbps, otherKbps, link) -> ownKbps != otherKbps);
    }

    /** Whether any link that has grown since {@code before} is above its limit. */
    public boolean hasGrownPast(LinkKbps limits, LinkKbps before) {
        return anyLink(limits, (ownKbps, limitKbps, link) -> ownKbps > limitKbps && ownKbps > before.kbps(link));
    }

    /** Whether a test holds for any link that both have. */
    public boolean anyLink(LinkKbps other, Test test) {
        for (int link = 0; link < size(); link++) {
            int same = other.find(name(link), link);
            if (same != Ledger.NONE && test.test(kbps(link), other.kbps(same), name(link))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LinkKbps that
                && size() == that.size()
                && IntStream.range(0, size())
                        .allMatch(link ->
                                kbps(link) == that.kbps(link) && name(link).equals(that.name(link)));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(uplinkKbps) ^ Arrays.hashCode(belowKbps);
    }

    @Override
    public String toString() {
        return IntStream.range(0, size())
                .mapToObj(link -> kbps(link) + " kbit/s" + (link == LinkTree.UPLINK ? "" : " on " + name(link)))
                .collect(Collectors.joining(", "));
    }

    private String name(int link) {
        return link == LinkTree.UPLINK ? "" : links.get(link - 1).getConfig().getName();
    }

    private int find(String name, int likely) {
        for (int i = 0; i < size(); i++) {
            int link = (likely + i) % size();
            if (name(link).equals(name)) {
                return link;
            }
        }
        return Ledger.NONE;
    }
}
