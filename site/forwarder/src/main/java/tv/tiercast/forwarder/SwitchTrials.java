package tv.tiercast.forwarder;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.forwarder.plane.DataPlane.Verdict;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Keeps a site's saved installs, and the answers behind them, in line while a switch that can say no tries them out. Those that
 * have gathered are tried together, and one by one if that fails. One that then fails alone is taken back. One that has
 * ceased to fit the link goes together with the cut behind it, or else is taken back too.
 */
final class SwitchTrials {
    /** {@code linkKbps} is the link's reading when it came. */
    private record Turn(Install install, InstallValidator.@Nullable Accepted saved, long linkKbps, Runnable answer) {
        boolean canShareAnOrder() {
            return isPlain(install) || (saved != null && install.getChained() && !install.hasSnapshot());
        }

        List<SiteRecord> inRows() {
            return saved == null ? install.getRecordsList() : saved.inRows();
        }
    }

    private final ForwardedSite site;
    private final ForwarderOutbox outbox;
    private final LongConsumer saveTaken;
    private final Queue<Turn> turns = new ArrayDeque<>();
    private boolean underWay;

    /** So many of the first turns have failed together. */
    private int suspects;

    /** @param saveTaken logs that the switch has the records through this version */
    SwitchTrials(ForwardedSite site, ForwarderOutbox outbox, LongConsumer saveTaken) {
        this.saveTaken = saveTaken;
        this.site = site;
        this.outbox = outbox;
    }

    static boolean needsTrial(Install accepted) {
        return isPlain(accepted) && accepted.getRecordsList().stream().anyMatch(InstallValidator::isDispensable);
    }

    /** Whether its records' changes are all that it does to the switch, and no failed write can take it back. */
    private static boolean isPlain(Install install) {
        return !install.hasSnapshot()
                && !InstallValidator.isEarlyCut(install)
                && install.getRecordsList().stream().allMatch(record -> install.getChained() && !record.hasCohorts());
    }

    void add(Install accepted, InstallValidator.@Nullable Accepted saved, Runnable answer) {
        turns.add(new Turn(accepted, saved, site.linkKbps(), answer));
        advance();
    }

    private void advance() {
        while (!underWay && !turns.isEmpty()) {
            if (needsTrial(turns.element().install) && !site.validator().isNextTakenBack()) {
                tryOut(suspects > 0 ? List.of(turns.element()) : gathered());
            } else {
                answerNext();
            }
        }
    }

    private List<Turn> gathered() {
        return turns.stream().takeWhile(Turn::canShareAnOrder).toList();
    }

    private void tryOut(List<Turn> batch) {
        underWay = true;
        List<SiteRecord> records =
                batch.stream().flatMap(turn -> turn.inRows().stream()).toList();
        List<Change> changes = records.stream()
                .flatMap(record -> record.getChangesList().stream())
                .toList();
        // The owner answers for a reading that it could know, and would only send the same again.
        LongSupplier mostKbps = () -> site.linkKbps() < batch.get(0).linkKbps ? site.linkKbps() : Long.MAX_VALUE;
        site.plane().tryOut(changes, mostKbps, verdict -> {
            if (verdict == Verdict.TAKEN) {
                saveTaken.accept(records.get(records.size() - 1).getVersion());
                batch.forEach(turn -> answerNext());
            } else if (verdict == Verdict.TOO_WIDE && gathered().size() > batch.size()) {
                tryOut(gathered());
                return;
            } else if (verdict == Verdict.TOO_WIDE) {
                site.takeBack(Rejected.Cause.LINK_SHRANK);
            } else if (suspects > 0) {
                site.takeBack(Rejected.Cause.SWITCH_REFUSED);
            } else {
                suspects = batch.size();
            }
            underWay = false;
            advance();
            outbox.flush();
        });
    }

    private void answerNext() {
        suspects = Math.max(0, suspects - 1);
        turns.remove().answer.run();
    }
}
