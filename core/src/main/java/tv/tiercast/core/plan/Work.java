package tv.tiercast.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.draft.RequestReports;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * What a site's next record must deal with.
 *
 * @param requests in order, from the ledger's {@code throughSeq + 1}. The record's {@code through_seq} says how many
 *     it settled. While the budget binds that is one, or a run that takes no uplink, or none if the record has something else to do.
 * @param budget the budget that replaces the ledger's
 * @param opening only in the record that fits a site as it is opened: the uplink before a standby's cut, if one stands
 * @param frugal whether a viewer that is admitted while the budget binds stays in its cheapest seat until a review
 * @param mostRiders while the budget binds, how many requests other than renewals may share the record
 */
public record Work(
        List<SiteRequest> requests,
        @Nullable Budget budget,
        @Nullable UnheardCut opening,
        boolean frugal,
        int mostRiders) {
    public static final Work NONE = new Work(List.of(), null);

    public Work(List<SiteRequest> requests, @Nullable Budget budget) {
        this(requests, budget, Integer.MAX_VALUE);
    }

    public Work(List<SiteRequest> requests, @Nullable Budget budget, int mostRiders) {
        this(requests, budget, null, false, mostRiders);
    }

    /** Places everyone anew, in a ledger that was put together from several, and may fit neither budget nor lineup. */
    public static Work opening(Budget budget, UnheardCut before) {
        return new Work(List.of(), budget, before, false, 0);
    }

    public static Work of(List<SiteRequest> requests) {
        return new Work(requests, null);
    }

    public static Work of(Budget budget) {
        return new Work(List.of(), budget);
    }

    public static Work frugal(SiteRequest request) {
        return new Work(List.of(request), null, null, true, 1);
    }

    /** The same, without what its requests say of their viewers' links. */
    public Work unmeasured() {
        return new Work(requests.stream().map(RequestReports::leftOutOf).toList(), budget, opening, frugal, mostRiders);
    }

    public boolean isEmpty() {
        return requests.isEmpty() && budget == null;
    }

    /** Says in a record that it deals with this work. */
    void describeIn(SiteRecord.Builder record) {
        if (budget != null) {
            record.setBudget(budget);
        }

        if (!requests.isEmpty()) {
            record.setThroughSeq(requests.get(requests.size() - 1).getSeq());
        }
    }

    /** Whether the ledger no longer tells the whole truth of who has what. */
    boolean upsets(Ledger ledger, Lineup lineup) {
        return opening != null || !lineup.isThatOf(ledger);
    }

    Work withBudget(Budget other) {
        return new Work(requests, other, opening, frugal, mostRiders);
    }

    Work withFirstRequests(int count) {
        return count == requests.size()
                ? this
                : new Work(requests.subList(0, count), budget, opening, frugal, mostRiders);
    }
}
