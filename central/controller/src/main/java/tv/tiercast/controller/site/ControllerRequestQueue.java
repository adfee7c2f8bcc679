package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * The owner's unsettled requests, by number. They may come twice, out of order, or before this replica has
 * applied the records that settle earlier ones. What does not fit is dropped, and the agent sends it again.
 */
final class ControllerRequestQueue {
    static final int MAX_REQUESTS = 8192;

    /**
     * How long a join or channel change of each rank may wait to be planned. Under a steady overload the wait settles at the
     * limit of the lowest priority that is being refused, so that higher ones never reach theirs.
     */
    private static final long[] MAX_WAIT_MS = {2_200, 1_800, 1_400, 1_000};

    /** {@code sinceMs} is when its first copy came. */
    private record Waiting(SiteRequest request, long sinceMs) {}

    private final Long2ObjectOpenHashMap<Waiting> bySeq = new Long2ObjectOpenHashMap<>(4);
    private long throughSeq;

    ControllerRequestQueue(long throughSeq) {
        this.throughSeq = throughSeq;
    }

    void addAll(List<SiteRequest> requests, long nowMs) {
        for (SiteRequest request : requests) {
            if (request.getSeq() > throughSeq && request.getSeq() <= throughSeq + MAX_REQUESTS) {
                Waiting earlier = bySeq.get(request.getSeq());
                bySeq.put(request.getSeq(), new Waiting(request, earlier == null ? nowMs : earlier.sinceMs));
            }
        }
    }

    void settleThrough(long seq) {
        for (long settled = throughSeq + 1; settled <= seq && !bySeq.isEmpty(); settled++) {
            bySeq.remove(settled);
        }
        throughSeq = seq;
    }

    boolean hasAfter(long seq) {
        return bySeq.containsKey(seq + 1);
    }

    /** The requests straight after {@code seq} that have waited too long, not counting time before {@code fromMs}. A departure never has. */
    List<SiteRequest> overdueAfter(long seq, long fromMs, long nowMs) {
        List<SiteRequest> overdue = new ArrayList<>(0);
        for (Waiting next = bySeq.get(seq + 1); next != null; next = bySeq.get(seq + 1 + overdue.size())) {
            int rank = Priorities.rankOrLowest(next.request.getPriority());
            if (next.request.getChannel() == 0 || nowMs - Math.max(fromMs, next.sinceMs) < MAX_WAIT_MS[rank]) {
                break;
            }
            overdue.add(next.request);
        }
        return overdue;
    }

    int size() {
        return bySeq.size();
    }

    /** The requests that follow {@code seq}, in order and without a gap. They stay in the queue. */
    List<SiteRequest> after(long seq, int most) {
        List<SiteRequest> next = new ArrayList<>(Math.min(most, bySeq.size()));
        while (next.size() < most) {
            Waiting waiting = bySeq.get(seq + 1 + next.size());
            if (waiting == null) {
                break;
            }
            next.add(waiting.request);
        }
        return next;
    }
}
