package tv.tiercast.core.plan;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * How the planner's work grows with a site, which is alone and so has warm caches. It runs only when named with {@code -Dtest}.
 * {@code -Dviewers} and {@code -Dpercent} (the budget's share of need) take lists.
 */
class SiteSizeBenchmark {

    private static final int REQUESTS = Integer.getInteger("requests", 20_000);
    /** In each half second of a calm evening, one viewer in so many changes channel, and as many have a new link state. */
    private static final int VIEWERS_PER_CHANGE = 360;

    private static final class Evening {
        final Crowd crowd = new Crowd(Lineup.builtIn(), Long.getLong("seed", 1));
        final Timings cuts = new Timings();
        final Timings changes = new Timings();
        final Timings surveys = new Timings();
        final Timings voids = new Timings();
        final TestSite site;

        Evening(int viewers) {
            site = crowd.site(0, viewers);
        }

        Evening play(int percent) {
            time(cuts, Work.of(Budgets.of(site.needKbps() * percent / 100)));
            int perSurvey = 1 + site.ledger.size() / VIEWERS_PER_CHANGE;
            for (int request = 1; request <= REQUESTS; request++) {
                time(changes, Work.of(List.of(crowd.zap(site))));
                if (request % perSurvey == 0) {
                    survey(perSurvey);
                }
                if (request % (REQUESTS / 10) == 0) {
                    voidOneRecord();
                }
            }
            return this;
        }

        private void survey(int newStates) {
            for (int i = 0; i < newStates; i++) {
                int slot = crowd.random.nextInt(site.ledger.size());
                site.report(site.ledger.viewer(slot), crowd.link(site.ledger.device(slot)));
            }
            site.nowMs += 500;
            site.takeSurvey();
            time(surveys, Work.NONE);
        }

        private void voidOneRecord() {
            Ledger delivered = new Ledger(site.ledger);
            Work change = Work.of(List.of(crowd.zap(site)));
            site.settle(change);
            site.voidTo(delivered);
            time(voids, change);
        }

        /** A request pays for the records that go before its own. */
        private void time(Timings timings, Work work) {
            timings.start();
            SiteRecord.Builder planned = site.plan(work);
            while (!work.requests().isEmpty() && planned.getThroughSeq() == 0) {
                site.ledger.apply(planned.build());
                planned = site.plan(work);
            }
            SiteRecord record = planned == null ? null : planned.build();
            timings.stop();
            if (record != null) {
                timings.decided(record);
                site.ledger.apply(record);
            }
        }
    }

    @Test
    void eachSizeAndBudget() {
        for (int percent : numbers("percent", "500,50,5")) {
            for (int viewers : numbers("viewers", "667,5000,50000")) {
                new Evening(viewers).play(percent); // warms the compiler up
                Evening evening = new Evening(viewers).play(percent);
                System.out.printf("%,d viewers at %d%% of need%n", viewers, percent);
                evening.cuts.print("  the new budget");
                evening.changes.print("  a channel change");
                evening.surveys.print("  new link states, or a review");
                evening.voids.print("  a change after a void");
            }
        }
    }

    private static List<Integer> numbers(String property, String otherwise) {
        return Stream.of(System.getProperty(property, otherwise).split(",", -1))
                .map(Integer::valueOf)
                .toList();
    }
}
