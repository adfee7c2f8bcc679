package tv.tiercast.core.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.SiteState.Watcher;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** The four rules of "Priority" and the rule of freshness, judged from a site's states alone. It throws at a finding. */
final class PriorityOracle {
    /** A silent viewer's claim must last the first of these times, and may last the second. */
    private static final long CLAIM_AT_LEAST_MS = 14_000;

    private static final long CLAIM_AT_MOST_MS = 25_000;
    private static final long KEPT_MS = 10_000;

    /** A takeover may stop the planner's clock for this long. */
    private static final long TAKEOVER_MS = 2_000;

    /** {@code lackedKbps} is what was missing for it beside everyone's lowest tiers. */
    private record Refused(Watcher viewer, long neededKbps, long lackedKbps, long atMs) {}

    /** Since when a viewer has been passed over, and the lowest budget since. */
    private record Wait(long sinceMs, long budgetKbps) {}

    private final Map<Long, Refused> refused = new HashMap<>();
    private final Map<Long, Wait> waits = new HashMap<>();
    private final Map<Long, Long> silentSinceMs = new HashMap<>();

    /** Each viewer that was lowered for budget, with the rate that it lost. */
    private final Map<Long, Integer> lostKbps = new HashMap<>();
    /** The site as it was when each viewer was last measured, until it is moved or another planner takes over. */
    private final Map<Long, SiteState> lastMeasured = new HashMap<>();

    private final Map<Long, Long> movedMs = new HashMap<>();
    private long nowMs;
    private long newPlannerMs;

    /** A successor starts to count silences anew. */
    void newPlanner() {
        newPlannerMs = nowMs;
        forgetLinks();
    }

    /** Priorities or costs have changed, and with them who is owed what. */
    void newLineup() {
        newPlanner();
        restartHold();
        lostKbps.clear();
    }

    /** A successor knows only what the ledger says of who lacked uplink. */
    void forgetLinks() {
        lastMeasured.clear();
    }

    /** Returns what forgets all records and links that are judged from now on, as a void does. Time goes on. */
    Runnable checkpoint() {
        List<Runnable> undo =
                List.of(checkpoint(refused), checkpoint(waits), checkpoint(lostKbps), checkpoint(lastMeasured));
        Map<Long, Long> silences = Map.copyOf(silentSinceMs);
        return () -> {
            silences.forEach(silentSinceMs::putIfAbsent); // a voided leave has ended none
            undo.forEach(Runnable::run);
        };
    }

    private static <T> Runnable checkpoint(Map<Long, T> state) {
        Map<Long, T> saved = Map.copyOf(state);
        return () -> {
            state.clear();
            state.putAll(saved);
        };
    }

    void tick(long timeMs) {
        nowMs = timeMs;
        refused.values()
                .removeIf(
                        refusal -> nowMs >= refusal.atMs + KEPT_MS + (refusal.atMs <= newPlannerMs ? TAKEOVER_MS : 0));
    }

    /** Call at least twice a second. {@code holdMs} is the site's stated hold for the two highest priorities. */
    void watch(SiteState site, long timeMs, long holdMs) {
        tick(timeMs);
        silentSinceMs
                .keySet()
                .removeIf(id -> site.find(id) == null || site.find(id).isMeasured());
        Set<Long> waiting = new HashSet<>();
        for (Watcher viewer : site.viewers()) {
            if (!viewer.isMeasured()) {
                silentSinceMs.putIfAbsent(viewer.id(), nowMs);
            }
        }
        Map<Integer, Long> claimed = new HashMap<>();
        for (Watcher viewer : site.viewers()) {
            if (isOwed(site, viewer, claimed)) {
                waiting.add(viewer.id());
                Wait wait = waits.get(viewer.id());
                // If the room that it waited for has gone, what a later rise has brought is held from the start.
                if (wait == null
                        || (wait.budgetKbps < site.budgetKbps()
                                && !isOwed(site.withBudget(wait.budgetKbps), viewer, new HashMap<>()))) {
                    wait = new Wait(nowMs, site.budgetKbps());
                }
                waits.put(viewer.id(), new Wait(wait.sinceMs, Math.min(wait.budgetKbps, site.budgetKbps())));
                long waitedMs = nowMs - wait.sinceMs;
                long allowedMs = 2_000 + (viewer.kbps() == 0 ? 0 : holdMs + (viewer.rank() < 2 ? 0 : 3_000));
                require(waitedMs <= allowedMs, "not raised in time", List.of(viewer, nowMs));
            }
        }
        waits.keySet().retainAll(waiting);
    }

