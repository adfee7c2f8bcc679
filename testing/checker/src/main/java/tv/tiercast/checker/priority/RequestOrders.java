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

    RequestOrders(Commit commit, PassedOver state) {
        this.state = state;
        this.requests = commit.placements().stream()
                .filter(placement -> !placement.isMove())
                .toList();
    }

    boolean canBeTried(int waiting) {
        return requests.size() > 1
                && (requests.size() <= ALWAYS_TRIED || waiting * Math.pow(2, requests.size()) <= MOST_TRIES);
    }

    boolean hasRequestBelow(int priority) {
        return requests.stream()
                .anyMatch(request ->
                        request.viewer().priority() > priority && request.to().isMember());
    }

    /** Whether some order leaves this viewer's room alone, or no order can be seen to fit at all. */
    boolean canSpare(ReplayedViewer viewer, Ceiling ceiling) {
        if (viewer.committed().isParked()
                || requests.stream().anyMatch(request -> request.viewer().equals(viewer))) {
            return true;
        }
        long[] tiersKbps = IntStream.range(0, 1 << requests.size())
                .mapToLong(done -> state.occupancy().without(notIn(done), () -> state.bestKbps(viewer, ceiling)))
                .toArray();
        return hasOrder((done, next) -> requests.get(next).viewer().priority() <= viewer.priority()
                        || !requests.get(next).to().isMember()
                        || tiersKbps[done] == 0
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
        return state.occupancy().without(notIn(done), () -> state.occupancy().costKbps(Squeeze.EVERYONE))
                <= state.budgetKbps();
    }

    private List<Placement> notIn(int done) {
        return IntStream.range(0, requests.size())
                .filter(i -> (done >> i & 1) == 0)
                .mapToObj(requests::get)
                .toList();
    }
}
