package tv.tiercast.lab.table;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tv.tiercast.checker.history.MachineLog.Second;
import tv.tiercast.checker.history.MachineLog.Threads;

/** What the cores of each kind of machine did in some seconds, as the mean of those machines. */
final class MachineRows {
    private static final double LEAST_CORES = 0.02;

    private final List<MachineRecord> machines;
    private final IntPredicate seconds;

    private MachineRows(List<MachineRecord> machines, IntPredicate seconds) {
        this.machines = machines;
        this.seconds = seconds;
    }

    static void add(ArrayNode rows, List<MachineRecord> all, Map<String, List<Integer>> secondsByName) {
        all.stream()
                .filter(machine -> machine.log().getSecondsCount() > 0)
                .collect(Collectors.groupingBy(MachineRecord::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, machines) ->
                        secondsByName.forEach((name, seconds) -> new MachineRows(machines, seconds::contains)
                                .putInto(rows.addObject().put("kind", kind).put("when", name))));
    }

    private void putInto(ObjectNode row) {
        row.put("machines", machines.size())
                .put("computing", mean(Second::getComputing))
                .put("kernel", mean(Second::getKernel))
                .put("disk_wait", mean(Second::getDiskWait))
                .put("idle", mean(Second::getIdle))
                .put("stolen", mean(Second::getStolen))
                .put(
                        "most_stolen",
                        hundredths(machines.stream()
                                .mapToDouble(machine -> machine.mean(seconds, Second::getStolen))
                                .max()
                                .orElse(0)))
                .put(
                        "dropped_datagrams",
                        machines.stream()
                                .flatMap(machine -> machine.samples(seconds))
                                .mapToLong(Second::getDroppedDatagrams)
                                .sum());
        ObjectNode threads = row.putObject("threads");
        machines.stream()
                .flatMap(machine -> machine.samples(seconds))
                .flatMap(sample -> sample.getThreadsMap().keySet().stream())
                .distinct()
                .map(group -> Map.entry(group, mean(group, Threads::getRunning)))
                .filter(group -> group.getValue() >= LEAST_CORES)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .forEach(group -> threads.putObject(group.getKey())
                        .put("running", group.getValue())
                        .put("waiting", mean(group.getKey(), Threads::getWaiting)));
    }

    private double mean(String group, ToDoubleFunction<Threads> amount) {
        return mean(sample -> amount.applyAsDouble(sample.getThreadsOrDefault(group, Threads.getDefaultInstance())));
    }

    private double mean(ToDoubleFunction<Second> amount) {
        return hundredths(machines.stream()
                .mapToDouble(machine -> machine.mean(seconds, amount))
                .average()
                .orElse(0));
    }

    private static double hundredths(double cores) {
        return Math.round(cores * 100) / 100.0;
    }
}
