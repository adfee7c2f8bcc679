package tv.tiercast.lab.audience;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Action.Budget.By;
import tv.tiercast.lab.scenario.Event;

/** What each source says of a site's links over a scenario. Of its events that are not undone, the latest holds, or of plans the lowest. */
public final class BudgetSchedule {
    private BudgetSchedule() {}

    /**
     * A change in what one source says.
     *
     * @param atUs from the start of measuring
     * @param kbps empty once the source has no event left
     */
    public record Step(long atUs, String link, By by, OptionalLong kbps) {}

    /** The uplink's changes, by time. */
    public static List<Step> of(List<Event> events, int site, long needKbps) {
        return of(events, site, "", needKbps);
    }

    /** Those of each link below the uplink that an event names. */
    public static List<Step> ofBranches(List<Event> events, int site, Population population) {
        return events.stream()
                .flatMap(event -> event.action() instanceof Action.Budget budget
                                && budget.sites().contains(site)
                                && !budget.link().isEmpty()
                        ? Stream.of(budget.link())
                        : Stream.empty())
                .distinct()
                .flatMap(link -> of(events, site, link, population.needKbps(site, link)).stream())
                .toList();
    }

    private static List<Step> of(List<Event> events, int site, String link, long needKbps) {
        List<Step> steps = new ArrayList<>();
        for (By by : By.values()) {
            List<Event> own = events.stream()
                    .filter(event -> event.action() instanceof Action.Budget budget
                            && budget.by() == by
                            && budget.link().equals(link)
                            && budget.sites().contains(site))
                    .toList();
            OptionalLong present = OptionalLong.empty();
            for (long atUs : turningPointsUs(own)) {
                OptionalLong next = kbpsAt(own, atUs, needKbps);
                if (!next.equals(present)) {
                    steps.add(new Step(atUs, link, by, next));
                    present = next;
                }
            }
        }
        steps.sort(Comparator.comparingLong(Step::atUs));
        return steps;
    }

    private static Iterable<Long> turningPointsUs(List<Event> events) {
        TreeSet<Long> times = new TreeSet<>();
        for (Event event : events) {
            times.add(micros(event.atS()));
            if (event.isUndone()) {
                times.add(micros(event.untilS()));
            }
        }
        return times;
    }

    private static OptionalLong kbpsAt(List<Event> events, long atUs, long needKbps) {
        OptionalLong kbps = OptionalLong.empty();
        for (Event event : events) {
            if (event.action() instanceof Action.Budget budget
                    && micros(event.atS()) <= atUs
                    && atUs < micros(event.untilS())) {

                long mostKbps = budget.by() == By.PLAN ? kbps.orElse(Long.MAX_VALUE) : Long.MAX_VALUE;
                kbps = OptionalLong.of(Math.min(mostKbps, kbpsOf(budget, needKbps)));
            }
        }
        return kbps;
    }

    public static long kbpsOf(Action.Budget budget, long needKbps) {
        return Math.round(budget.amount() * (budget.unit() == Action.Budget.Unit.MBPS ? 1_000 : needKbps));
    }

    /** Infinity becomes the largest value. */
    static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }
}
