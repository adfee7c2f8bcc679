package tv.tiercast.checker.priority;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * A record with several requests is right only if they would be right one at a time. Its net effect can hide a wrong one:
 * a request frees the room that a viewer waits for, and a lower priority's takes it. So this looks for an order in which
 * each request fits, and none of a lower priority puts a waiting viewer's tier out of reach.
 */
final class RequestOrders {
    /** There are two to this power sets of requests to try for each viewer that waits. */
    private static final int ALWAYS_TRIED = 8;

    /** A larger record that takes more tries than this is judged only by its net effect. */
    private static final int MOST_TRIES = 1 << 17;

    private final PassedOver state;
    private final List<Placement> requests;
    private final List<Placement> moves;
    private final Int2LongOpenHashMap costsKbps = new Int2LongOpenHashMap(0);

    RequestOrders(Commit commit, PassedOver state) {

        this.state = state;
        this.moves = commit.placements().stream()
                .filter(move -> move.isMove()
                        && !(move.to().isForLink()
                                && move.to().kbps() <= move.from().kbps()))
                .toList();
        this.requests = commit.placements().stream()
                .filter(placement -> !placement.isMove())
                .toList();
    }

    boolean canBeTried(int waiting) {
        return !requests.isEmpty()
                && (requests.size() <= ALWAYS_TRIED || waiting * Math.pow(2, requests.size()) <= MOST_TRIES);
    }

    boolean hasRequestBelow(int priority) {
        return requests.stream()
                .anyMatch(request -> state.occupancy().priorityOf(request) > priority
                        && request.to().isMember());
    }

    /**
     * Whether some order takes no room from anyone of this priority, or no order can be seen to fit at all. That settles most
     * records, whose requests ride groups that are open anyway, without a look at those who wait.
     */
    boolean sparesAll(int priority) {
        return hasOrder((done, next) -> takesNoRoom(priority, done, next)) || !hasOrder((done, next) -> true);
    }

    /** Whether some order leaves this viewer's room alone. Ask only if {@link #sparesAll} is false. */
    boolean canSpare(ReplayedViewer viewer, Ceiling ceiling) {
        if (viewer.committed().isParked()
                || requests.stream().anyMatch(request -> request.viewer().equals(viewer))) {
            return true;
        }
        int priority = state.occupancy().priorityOf(viewer);
        return hasOrder((done, next) -> takesNoRoom(priority, done, next) || leavesRoom(viewer, ceiling, done, next));
    }

    /** As in {@link Takings}, a request takes none if it adds nothing to the least that the site can cost beside the priority. */
    private boolean takesNoRoom(int priority, int done, int next) {
        Placement request = requests.get(next);
        Squeeze floor = Squeeze.below(priority);
        return state.occupancy().priorityOf(request) <= priority
                || !request.to().isMember()
                || costKbps(done | 1 << next, floor) <= costKbps(done, floor);
    }

    private boolean leavesRoom(ReplayedViewer viewer, Ceiling ceiling, int done, int next) {
        int claimedKbps = (int) state.occupancy().without(notIn(done), () -> claimedKbps(viewer, ceiling));
        return claimedKbps == 0
                || state.occupancy()
                                .without(
                                        notIn(done | 1 << next),
                                        () -> state.hasUplinkFor(
                                                        viewer, ceiling.atMost(claimedKbps), state.squeezeFor(viewer))
                                                ? 1
                                                : 0)
                        == 1;
    }

    /** Room that the record's own moves have made for its requests was never the viewer's. What a weak link frees is. */
    private long claimedKbps(ReplayedViewer viewer, Ceiling ceiling) {
        int kbps = state.bestKbps(viewer, ceiling);
        if (kbps == 0) {
            return 0;
        }
        List<Placement> others =
                moves.stream().filter(move -> !move.viewer().equals(viewer)).toList();
        return state.occupancy().without(others, () -> state.bestKbps(viewer, ceiling.atMost(kbps)));
    }

    private interface Allowed {
        boolean test(int done, int next);
    }

    /** Sets of requests are bits. */
    private boolean hasOrder(Allowed allowed) {
        BitSet reached = new BitSet();
        reached.set(0);
        for (int done = 0; done >= 0; done = reached.nextSetBit(done + 1)) {
            for (int next = 0; next < requests.size(); next++) {
                int then = done | 1 << next;
                if (!reached.get(then) && fits(then) && allowed.test(done, next)) {
                    reached.set(then);
                }
            }
        }
        return reached.get((1 << requests.size()) - 1);
    }

    private boolean fits(int done) {
        return costKbps(done, Squeeze.EVERYONE) <= state.budgetKbps();
    }

    private long costKbps(int done, Squeeze squeeze) {
        return costsKbps.computeIfAbsent(
                done * Squeeze.COUNT + squeeze.index(),
                unused -> state.occupancy()
                        .without(notIn(done), () -> state.occupancy().costKbps(squeeze)));
    }

    private List<Placement> notIn(int done) {
        return IntStream.range(0, requests.size())
                .filter(i -> (done >> i & 1) == 0)
                .mapToObj(requests::get)
                .toList();
    }
}
