package tv.tiercast.lab.synthetic;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import tv.tiercast.protocol.site.SiteRequest;

/** A site's unsettled requests in order, each with the time at which it fell due. */
final class TimedRequests {
    private final List<SiteRequest> open = new ArrayList<>();
    private final LongArrayFIFOQueue dueNanos = new LongArrayFIFOQueue();
    private long settledSeq;

    int size() {
        return open.size();
    }

    void add(SiteRequest.Builder request, long due) {
        open.add(request.setSeq(settledSeq + open.size() + 1).build());
        dueNanos.enqueue(due);
    }

    List<SiteRequest> after(long seq, int most) {
        int first = (int) (seq - settledSeq);
        return first >= open.size() ? List.of() : open.subList(first, Math.min(open.size(), first + most));
    }

    /** Returns how many it has settled. */
    int settle(long throughSeq, ObjLongConsumer<SiteRequest> onSettled) {
        int count = (int) Math.max(0, throughSeq - settledSeq);
        List<SiteRequest> settled = open.subList(0, count);
        settled.forEach(request -> onSettled.accept(request, dueNanos.dequeueLong()));
        settled.clear();
        settledSeq += count;
        return count;
    }

    /** Each opening starts the numbers again. */
    void renumber() {
        long before = settledSeq;
        open.replaceAll(
                request -> request.toBuilder().setSeq(request.getSeq() - before).build());
        settledSeq = 0;
    }
}
