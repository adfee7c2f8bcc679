package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** The replicated part of a site: its ledger, and what follows from the records applied to it. */
public final class SiteLog {
    private static final int FORMER_CLOCKS = 16;

    private final ViewerHistory history = new ViewerHistory();
    private final LongArrayList formerClockIds = new LongArrayList();
    private Ledger ledger;

    private long budgetVersion;
    private long mendId;

    public SiteLog(int site) {
        ledger = new Ledger(site);
    }

    /** Takes the site's own ledger in place of an older one. */
    void adopt(SiteSnapshot snapshot) {
        ledger = Ledger.fromSnapshot(snapshot);
        budgetVersion = ledger.version();
    }

    /** Throws what {@link Ledger#apply} throws. */
    void apply(SiteRecord record) {
        long clockIdBefore = ledger.owner().getClockId();
        ledger.apply(record);
        if (record.hasOwner()) {
            retire(clockIdBefore);
        }
        if (record.hasBudget()) {
            budgetVersion = record.getVersion();
        }
        mendId = Math.max(mendId, record.getMendId());
        history.add(record, ledger.size());
    }

    public Ledger ledger() {
        return ledger;
    }

    /** The version from which the ledger has had its present budget. */
    long budgetVersion() {
        return budgetVersion;
    }

    /** The owner's newest mend that has been answered. */
    long mendId() {
        return mendId;
    }

    boolean isOwned() {
        return ledger.owner().getEpoch() != 0;
    }

    boolean isOwner(long clockId) {
        return isOwned() && ledger.owner().getClockId() == clockId;
    }

    /** A clock never owns a site twice: its requests would be numbered, and carried out, again. */
    boolean wasOwner(long clockId) {
        return formerClockIds.contains(clockId);
    }

    List<ViewerEvent> story(long viewer) {
        return history.story(viewer);
    }

    private void retire(long clockId) {
        mendId = 0;
        formerClockIds.add(clockId);
        if (formerClockIds.size() > FORMER_CLOCKS) {
            formerClockIds.removeLong(0);
        }
    }
}