    /** Takes the links that the planner has just been shown. */
    void shown(SiteState site) {
        for (Watcher viewer : site.viewers()) {
            if (viewer.isMeasured()) {
                lastMeasured.put(viewer.id(), site);
                if (lostKbps.containsKey(viewer.id()) && site.shortfall(viewer, viewer.kbps()) == 0) {
                    lostKbps.remove(viewer.id());
                }
            }
        }
    }

    private static Watcher withoutLoss(Watcher viewer) {
        return LinkState.lossPpm(viewer.link()) == 0
                ? viewer
                : viewer.withLink(LinkState.of(LinkState.ceilingKbps(viewer.link()), 0));
    }

    /** Whether there is room for a passed-over viewer beside all that may be kept for higher priorities. */
    private boolean isOwed(SiteState site, Watcher viewer, Map<Integer, Long> claimedAboveRank) {
        if (site.passedOverFor(viewer, site.unspentKbps(viewer)) == 0) {
            return false;
        }
        long keptKbps = viewer.kbps() == 0
                ? 0
                : claimedAboveRank.computeIfAbsent(viewer.rank(), rank -> claimedAbove(site, rank));
        // Beside a claim, a new group counts in full: it may stay open for others.
        long ownKbps = keptKbps > 0 ? viewer.kbps() + site.ladder(viewer).kbps(0) : 0;
        return site.passedOverFor(viewer, site.unspentKbps(viewer) + keptKbps + ownKbps) != 0;
    }

    /** The rule of progress, for a site whose inputs have been steady for the longest hold. It allows for nothing else. */
    static void judgeAtRest(SiteState site) {
        boolean spent = site.budgetKbps() - site.loadKbps() <= site.budgetKbps() / 100;
        for (Watcher viewer : site.viewers()) {
            require(!site.isAboveItsLink(viewer), "above its ceiling at rest", viewer);
            require(
                    site.passedOverFor(viewer, spent ? site.unspentKbps(viewer) : 0) == 0,
                    "passed over at rest",
                    viewer);
        }
    }

    /** Room that is kept for a viewer's refused request goes with its new priority. None was kept for the lowest. */
    void renew(long id, int rank) {
        refused.computeIfPresent(id, (key, was) -> {
            Watcher asker = was.viewer;
            Watcher renewed = new Watcher(id, asker.channel(), asker.device(), rank, asker.link(), 0);
            return asker.rank() == Priorities.COUNT - 1
                    ? null
                    : new Refused(renewed, was.neededKbps, was.lackedKbps, was.atMs);
        });
        lostKbps.remove(id);
    }

    /** While the uplink flaps, its hold runs from its last dip. */
    void restartHold() {
        waits.clear();
    }

