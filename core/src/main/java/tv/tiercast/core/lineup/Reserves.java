package tv.tiercast.core.lineup;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Chooses which tiers a site pays for in advance. A channel with a reserve asks for each device's lowest tier, so that any join
 * fits, and then for the tier that it names. They may lower any viewer, but give way before anyone is parked. See
 * journal/channel-priority-and-reserve.md.
 */
public final class Reserves {
    /** Tiers of one channel that are reserved together or not at all. */
    private record Step(Ladder ladder, boolean isLowest, List<ReservedTier> tiers, long costKbps, boolean isHeld) {}

    private final Lineup lineup;

    /** In the order in which they get room. */
    private final List<Step> steps = new ArrayList<>();

    private final boolean complete;

    private Reserves(Lineup lineup) {
        this.lineup = lineup;
        for (FavouredChannel channel : lineup.tiers().getFavouredList()) {
            Ladder ladder = lineup.ladder(channel.getChannel());
            if (ladder != null && channel.getReserveKbps() != 0) {
                addStep(ladder, true, ladder.lowestTiers());
                addStep(
                        ladder,
                        false,
                        ladder.bitOf(channel.getReserveKbps()) & ~ladder.lowestTiers() & ~ladder.unavailable());
            }
        }
        steps.sort(Comparator.comparing((Step step) -> !step.isLowest)
                .thenComparingInt(step -> step.ladder.rankOf(Priorities.COUNT - 1)));
        complete = inLedgerOrder(steps).equals(lineup.tiers().getReservedList());
    }

    /** For a site's lineup, {@link Lineup#under} the budget of its next record */
    public static Reserves of(Lineup lineup) {
        return lineup.cache(Reserves.class, Reserves::new);
    }

    /** Whether just what is asked for is reserved. */
    public boolean areComplete() {
        return complete;
    }

    /**
     * That budget, with the tiers that fit beside everyone's lowest. It is the very same one if it has them.
     *
     * @param lastingKbps how much of the budget has outlasted the uplink's hold. Only a lowest tier is newly reserved beyond it
     */
    public Budget fit(Ledger ledger, Budget budget, List<SiteRequest> requests, long lastingKbps) {
        // A request that could park others takes a reserve's room first, so nothing new is reserved while it waits.
        return !steps.isEmpty() && !requests.isEmpty() && mayPark(requests.get(0))
                ? choose(ledger, budget, addedFloorKbps(ledger, requests.get(0)), 0, 0)
                : choose(ledger, budget, 0, Long.MAX_VALUE, lastingKbps);
    }

    /** The same for a cut, which reserves nothing new. */
    public Budget cut(Ledger ledger, Budget budget) {
        return choose(ledger, budget, 0, 0, 0);
    }

    private Budget choose(Ledger ledger, Budget budget, long askedKbps, long newLowestKbps, long newHigherKbps) {
        if (complete && steps.isEmpty()) {
            return budget;
        }
        long budgetKbps = Budgets.effectiveKbps(budget) - askedKbps;
        // The floor takes nobody for measured, so it may be above what the planner needs. What fits therefore stays.
        boolean fits = ledger.loadKbps() <= budgetKbps && lineup.isThatOf(ledger);
        if (complete && fits) {
            return budget;
        }
        long usedKbps = floorKbps(ledger);
        List<Step> taken = new ArrayList<>();
        BitSet withLowest = new BitSet();
        for (Step step : fits ? heldFirst() : steps) {
            long limitKbps =
                    step.isHeld ? budgetKbps : Math.min(budgetKbps, step.isLowest ? newLowestKbps : newHigherKbps);
            boolean coversFloor = step.isLowest && step.tiers.size() <= lineup.maxGroups();
            long afterKbps = usedKbps + step.costKbps - (coversFloor ? floorKbps(ledger, step.ladder) : 0);
            if ((afterKbps <= limitKbps || (fits && step.isHeld))
                    && (step.isLowest || withLowest.get(step.ladder.number()))) {
                usedKbps = afterKbps;
                taken.add(step);
                withLowest.set(step.ladder.number());
            }
        }
        return TierFacts.withTiers(
                budget,
                budget.getTiers().toBuilder()
                        .clearReserved()
                        .addAllReserved(inLedgerOrder(taken))
                        .build());
    }

