package tv.tiercast.lab.table;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.checker.history.MachineLog;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.table.wire.PartTimes;

/**
 * A summary says how long viewers waited, and this says why: how far each wait is from the limit of the run's own machines,
 * which machines finished each phase last, and what all of them were doing. docs/internals/summary.md defines each key.
 */
public final class TimeTable {
    private final ObjectNode json = JsonNodeFactory.instance.objectNode();

    public TimeTable(List<Event> events, double durationS, List<MachineLog> logs, List<PartTimes> parts) {
        List<MachineRecord> machines =
                logs.stream().map(log -> MachineRecord.of(log, parts)).toList();
        Conditions conditions = new Conditions(events, durationS);
        WaitRows waits = new WaitRows(machines);
        waits.addRequests(json.putArray("requests"), conditions);
        waits.addCuts(json.putArray("cuts"));

        Phase firstAudience = Phases.firstAudience(machines);
        List<Phase> phases = new ArrayList<>(List.of(firstAudience));
        phases.addAll(Phases.storms(machines));
        conditions.bursts().forEach(burst -> phases.add(Phases.burst(machines, burst)));
        ArrayNode phaseRows = json.putArray("phases");
        phases.stream()
                .filter(phase -> !phase.isEmpty())
                .sorted(Comparator.comparingLong(Phase::fromUs))
                .forEach(phase -> phase.putInto(phaseRows.addObject(), conditions, machines));

        Map<String, List<Integer>> spans = new LinkedHashMap<>();
        if (!firstAudience.isEmpty()) {
            spans.put(firstAudience.name(), firstAudience.secondsOfMost());
        }
        spans.putAll(conditions.secondsByName());
        MachineRows.add(json.putArray("machines"), machines, spans);
        waits.addEachSecond(json.putArray("seconds"), durationS);
    }

    public ObjectNode toJson() {
        return json.deepCopy();
    }

    public String toText() {
        return TimeTableText.of(json);
    }
}