    /**
     * @param held what viewers held, with the links that the record was planned with
     */
    void judge(SiteState held, SiteState after, SiteRecord record, List<SiteRequest> requests) {
        Set<Long> admitted = new HashSet<>();
        requests.stream()
                .filter(request -> request.getSeq() <= record.getThroughSeq())
                .forEach(request -> admitted.add(request.getViewer()));
        record.getRefusalsList().forEach(refusal -> admitted.remove(refusal.getViewer()));
        for (Ladder ladder : after.lineup().ladders()) {
            require(
                    Integer.bitCount(after.openTiers(ladder, v -> true))
                            <= after.lineup().maxGroups(),
                    "too many groups",
                    ladder.number());
        }
        judgeReserves(after, record);
        int bestChanged = Priorities.COUNT;
        boolean anyFell = false;
        for (Watcher viewer : after.viewers()) {
            Watcher before = admitted.contains(viewer.id()) ? null : held.find(viewer.id());
            if (before != null && before.channel() != viewer.channel()) {
                before = null;
            }
            if (!admitted.contains(viewer.id())) {
                judgeFreshness(held, after, viewer, before, !admitted.isEmpty());
            }
            if (admitted.contains(viewer.id())) {
                require(viewer.kbps() > 0, "admitted to the slate", viewer);
                judgeRepeatedChannel(after, viewer, held.find(viewer.id()), requests);
                lostKbps.remove(viewer.id());
            } else if (before != null && viewer.kbps() != before.kbps()) {
                anyFell |= judgeMove(after, viewer, before, held, admitted);
            }
            if (before == null || viewer.kbps() != before.kbps()) {
                bestChanged = Math.min(bestChanged, viewer.rank());
                waits.remove(viewer.id());
            }
        }
        refused.keySet().removeAll(admitted);
        for (Change change : record.getChangesList()) {
            movedMs.put(change.getViewer(), nowMs);
            lastMeasured.remove(change.getViewer());
        }
        if (!record.hasBudget()) {
            int taker = lowestToOpenGroup(held, after);
            judgeTakenRoom(held, after, bestChanged, anyFell, admitted, taker);
            judgeRises(after, admitted, taker);
        }
        judgeRides(held, after, admitted);
        if (held.loadKbps() <= after.budgetKbps()) {
            judgeParking(held, after, admitted);
        }
        for (Refusal refusal : record.getRefusalsList()) {
            if (refusal.getReason() == Reason.BUDGET || refusal.getReason() == Reason.PRIORITY) {
                Watcher asker = asker(after, refusal, requests);
                int neededKbps = refusal.getNeededKbps();
                refused.put(
                        asker.id(),
                        new Refused(asker, neededKbps, lackKbps(after.followingNoLink(), asker, neededKbps), nowMs));
            }
        }
        record.getRefusalsList()
                .forEach(refusal -> judgeRefusal(after.withStuckLinks(), asker(after, refusal, requests), refusal));
    }

    /** A request for the channel that a viewer has is no excuse for lowering it from a tier that is still an option. */
    private static void judgeRepeatedChannel(
            SiteState after, Watcher viewer, Watcher before, List<SiteRequest> requests) {
        if (before == null || before.channel() != viewer.channel()) {
            return;
        }
        int link = requests.stream()
                .filter(request -> request.getViewer() == viewer.id())
                .findFirst()
                .orElseThrow()
                .getLink();
        Watcher judged = viewer.withLink(LinkState.isFresh(link) ? link : LinkState.of(before.kbps(), 0));
        if ((after.options(judged) & after.ladder(viewer).bitOf(before.kbps())) != 0
                && after.shortfall(judged, viewer.kbps()) > after.shortfall(judged, before.kbps())) {
            require(after.passedOverFor(judged, 0) == 0, "lowered for asking again", viewer);
        }
    }

    /** A reserve lets any join in, and keeps nobody on the slate. */
    private static void judgeReserves(SiteState after, SiteRecord record) {
        for (Refusal refusal : record.getRefusalsList()) {
            require(
                    refusal.getReason() != Reason.BUDGET
                            || after.lineup().ladder(refusal.getChannel()).reserved() == 0,
                    "refused a reserved channel",
                    refusal);
        }
        if (after.lineup().charges().reservedKbps() > 0) {
            long lowestKbps = after.followingNoLink().lowestTiersKbps();
            require(
                    lowestKbps <= after.budgetKbps() || lowestKbps >= SiteState.NEVER / 64,
                    "a reserve has a picture's room",
                    lowestKbps);
        }
    }

