package tv.tiercast.forwarder;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Keeps a site's saved installs, and the answers behind them, in line while a switch that can say no tries them out. Those that
 * have gathered are tried together, and one by one if that fails. One that then fails alone is taken back.
 */
final class SwitchTrials {
    private record Turn(Install install, Runnable answer) {}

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

    void add(Install accepted, Runnable answer) {
        turns.add(new Turn(accepted, answer));
        advance();
    }

    private void advance() {
        while (!underWay && !turns.isEmpty()) {
            if (needsTrial(turns.element().install) && !site.validator().isNextTakenBack()) {
                tryOut(turns.stream()
                        .takeWhile(turn -> isPlain(turn.install))
                        .limit(suspects > 0 ? 1 : turns.size())
                        .toList());
            } else {
                answerNext();
            }
        }
    }

    private void tryOut(List<Turn> batch) {
        underWay = true;
        List<SiteRecord> records = batch.stream()
                .flatMap(turn -> turn.install.getRecordsList().stream())
                .toList();
        List<Change> changes = records.stream()
                .flatMap(record -> record.getChangesList().stream())
                .toList();
        site.plane().tryOut(changes, taken -> {
            if (taken) {
                saveTaken.accept(records.get(records.size() - 1).getVersion());
                batch.forEach(turn -> answerNext());
            } else if (suspects > 0) {
                site.onSwitchRefusal();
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