    private boolean mayPark(SiteRequest request) {
        return request.getChannel() != 0
                && lineup.mayPark(lineup.rankOn(request.getChannel(), Priorities.rankOrLowest(request.getPriority())));
    }

    private long addedFloorKbps(Ledger ledger, SiteRequest request) {
        Ladder ladder = lineup.ladder(request.getChannel());
        if (ladder == null || ladder.reserved() != 0) {
            return 0;
        }
        int slot = ledger.slotOf(request.getViewer());
        Groups groups = ledger.groups();
        int left = slot == Ledger.NONE ? Ledger.NONE : groups.first(ledger.channel(slot));
        Ladder vacated = left != Ledger.NONE && groups.members(left) == 1 && groups.next(left) == Ledger.NONE
                ? lineup.ladder(ledger.channel(slot))
                : null;
        long lowestKbps = wholeKbps(ladder, Integer.lowestOneBit(ladder.playable(lineup.device(request.getDevice()))));
        long sharedKbps = ladder.hasCommonLowestTier() ? floorKbps(ledger, ladder) : 0;
        return Math.max(
                0,
                lowestKbps
                        - sharedKbps
                        - (vacated == null || vacated.reserved() != 0 ? 0 : floorKbps(ledger, vacated)));
    }

    private List<Step> heldFirst() {
        return steps.stream().sorted(Comparator.comparing(step -> !step.isHeld)).toList();
    }

    /** The least uplink that gives everyone a picture, the parked too, if nothing is reserved. */
    private long floorKbps(Ledger ledger) {
        long kbps = 0;
        Groups groups = ledger.groups();
        for (int group = 0; group < groups.limit(); group++) {
            Ladder ladder = groups.next(group) == Ledger.NONE ? lineup.ladder(groups.channel(group)) : null;
            kbps += ladder == null ? 0 : watchedFloorKbps(ledger, ladder);
        }
        return kbps;
    }

    private long floorKbps(Ledger ledger, Ladder ladder) {
        return ledger.groups().first(ladder.number()) == Ledger.NONE ? 0 : watchedFloorKbps(ledger, ladder);
    }

    private long watchedFloorKbps(Ledger ledger, Ladder ladder) {
        if (ladder.hasCommonLowestTier()) {
            return wholeKbps(ladder, ladder.lowestTiers());
        }
        long leastKbps = new WatchedTiers(ledger, lineup, ladder.number()).leastKbps(lineup, ladder.number());
        return Math.min(leastKbps, wholeKbps(ladder, ladder.upTo(Ladder.MAX_KBPS)));
    }

    private long wholeKbps(Ladder ladder, int tiers) {
        long kbps = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            kbps += ladder.wholeKbps(Integer.numberOfTrailingZeros(rest));
        }
        return kbps;
    }

    private void addStep(Ladder ladder, boolean isLowest, int bits) {
        List<ReservedTier> tiers = IntStream.range(0, ladder.size())
                .filter(tier -> (bits >> tier & 1) != 0)
                .mapToObj(tier -> ReservedTier.newBuilder()
                        .setChannel(ladder.number())
                        .setKbps(ladder.kbps(tier))
                        .setAddress(ladder.address(tier))
                        .setSource(ladder.source(tier))
                        .build())
                .toList();
        if (bits != 0) {
            steps.add(new Step(ladder, isLowest, tiers, wholeKbps(ladder, bits), (ladder.reserved() & bits) == bits));
        }
    }

    private static List<ReservedTier> inLedgerOrder(List<Step> steps) {
        return steps.stream()
                .flatMap(step -> step.tiers.stream())
                .sorted(Comparator.comparingInt(ReservedTier::getChannel).thenComparingInt(ReservedTier::getKbps))
                .toList();
    }
}
