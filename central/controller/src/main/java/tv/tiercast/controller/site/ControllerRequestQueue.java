package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * The owner's unsettled requests, by number. They may come twice, out of order, or before this replica has
 * applied the records that settle earlier ones. What does not fit is dropped, and the agent sends it again.
 */
final class ControllerRequestQueue {
    static final int MAX_REQUESTS = 8192;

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
                bySeq.put(request.getSeq(), new Waiting(request, Math.min(nowMs, sinceMs(request.getSeq()))));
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

    /** When the request with this number first came; {@link Long#MAX_VALUE} if it does not wait here. */
    long sinceMs(long seq) {
        Waiting waiting = bySeq.get(seq);
        return waiting == null ? Long.MAX_VALUE : waiting.sinceMs;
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
