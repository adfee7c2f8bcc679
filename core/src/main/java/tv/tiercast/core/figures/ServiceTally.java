package tv.tiercast.core.figures;

import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.figures.ServiceCounts;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;

/** Counts refusals, and the times of requests and cuts, for one site or for many. */
public final class ServiceTally {
    /** No site can count so much between two reports, and a wrong figure must not overflow the fleet's. */
    private static final long MOST_AT_ONCE = 100_000_000;

    private record Kind(Reason reason, Priority priority) {}

    private final DurationTally requests = new DurationTally();
    private final DurationTally cuts = new DurationTally();
    private final Map<Kind, Long> refused = new LinkedHashMap<>();

    public DurationTally requests() {
        return requests;
    }

    public DurationTally cuts() {
        return cuts;
    }

    public void addRefusals(Reason reason, Priority priority, long count) {
        if (reason != Reason.UNRECOGNIZED && Priorities.isValid(priority)) {
            refused.merge(new Kind(reason, priority), credible(count), Long::sum);
        }
    }

    public void add(ServiceCounts counts) {
        counts.getRefusedList().forEach(each -> addRefusals(each.getReason(), each.getPriority(), each.getCount()));
        requests.add(counts.getRequests());
        cuts.add(counts.getCuts());
    }

    public ServiceCounts toMessage() {
        ServiceCounts.Builder counts =
                ServiceCounts.newBuilder().setRequests(requests.toMessage()).setCuts(cuts.toMessage());
        refused.forEach((kind, count) -> counts.addRefusedBuilder()
                .setReason(kind.reason)
                .setPriority(kind.priority)
                .setCount(count));
        return counts.build();
    }

    static long credible(long count) {
        return count < 0 || count > MOST_AT_ONCE ? 0 : count;
    }
}