    /** Without a cut, only a higher priority's resumption parks anyone, or a request that the policy names. */
    private static void judgeParking(SiteState held, SiteState after, Set<Long> admitted) {
        int bestResumed = bestThatMayPark(after, admitted);
        for (Watcher was : held.viewers()) {
            Watcher now = after.find(was.id());
            bestResumed =
                    was.kbps() == 0 && now != null && now.kbps() > 0 ? Math.min(bestResumed, was.rank()) : bestResumed;
        }
        for (Watcher was : held.viewers()) {
            Watcher now = after.find(was.id());
            require(
                    was.kbps() == 0 || now == null || now.kbps() > 0 || bestResumed < was.rank(),
                    "parked without a cut",
                    was);
        }
    }

    private static int bestThatMayPark(SiteState after, Set<Long> admitted) {
        return after.viewers().stream()
                .filter(viewer -> admitted.contains(viewer.id()))
                .mapToInt(Watcher::rank)
                .filter(after.lineup()::mayPark)
                .min()
                .orElse(Priorities.COUNT);
    }

    private void judgeFreshness(SiteState held, SiteState after, Watcher viewer, Watcher before, boolean asked) {
        Ladder ladder = after.ladder(viewer);
        int limitKbps = viewer.isMeasured() ? LinkState.ceilingKbps(viewer.link()) : before.kbps();
        // A viewer stays above its link only if following the links would park someone. Room that a request frees is
        // left for the next record, if that could resume someone with it.
        boolean stuck = viewer.isMeasured()
                && before != null
                && viewer.kbps() <= before.kbps()
                && viewer.kbps() > limitKbps
                && (after.isStuck(viewer) || (asked && after.couldResumeAnyone()))
                && Math.max(held.lowestTiersKbps(), after.lowestTiersKbps()) > after.budgetKbps();
        require(
                viewer.kbps() == 0
                        || stuck
                        || (ladder.options(viewer.device(), limitKbps) & ladder.bitOf(viewer.kbps())) != 0,
                "above its ceiling",
                viewer);
    }

    /** Returns whether its link forced the viewer down. */
    private boolean judgeMove(SiteState after, Watcher viewer, Watcher before, SiteState ledger, Set<Long> admitted) {

        Watcher was = new Watcher(
                viewer.id(), viewer.channel(), viewer.device(), viewer.rank(), viewer.link(), before.kbps());
        // An unmeasured viewer is judged by the ceiling that it had before the move.
        Watcher judged = viewer.isMeasured() ? viewer : viewer.withLink(LinkState.of(was.kbps(), 0));
        boolean forced = before.kbps() > 0
                && (after.options(judged) & after.ladder(viewer).bitOf(before.kbps())) == 0;
        boolean worse = !forced && after.shortfall(judged, viewer.kbps()) > after.shortfall(judged, before.kbps());
        if (viewer.kbps() == 0 && before.kbps() != 0) {
            require(
                    admitted.isEmpty() || bestThatMayPark(after, admitted) < viewer.rank(),
                    "parked in a record that admits",
                    viewer);
            require(after.lowestTiersKbps() > after.budgetKbps(), "parked while all lowest tiers fit", viewer);
        }
        if ((forced || worse) && viewer.kbps() != before.kbps()) {
            long keptKbps = ledger.loadKbps() > after.budgetKbps() ? after.unspentKbps(viewer) : 0;
            require(after.passedOverFor(judged, keptKbps) == 0, "lowered and passed over", viewer);
        }
        boolean roomForGroup = Integer.bitCount(after.openTiers(after.ladder(viewer), v -> true))
                < after.lineup().maxGroups();
        if (worse && roomForGroup && viewer.kbps() < before.kbps()) {
            lostKbps.put(viewer.id(), before.kbps());
        } else {
            lostKbps.remove(viewer.id());
        }
        return forced || (!worse && viewer.kbps() < before.kbps());
    }

