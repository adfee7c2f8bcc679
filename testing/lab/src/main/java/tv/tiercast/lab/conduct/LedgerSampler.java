package tv.tiercast.lab.conduct;

import java.util.concurrent.TimeUnit;
import tv.tiercast.checker.history.LedgerSample;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Reads the sites' ledgers in turn during a run, since TLS hides the controllers' receipts from the checker. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerSampler {
    private static final long LEAST_PAUSE_MS = 200;

    /** Keeps the reads from weighing on the run's figures. */
    private static final int VIEWERS_PER_MS = 3;

    private final OperatorSeat seat;
    private final RunLog log;
    private final int sites;
    private final long endUs;

    private LedgerSampler(OperatorSeat seat, RunLog log, int sites, long endUs) {
        this.seat = seat;
        this.log = log;
        this.sites = sites;
        this.endUs = endUs;
    }

    /** Only a fault can lose a record, so a run without one is left in peace. */
    static void start(Scenario scenario, OperatorSeat seat, RunLog log, long startUs) {
        long endUs = startUs + Math.round(scenario.durationS() * 1e6);
        if (!FaultPlayer.faultsOf(scenario).isEmpty()) {
            log.at(startUs, () -> new LedgerSampler(seat, log, scenario.sites().count(), endUs).read(0));
        }
    }

    private void read(int site) {
        long sentUs = log.nowUs();
        seat.ledger(site)
                .whenCompleteAsync(
                        (ledger, failure) -> {
                            if (log.nowUs() >= endUs) {
                                return;
                            }
                            if (ledger != null) {
                                record(ledger, sentUs);
                            }
                            long pauseMs = Math.max(
                                    LEAST_PAUSE_MS, ledger == null ? 0 : ledger.getViewerCount() / VIEWERS_PER_MS);
                            log.loop().schedule(pauseMs, TimeUnit.MILLISECONDS, () -> read((site + 1) % sites));
                        },
                        log.loop());
    }

    private void record(SiteSnapshot ledger, long sentUs) {
        LedgerSample.Builder sample = LedgerSample.newBuilder()
                .setSite(ledger.getSite())
                .setSentUs(sentUs)
                .setVersion(ledger.getVersion());
        ledger.getUnconfirmedList().forEach(move -> sample.addUnconfirmed(move.getViewer()));
        log.write(RunEvent.newBuilder().setLedgerSample(sample));
    }
}
