package tv.tiercast.checker.priority;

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

    /** Whether some order leaves this viewer's room alone, or no order can be seen to fit at all. */
    boolean canSpare(ReplayedViewer viewer, Ceiling ceiling) {
        if (viewer.committed().isParked()
                || requests.stream().anyMatch(request -> request.viewer().equals(viewer))) {
            return true;
        }
        // As in Takings, a request that adds nothing to this takes no room.
        Squeeze floor = Squeeze.below(state.occupancy().priorityOf(viewer));
        long[] tiersKbps = IntStream.range(0, 1 << requests.size())
                .mapToLong(done -> state.occupancy().without(notIn(done), () -> claimedKbps(viewer, ceiling)))
                .toArray();
        return hasOrder((done, next) -> state.occupancy().priorityOf(requests.get(next))
                                <= state.occupancy().priorityOf(viewer)
                        || !requests.get(next).to().isMember()
                        || tiersKbps[done] == 0
                        || costKbps(done | 1 << next, floor) <= costKbps(done, floor)
                        || state.occupancy()
                                        .without(
                                                notIn(done | 1 << next),
                                                () -> state.hasUplinkFor(
                                                                viewer,
                                                                ceiling.atMost((int) tiersKbps[done]),
                                                                state.squeezeFor(viewer))
                                                        ? 1
                                                        : 0)
                                == 1)
                || !hasOrder((done, next) -> true);
    }

    /** Room that the record's own moves have made for its requests was never the viewer's. What a weak link frees is. */
    private long claimedKbps(ReplayedViewer viewer, Ceiling ceiling) {
        int kbps = state.bestKbps(viewer, ceiling);
        List<Placement> others =
                moves.stream().filter(move -> !move.viewer().equals(viewer)).toList();
        return kbps == 0 ? 0 : state.occupancy().without(others, () -> state.bestKbps(viewer, ceiling.atMost(kbps)));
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
        return state.occupancy().without(notIn(done), () -> state.occupancy().costKbps(squeeze));
    }

    private List<Placement> notIn(int done) {
        return IntStream.range(0, requests.size())
                .filter(i -> (done >> i & 1) == 0)
                .mapToObj(requests::get)
                .toList();
    }
}