    /** No lower priority takes the room that a passed-over viewer or a refused request waits for. */
    private void judgeTakenRoom(
            SiteState held, SiteState after, int bestChanged, boolean anyFell, Set<Long> admitted, int taker) {
        if (anyFell || bestChanged == Priorities.COUNT) {
            return;
        }

        // The room as it was, with what departures and channel changes have freed.
        SiteState rest = held;
        for (Watcher viewer : held.viewers()) {
            Watcher now = after.find(viewer.id());
            rest = now == null ? rest.without(viewer.id()) : rest;
            if (now != null && now.kbps() > 0 && viewer.kbps() == 0) {
                return; // pictures come before anyone's quality, and before any request
            }
        }
        int bestAdmitted = after.viewers().stream()
                .filter(v -> admitted.contains(v.id()))
                .mapToInt(Watcher::rank)
                .min()
                .orElse(bestChanged);
        boolean needsMore = after.stayKbps(bestAdmitted) > rest.stayKbps(bestAdmitted)
                && after.viewers().stream()
                        .anyMatch(v -> admitted.contains(v.id())
                                && after.stayKbps(v.rank())
                                        > (held.find(v.id()) == null
                                                        ? after.without(v.id())
                                                        : after.with(held.find(v.id())))
                                                .stayKbps(v.rank()));
        // Those whom the record has lowered to make room could as well have been lowered further, or elsewhere.
        SiteState unlowered = after;
        for (Watcher was : held.viewers()) {
            Watcher now = after.find(was.id());
            if (now != null && !admitted.contains(was.id()) && now.kbps() < was.kbps()) {
                unlowered = unlowered.with(was);
            }
        }
        if (!admitted.isEmpty() && !refused.isEmpty()) {
            judgeKeptRoom(rest.followingNoLink(), after.followingNoLink(), bestChanged);
        }
        for (Watcher viewer : after.viewers()) {
            Watcher claimant = claimant(viewer, CLAIM_AT_LEAST_MS, claimedLink(viewer));
            int tiers = viewer.rank() < bestChanged && viewer.kbps() > 0
                    ? rest.passedOverFor(claimant, 0) & rest.worthwhile(claimant)
                    : 0;
            if (tiers != 0
                    && Integer.bitCount(after.openTiers(after.ladder(viewer), v -> true))
                            < after.lineup().maxGroups()) {
                for (int left = tiers; left != 0; left &= left - 1) {
                    long loadKbps = unlowered.loadWith(claimant, Integer.numberOfTrailingZeros(left));

                    boolean isOpen = (after.openTiers(after.ladder(viewer), v -> v.rank() <= viewer.rank())
                                    & Integer.lowestOneBit(left))
                            != 0;
                    require(
                            !needsMore || isOpen || loadKbps <= after.budgetKbps(),
                            "its room was taken",
                            List.of(viewer, after.ladder(viewer).kbps(Integer.numberOfTrailingZeros(left))));
                }
                if (taker >= 0) {
                    int tier = Integer.numberOfTrailingZeros(tiers);
                    SiteState raised = after.with(viewer.at(after.ladder(viewer).kbps(tier)));
                    require(raised.stayKbps(taker + 1) <= after.budgetKbps(), "a lower priority rose first", viewer);
                }
            }
        }
    }

    /**
     * Whoever else a record moves, it opens no group for a lower priority with the room of a viewer that it leaves passed
     * over.
     */
    private void judgeRises(SiteState after, Set<Long> admitted, int taker) {
        for (Watcher viewer : after.viewers()) {
            Ladder ladder = after.ladder(viewer);
            if (viewer.rank() >= taker
                    || viewer.kbps() == 0
                    || admitted.contains(viewer.id())
                    || Integer.bitCount(after.openTiers(ladder, v -> true))
                            >= after.lineup().maxGroups()) {
                continue;
            }
            Watcher claimant = claimant(viewer, CLAIM_AT_LEAST_MS, claimedLink(viewer));
            int tiers = after.passedOverFor(claimant, 0) & after.worthwhile(claimant);
            if (tiers != 0) {
                SiteState raised = after.with(viewer.at(ladder.kbps(Integer.numberOfTrailingZeros(tiers))));
                require(raised.stayKbps(taker + 1) <= after.budgetKbps(), "a lower priority rose beside it", viewer);
            }
        }
    }

