package tv.tiercast.lab.table;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;

/** Sorts the seconds of a scenario by what the fleet has to bear in them: a shortage, a burst, a fault, or several. */
final class Conditions {
    /** The nodes still feel a fault for so long after it has ended. */
    private static final double SHOCK_S = 2;

    /** Some requests, timed from when the first could fall due. */
    record Burst(double atS, double untilS) {
        boolean has(int second) {
            return overlaps(atS, untilS, second);
        }
    }

    private final List<Event> events;
    private final Map<String, List<Integer>> secondsByName = new LinkedHashMap<>();

    Conditions(List<Event> events, double durationS) {
        this.events = events;
        for (int second = 0; second < durationS; second++) {
            secondsByName
                    .computeIfAbsent(nameOf(second), name -> new ArrayList<>())
                    .add(second);
        }
    }

    /** In the order in which they first arise. */
    Map<String, List<Integer>> secondsByName() {
        return secondsByName;
    }

    List<Burst> bursts() {
        return events.stream().flatMap(Conditions::burstOf).distinct().toList();
    }

    boolean hasFault(int second) {
        return events.stream()
                .filter(event -> event.action() instanceof Action.OnNode || event.action() instanceof Action.CutOff)
                .anyMatch(event -> overlaps(event.atS(), event.untilS() + SHOCK_S, second));
    }

    private String nameOf(int second) {
        boolean shortage = events.stream()
                .anyMatch(event ->
                        event.action() instanceof Action.Budget && overlaps(event.atS(), event.untilS(), second));
        boolean burst = bursts().stream().anyMatch(some -> some.has(second));
        String name = Stream.of(shortage ? "shortage" : "", burst ? "burst" : "", hasFault(second) ? "fault" : "")
                .filter(word -> !word.isEmpty())
                .collect(joining(", "));
        return name.isEmpty() ? "calm" : name;
    }

    private static Stream<Burst> burstOf(Event event) {
        if (event.action() instanceof Action.Tune tune) {
            return Stream.of(new Burst(event.atS(), event.atS() + tune.overS()));
        }
        if (event.action() instanceof Action.Flow flow && flow.way() == Action.Flow.Way.ARRIVE) {
            return Stream.of(new Burst(event.atS(), event.atS() + flow.overS()));
        }
        return Stream.empty();
    }

    private static boolean overlaps(double fromS, double untilS, int second) {
        return fromS < second + 1 && (second < untilS || second <= fromS);
    }
}
