package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.runtime.Loop;

/** Changes a lane's true uplinks as the scenario's budget events say. It has a timer of its own, to be punctual. */
final class UplinkScript {
    private final Loop loop;
    private final AudienceInbox inbox;
    private final Map<Integer, Long> needKbpsBySite = new TreeMap<>();
    private final PriorityQueue<Change> changes =
            new PriorityQueue<>(Comparator.comparingLong((Change change) -> change.step.atUs())
                    .thenComparingInt(change -> change.site.number)
                    .thenComparing(change -> change.step.by()));
    private boolean started;
    private long startUs;

    private record Change(SimSite site, BudgetSchedule.Step step) {}

    UplinkScript(Loop loop, AudienceInbox inbox) {
        this.loop = loop;
        this.inbox = inbox;
    }

    /** Works out the site's need, which takes milliseconds, if an event names the site. */
    void prepare(SimSite site, Population population, List<Event> events) {
        if (events.stream()
                .anyMatch(event -> event.action() instanceof Action.Budget budget
                        && budget.sites().contains(site.number))) {
            long needKbps = population.needKbps(site.number);
            needKbpsBySite.put(site.number, needKbps);
            for (BudgetSchedule.Step step : Iterables.concat(
                    BudgetSchedule.of(events, site.number, needKbps),
                    BudgetSchedule.ofBranches(events, site.number, population))) {
                changes.add(new Change(site, step));
                if (step.by() == Action.Budget.By.LINK) {
                    site.watch.plan(site.number, step);
                }
            }
        }
    }

    Map<Integer, Long> needKbpsBySite() {
        return needKbpsBySite;
    }

    void start(long atUs) {
        started = true;
        startUs = atUs;
        onTimer();
    }

    void playDue() {
        while (due()) {
            Change change = changes.remove();
            change.site.changeUplink(change.step, startUs + change.step.atUs());
        }
    }

    private boolean due() {
        return started && !changes.isEmpty() && nextDueUs() <= inbox.nowUs();
    }

    private long nextDueUs() {
        return startUs + changes.element().step.atUs();
    }

    private void onTimer() {
        playDue();
        if (!changes.isEmpty()) {
            // At least once a second, so that the timer follows the lab clock's drift.
            loop.schedule(
                    Math.min(Pacer.US_PER_SECOND, nextDueUs() - inbox.clockUs()),
                    MICROSECONDS,
                    () -> inbox.add(this::onTimer));
        }
    }
}