    /** A move into an open group spends nothing, but the group can then be closed only by undoing that move. */
    private void judgeRides(SiteState held, SiteState after, Set<Long> admitted) {
        RiseOracle rises = new RiseOracle(held, after, admitted);
        for (Watcher viewer : after.viewers()) {
            if (viewer.kbps() > 0 && !admitted.contains(viewer.id()) && rises.anyBelow(viewer.rank())) {
                Watcher claimant = claimant(viewer, CLAIM_AT_LEAST_MS, claimedLink(viewer));
                require(rises.lostBy(claimant) == 0, "a lower priority rose into its room", viewer);
            }
        }
    }

    private void judgeKeptRoom(SiteState rest, SiteState after, int bestChanged) {
        boolean tookRoom = after.fallenKbps(viewer -> true) > rest.fallenKbps(viewer -> true);
        for (Refused refusal : refused.values()) {
            int rank = refusal.viewer.rank();
            boolean couldFit =
                    after.fallenKbps(viewer -> viewer.rank() <= rank) + refusal.neededKbps <= after.budgetKbps();
            if (rank < bestChanged && nowMs < refusal.atMs + KEPT_MS && couldFit && tookRoom) {
                long lackedKbps = lackKbps(rest, refusal.viewer, refusal.neededKbps);
                boolean cameFree = lackedKbps <= 0 || lackedKbps < refusal.lackedKbps;
                require(
                        !cameFree || lackKbps(after, refusal.viewer, refusal.neededKbps) <= 0,
                        "its kept room was taken",
                        refusal);
            }
        }
    }

    /** How far over the budget the lowest tiers are with an asker's. A group that it can share is charged once. */
    private static long lackKbps(SiteState site, Watcher asker, long lowestKbps) {
        Watcher seated = asker.withLink(LinkState.NONE).at((int) lowestKbps);
        long apartKbps = site.floorKbps(viewer -> true) + lowestKbps;
        return Math.min(apartKbps, site.with(seated).floorKbps(viewer -> true)) - site.budgetKbps();
    }

    /** The lowest priority for whose sake a group was opened above a lowest tier, or -1. Others in it only ride along. */
    private static int lowestToOpenGroup(SiteState held, SiteState after) {
        int lowest = -1;
        for (Watcher viewer : after.loadKbps() > held.loadKbps() ? after.viewers() : List.<Watcher>of()) {
            Ladder ladder = after.ladder(viewer);
            int tier = ladder.bitOf(viewer.kbps());
            if ((tier & ~held.openTiers(ladder, v -> true) & ~ladder.reserved()) == 0) {
                continue;
            }
            boolean forAnother = after.audience(viewer.channel()).stream().anyMatch(member -> {
                Watcher before = held.find(member.id());
                boolean fell = before != null && before.channel() == member.channel() && before.kbps() > member.kbps();
                return member.kbps() == viewer.kbps()
                        && (fell
                                || member.rank() < viewer.rank()
                                || Integer.lowestOneBit(ladder.playable(member.device())) == tier);
            });
            if (!forAnother) {
                lowest = Math.max(lowest, viewer.rank());
            }
        }
        return lowest;
    }

    private void judgeRefusal(SiteState after, Watcher asker, Refusal refusal) {
        if (after.ladder(asker).playable(asker.device()) == 0) {
            return;
        }
        int lowest = Integer.lowestOneBit(after.ladder(asker).playable(asker.device()));
        require(
                refusal.getReason() == Reason.CONSOLIDATION
                        || refusal.getNeededKbps() == SiteState.costKbps(after.ladder(asker), lowest),
                "something else than its lowest tier is kept",
                refusal);
        require(
                asker.rank() > 0
                        || !after.lineup().mayPark(0)
                        || refusal.getReason() != Reason.BUDGET
                        || after.without(asker.id()).fallenKbps(other -> other.rank() == 0) + refusal.getNeededKbps()
                                > after.budgetKbps(),
                "refused although it could park others",
                refusal);
        long claimedKbps = claimedAbove(after, asker.rank());
        require(
                after.loadAdmitting(asker) + claimedKbps + reservedAbove(asker.rank()) > after.budgetKbps(),
                "refused although there was room",
                refusal);
    }

