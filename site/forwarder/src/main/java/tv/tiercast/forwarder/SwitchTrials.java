package tv.tiercast.forwarder;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.ledger.Change;

/**
 * Keeps a site's saved installs, and the answers behind them, in line while a switch that can say no tries them out. Those that
 * have gathered are tried together, and one by one if that fails. One that then fails alone is taken back.
 */
final class SwitchTrials {
    private record Turn(Install install, Runnable answer) {
        /** Whether its records' changes are all that it does to the switch, and no failed write can take it back. */
        boolean isPlain() {
            return !install.hasSnapshot()
                    && !InstallValidator.isEarlyCut(install)
                    && install.getRecordsList().stream()
                            .allMatch(record -> install.getChained() && !record.hasCohorts());
        }

        boolean needsTrial() {
            return isPlain() && install.getRecordsList().stream().anyMatch(InstallValidator::isDispensable);
        }

        List<Change> changes() {
            return install.getRecordsList().stream()
                    .flatMap(record -> record.getChangesList().stream())
                    .toList();
        }
    }

    private final ForwardedSite site;
    private final ForwarderOutbox outbox;
    private final Queue<Turn> turns = new ArrayDeque<>();
    private boolean underWay;

    /** So many of the first turns have failed together. */
    private int suspects;

    SwitchTrials(ForwardedSite site, ForwarderOutbox outbox) {
        this.site = site;
        this.outbox = outbox;
    }

    void add(Install accepted, Runnable answer) {
        turns.add(new Turn(accepted, answer));
        advance();
    }

    private void advance() {
        while (!underWay && !turns.isEmpty()) {
            if (turns.element().needsTrial() && site.deliversNextInstall()) {
                tryOut(turns.stream()
                        .takeWhile(Turn::isPlain)
                        .limit(suspects > 0 ? 1 : turns.size())
                        .toList());
            } else {
                answerNext();
            }
        }
    }

    private void tryOut(List<Turn> batch) {
        underWay = true;
        List<Change> changes =
                batch.stream().flatMap(turn -> turn.changes().stream()).toList();
        site.plane().tryOut(changes, taken -> {
            if (taken) {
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
