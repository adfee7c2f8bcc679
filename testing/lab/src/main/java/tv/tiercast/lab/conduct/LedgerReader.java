package tv.tiercast.lab.conduct;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.runtime.SiteSet;

/** Reads every site's ledger from the controllers into the history, a few at a time. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerReader {
    private static final int AT_ONCE = 8;
    private static final int MOST_FAILURES = 40;

    private final OperatorSeat seat;
    private final RunLog log;
    private final Queue<Integer> unread = new ArrayDeque<>();
    private final CompletableFuture<Integer> done = new CompletableFuture<>();
    private int reading;
    private int failures;

    private LedgerReader(OperatorSeat seat, RunLog log) {
        this.seat = seat;
        this.log = log;
    }

    /** Completes, on the log's loop, with the number of ledgers that could not be read. */
    static CompletableFuture<Integer> readAll(SiteSet sites, OperatorSeat seat, RunLog log) {
        LedgerReader reader = new LedgerReader(seat, log);
        sites.stream().forEach(reader.unread::add);
        reader.readMore();
        return reader.done;
    }

    private void readMore() {
        while (reading < AT_ONCE && failures < MOST_FAILURES && !unread.isEmpty()) {
            int site = unread.remove();
            reading++;
            seat.ledger(site)
                    .whenCompleteAsync(
                            (ledger, failure) -> {
                                reading--;
                                if (ledger != null) {
                                    log.write(RunEvent.newBuilder().setLedger(ledger));
                                } else {
                                    failures++;
                                    unread.add(site);
                                }
                                readMore();
                            },
                            log.loop());
        }
        if (reading == 0) {
            done.complete(unread.size());
        }
    }
}
