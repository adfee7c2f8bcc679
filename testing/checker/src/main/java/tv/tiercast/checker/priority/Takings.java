package tv.tiercast.checker.priority;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.ReplayedViewer;

/** What one record gave of a link to the priorities below a given one, and whether that was room which a viewer waits for. */
final class Takings {
    /** Without the takers, the viewer could have had that tier. */
    record Loss(ReplayedViewer viewer, int kbps, List<Placement> takers) {}

    private final Commit commit;
    private final PassedOver state;
    private final Occupancy occupancy;
    private final List<Placement> admissions;
    private final List<Placement> gains;

    /** The admissions add to the least that the site can cost while the priority keeps its groups. */
    private final boolean raisedFloor;

    /** The lower priorities together spend more: at all, and beyond their lowest tiers. */
    private final boolean spentMore;

    private final boolean spentAboveFloor;

    /** The lowest priority for whose sake a group above a lowest tier was opened; 0 if none was. */
    private final int lowestOpener;

    Takings(Commit commit, int priority, PassedOver state) {
        this.commit = commit;
        this.state = state;
        this.occupancy = state.occupancy();
        List<Placement> lower = select(
                commit.placements(),
                taker ->
                        occupancy.priorityOf(taker) > priority && taker.viewer().isBehind(occupancy.link()));
        admissions = select(lower, taker -> !taker.isMove() && taker.to().kbps() > 0);
        gains = select(lower, this::gains);
        Squeeze floor = Squeeze.below(priority);
        long growthKbps = growthKbps(gains, Squeeze.NOBODY);
        raisedFloor = growthKbps(admissions, floor) > 0;
        spentMore =
                growthKbps > 0 && growthKbps(select(lower, taker -> taker.to().isMember()), Squeeze.NOBODY) > 0;
        lowestOpener = spentMore ? lowestOpener() : 0;
        spentAboveFloor = lowestOpener != 0 && growthKbps > growthKbps(gains, floor);
    }

    boolean isEmpty() {
        return !raisedFloor && !spentMore;
    }

    /**
     * Finds a viewer whose room was taken: for good, by a newcomer's lowest tier, or so that someone must be lowered to give
     * it back. Leaving the slate comes before any shortfall, so it takes room only from the parked.
     */
    Optional<Loss> from(Map<ReplayedViewer, Ceiling> waiting) {
        return find(waiting, viewer -> raisedFloor && !viewer.committed().isParked(), admissions, true)
                .or(() -> find(
                        waiting, viewer -> viewer.committed().isParked() ? spentMore : spentAboveFloor, gains, false));
    }

    private Optional<Loss> find(
            Map<ReplayedViewer, Ceiling> waiting,
            Predicate<ReplayedViewer> exposed,
            List<Placement> takers,
            boolean forGood) {
        Map<ReplayedViewer, Ceiling> claims = new LinkedHashMap<>(waiting);
        claims.keySet().removeIf(exposed.negate());
        // A claim must have stood before the record's moves, and must still stand after those of higher priorities.
        narrow(claims, takers);
        narrow(
                claims,
                select(commit.placements(), other -> other.to().isMember() && !claims.containsKey(other.viewer())));
        return claims.entrySet().stream()
                .filter(claim -> !state.hasUplinkFor(
                        claim.getKey(),
                        claim.getValue(),
                        forGood ? state.squeezeFor(claim.getKey()) : spareTakers(claim.getKey())))
                .map(claim -> new Loss(claim.getKey(), claim.getValue().kbps(), takers))
                .findFirst();
    }

    /** Those who rose must be able to keep their tiers. Priorities below them all are still to be lowered for the claim. */
    private Squeeze spareTakers(ReplayedViewer claimant) {
        return claimant.committed().isParked() ? Squeeze.NOBODY : Squeeze.below(lowestOpener);
    }

    /** A group is opened for the highest priority in it. The others ride along, as do those who enter an open group. */
    private int lowestOpener() {
        return select(gains, this::isAboveLowest).stream()
                .collect(Collectors.groupingBy(
                        taker -> List.of(taker.to().channel(), taker.to().kbps())))
                .values()
                .stream()
                .filter(group -> growthKbps(group, Squeeze.NOBODY) > 0)
                .mapToInt(group -> group.stream()
                        .mapToInt(taker -> occupancy.priorityOf(taker))
                        .min()
                        .orElseThrow())
                .max()
                .orElse(0);
    }

    /** Cuts each claim down to the best tier that the viewer could have without these placements. */
    private void narrow(Map<ReplayedViewer, Ceiling> claims, List<Placement> undone) {
        if (!claims.isEmpty()) {
            occupancy.without(undone, () -> {
                claims.replaceAll((viewer, ceiling) -> new Ceiling(state.bestKbps(viewer, ceiling), ceiling.lossPpm()));
                return claims.size();
            });
            claims.values().removeIf(ceiling -> ceiling.kbps() == 0);
        }
    }

    /** It gets a dearer tier, or a better one. */
    private boolean gains(Placement taker) {
        int hadKbps = taker.isMove() ? commit.mostHadKbps(taker) : 0;
        int kbps = taker.to().kbps();
        return kbps > hadKbps
                || (kbps < hadKbps
                        && !occupancy.menu(taker.viewer(), taker.to().channel()).lowers(hadKbps, kbps));
    }

    private boolean isAboveLowest(Placement taker) {
        return taker.to().kbps()
                > occupancy.menu(taker.viewer(), taker.to().channel()).lowestKbps();
    }

    private long growthKbps(List<Placement> placements, Squeeze squeeze) {
        return placements.isEmpty()
                ? 0
                : occupancy.costKbps(squeeze) - occupancy.without(placements, () -> occupancy.costKbps(squeeze));
    }

    private static List<Placement> select(List<Placement> placements, Predicate<Placement> wanted) {
        return placements.stream().filter(wanted).toList();
    }
}
