package tv.tiercast.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * What a site's next record must deal with.
 *
 * @param requests in order, from the ledger's {@code throughSeq + 1}. The record's {@code through_seq} says how many
 *     it settled. While the budget binds that is one, or none if the record has something else to do.
 * @param budget the budget that replaces the ledger's
 * @param mend what viewers really hold, if the agent holds records back
 * @param opening only in the record that fits a site as it is opened: the uplink before a standby's cut, if one stands
 */
public record Work(
        List<SiteRequest> requests,
        @Nullable Budget budget,
        @Nullable Mend mend,
        @Nullable UnheardCut opening) {
    public static final Work NONE = new Work(List.of(), null, null);

    public Work(List<SiteRequest> requests, @Nullable Budget budget, @Nullable Mend mend) {
        this(requests, budget, mend, null);
    }

    /** Places everyone anew, in a ledger that was put together from several, and may fit neither budget nor lineup. */
    public static Work opening(Budget budget, UnheardCut before) {
        return new Work(List.of(), budget, null, before);
    }

    public static Work of(List<SiteRequest> requests) {
        return new Work(requests, null, null);
    }

    public static Work of(Budget budget) {
        return new Work(List.of(), budget, null);
    }

    boolean isEmpty() {
        return requests.isEmpty() && budget == null && mend == null;
    }

    /** Says in a record that it deals with this work. */
    void describeIn(SiteRecord.Builder record) {
        if (budget != null) {
            record.setBudget(budget);
        }
        if (mend != null) {
            record.setMendId(mend.getId());
        }
        if (!requests.isEmpty()) {
            record.setThroughSeq(requests.get(requests.size() - 1).getSeq());
        }
    }

    /** Whether the ledger no longer tells the whole truth of who has what. */
    boolean upsets(Ledger ledger, Lineup lineup) {
        return mend != null || opening != null || !lineup.isThatOf(ledger);
    }

    /** Whether a mend starts from a table that this budget cuts. */
    boolean mendsCut(long budgetKbps) {
        return mend != null && mend.getUnheardCut().getLoadKbps() > budgetKbps;
    }

    Work withFirstRequests(int count) {
        return count == requests.size() ? this : new Work(requests.subList(0, count), budget, mend, opening);
    }
}