    /** The most that the passed-over viewers above a rank could use. */
    private long claimedAbove(SiteState site, int rank) {
        long kbps = 0;
        for (Watcher viewer : site.viewers()) {
            if (viewer.rank() < rank) {
                boolean lately =
                        nowMs - Math.max(newPlannerMs, movedMs.getOrDefault(viewer.id(), 0L)) < CLAIM_AT_MOST_MS;
                SiteState then = lastMeasured.get(viewer.id());
                Watcher last = then == null ? null : then.find(viewer.id());
                int link = last != null && site.shortfall(last, last.kbps()) == 0
                        ? LinkState.NONE
                        : LinkState.of(LinkState.NO_CEILING, 0);
                Watcher claimant = claimant(viewer, lately ? Long.MAX_VALUE : CLAIM_AT_MOST_MS, link);
                int tiers = viewer.kbps() == 0 ? site.options(viewer) : site.reachable(claimant, 0, 0);
                long floorKbps = viewer.kbps() == 0 ? site.floorKbps(other -> other.rank() <= viewer.rank()) : 0;
                int tier = viewer.kbps() == 0 ? Integer.lowestOneBit(tiers) : Integer.highestOneBit(tiers);
                int reserved = site.ladder(viewer).reserved();
                if (viewer.kbps() > 0 && (tier & reserved) != 0) {
                    // A lower tier is then the dearest. It counts if it is better, or if the link may not carry the
                    // reserved one.
                    tier = Integer.highestOneBit(
                            tiers & ~reserved & (viewer.isMeasured() ? site.worthwhile(viewer) : -1));
                }
                long tierKbps = SiteState.costKbps(site.ladder(viewer), tier);
                kbps += floorKbps + tierKbps <= site.budgetKbps() ? tierKbps : 0;
            }
        }
        return kbps;
    }

    private long reservedAbove(int rank) {
        return refused.values().stream()
                .filter(refusal -> refusal.viewer.rank() < rank)
                .mapToLong(Refused::neededKbps)
                .sum();
    }

    /** The least link by which a silent viewer's claim must be judged. */
    private int claimedLink(Watcher viewer) {
        SiteState then = viewer.isMeasured() ? null : lastMeasured.get(viewer.id());
        Watcher last = then == null ? null : then.find(viewer.id());
        // It was below its goal for budget, by its rate alone: old loss is no ground for a claim.
        if (last != null && then.lacksUplink(last) && then.lacksUplink(withoutLoss(last))) {
            return withoutLoss(last).link();
        }
        return lostKbps.containsKey(viewer.id()) ? LinkState.of(lostKbps.get(viewer.id()), 0) : LinkState.NONE;
    }

    /** A viewer that has been silent for less than {@code withinMs} claims what this link would carry. */
    private Watcher claimant(Watcher viewer, long withinMs, int link) {
        boolean claims = !viewer.isMeasured() && nowMs - silentSinceMs.getOrDefault(viewer.id(), nowMs) < withinMs;
        return claims ? viewer.withLink(link) : viewer;
    }

    private static Watcher asker(SiteState site, Refusal refusal, List<SiteRequest> requests) {
        SiteRequest request = requests.stream()
                .filter(asked -> asked.getRequestKey() == refusal.getRequestKey())
                .findFirst()
                .orElseThrow();
        int device = site.lineup().device(request.getDevice());
        return new Watcher(
                request.getViewer(),
                request.getChannel(),
                device,
                site.lineup().rankOn(request.getChannel(), Priorities.rank(request.getPriority())),
                request.getLink(),
                0);
    }

    private static void require(boolean holds, String finding, Object subject) {
        if (!holds) {
            throw new AssertionError(finding + ": " + subject);
        }
    }
}
