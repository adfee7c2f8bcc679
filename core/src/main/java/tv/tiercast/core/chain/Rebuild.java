package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptStep;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * Makes a site's ledgers from what a replica has stored unread. Openings, queries, the history and the replica's own
 * snapshots all come from here. A step gets the checks that a forwarder makes, so one that fails them was never delivered.
 * It is left out with all that follows it, up to the next opening.
 */
public final class Rebuild {
    /** Hears of each delivered step. It changes and keeps no ledger. */
    public interface Watcher {
        Watcher NONE = new Watcher() {};

        default void onStart(SiteSnapshot snapshot) {}

        /** The record has a change for each viewer that it moves, and about the time of its delivery. */
        default void onRecord(SiteRecord inRows, Ledger before) {}

        default void onOpening(ChainStep opening, KeptStep kept, Ledger before, Ledger opened) {}
    }

    private final StoredChain stored;
    private Ledger delivered;
    private @Nullable Chain chain;
    private @Nullable String flaw;
    private @Nullable String miscount;

    /** It throws nothing, whatever a site has put in the steps. */
    public Rebuild(StoredChain stored, Watcher watcher) {
        this.stored = stored;
        try {
            SiteSnapshot snapshot = SiteSnapshot.parseFrom(stored.getSnapshot());
            delivered = Ledger.fromSnapshot(snapshot);
            watcher.onStart(snapshot);
            for (ByteString page : stored.getDeliveredList()) {
                CodedInputStream steps = page.newCodedInput();
                while (!steps.isAtEnd()) {
                    take(steps.readMessage(KeptStep.parser(), ExtensionRegistryLite.getEmptyRegistry()), watcher);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e); // a replica has encoded all of it
        }
    }

    public Rebuild(StoredChain stored) {
        this(stored, Watcher.NONE);
    }

    /** The ledger after the delivered steps. */
    public Ledger delivered() {
        return delivered;
    }

    /** That ledger, and the tail on top of it. */
    public Chain chain() {
        if (chain == null) {
            chain = new Chain(delivered);
            for (ByteString encoded : stored.getTailList()) {
                try {
                    ChainStep step = Steps.parse(encoded);
                    if (step.hasRecord()) {
                        StepLimits.checkOn(chain.parentOf(step.getRecord()), step.getRecord());
                    }
                    chain.add(step);
                } catch (RuntimeException neverDelivered) {
                    // Later records lack their parent, unless they void this one.
                }
            }
        }
        return chain;
    }

    /** Why the delivered steps end early, or are not what their counts say; null if all is well. */
    public @Nullable String flaw() {
        return flaw != null ? flaw : miscount;
    }

    /** A record that follows the ledger, with a change for each viewer that it moves. It throws if that is past a limit. */
    public static SiteRecord inRows(Ledger before, SiteRecord record) {
        StepLimits.checkOn(before, record);
        return record.hasCohorts()
                ? CutRecord.applyTo(Chain.copyBefore(before, record.getVersion()), record)
                        .inRows(before)
                : record;
    }

    private void take(KeptStep next, Watcher watcher) {
        try {
            ChainStep step = Steps.parse(next.getStep());
            if (step.hasOpening()) {
                Ledger opened = Ledger.fromSnapshot(step.getOpening());
                watcher.onOpening(step, next, delivered, opened);
                delivered = opened;
                flaw = null;
                miscount = null;
            } else if (flaw == null) {
                takeRecord(step, next.getLateWallMs(), watcher);
            }
            if (flaw == null && isMiscounted(step, delivered)) {
                miscount = "version " + Steps.versionOf(step) + " is miscounted";
            }
        } catch (RuntimeException e) {
            flaw = flaw != null ? flaw : "the step after version " + delivered.version() + ": " + e.getMessage();
        }
    }

    private static boolean isMiscounted(ChainStep step, Ledger after) {
        return after.size() != step.getCounts().getViewers()
                || after.loadKbps() != step.getCounts().getLoadKbps();
    }

    /** A step is applied whole or not at all, so that the outcome does not depend on where a replica has folded. */
    private void takeRecord(ChainStep step, long lateWallMs, Watcher watcher) {
        SiteRecord record = step.getRecord();
        if (record.getParent() != delivered.version()) {
            throw new BrokenRuleException(BrokenRule.UNKNOWN_PARENT, "it does not follow " + delivered.version());
        }
        StepLimits.checkOn(delivered, record);
        if (Steps.needsCopy(record)) {
            Ledger after = new Ledger(delivered);
            CutRecord cut = Chain.apply(after, record);
            if (isMiscounted(step, after)) {
                // The site's quota has charged it for this copy by its counts.
                throw new BrokenRuleException(BrokenRule.UNFIT_STEP, "it is miscounted");
            }
            watcher.onRecord(Steps.dated(cut == null ? record : cut.inRows(delivered), lateWallMs), delivered);
            delivered = after;
        } else {
            delivered.check(List.of(record));
            watcher.onRecord(Steps.dated(record, lateWallMs), delivered);
            delivered.applyChecked(record);
        }
    }
}
