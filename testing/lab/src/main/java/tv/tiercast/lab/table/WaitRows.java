package tv.tiercast.lab.table;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import tv.tiercast.checker.history.MachineLog;
import tv.tiercast.lab.summary.Waits;
import tv.tiercast.lab.table.wire.PartTimes;

/** The typical and the slowest waits of single requests and of cuts, each beside the limit that was measured at that time. */
final class WaitRows {
    private final List<MachineRecord> machines;

    WaitRows(List<MachineRecord> machines) {
        this.machines = machines;
    }

    void addRequests(ArrayNode rows, Conditions conditions) {
        addRequests(rows, "all", (machine, second) -> true);
        if (conditions.secondsByName().size() > 1) {
            conditions
                    .secondsByName()
                    .forEach((name, seconds) -> addRequests(rows, name, (machine, second) -> seconds.contains(second)));
        }
        BiPredicate<MachineRecord, Integer> starved = (machine, second) -> machine.isStarved(at -> at == second);
        if (requests(starved).findAny().isPresent()) {
            addRequests(rows, "on unstarved machines", starved.negate());
        }
    }

    /** A link's cut needs one sync at its site, and an operator's needs the controllers. */
    void addCuts(ArrayNode rows) {
        addCuts(rows, true, MachineLog::getSyncsList);
        addCuts(rows, false, MachineLog::getStoresList);
    }

    void addEachSecond(ArrayNode rows, double durationS) {
        for (int at = 0; at < durationS; at++) {
            int wanted = at;
            BiPredicate<MachineRecord, Integer> picked = (machine, second) -> second == wanted;
            ObjectNode row = rows.addObject();
            put(row, "limit_ms", limit(MachineLog::getStoresList, picked));
            put(row, "whole_ms", sum(requests(picked).map(PartTimes.Requests::getWhole)));
        }
    }

    private void addRequests(ArrayNode rows, String name, BiPredicate<MachineRecord, Integer> picked) {
        List<PartTimes.Requests> requests = requests(picked).toList();
        ObjectNode row = rows.addObject().put("when", name);
        put(row, "limit_ms", limit(MachineLog::getStoresList, picked));
        put(row, "whole_ms", sum(requests.stream().map(PartTimes.Requests::getWhole)));
        put(row, "until_sent_ms", sum(requests.stream().map(PartTimes.Requests::getUntilSent)));
        put(row, "until_delivered_ms", sum(requests.stream().map(PartTimes.Requests::getUntilDelivered)));
        put(row, "until_answered_ms", sum(requests.stream().map(PartTimes.Requests::getUntilAnswered)));
    }

    private void addCuts(ArrayNode rows, boolean byLink, Function<MachineLog, List<MachineLog.Timing>> timings) {
        List<PartTimes.Storm> storms = machines.stream()
                .flatMap(MachineRecord::storms)
                .filter(storm -> storm.getByLink() == byLink)
                .toList();
        if (!storms.isEmpty()) {
            ObjectNode row = rows.addObject().put("by", byLink ? "link" : "operator");
            put(row, "limit_ms", limit(timings, (machine, second) -> true));
            put(row, "whole_ms", sum(storms.stream().map(PartTimes.Storm::getTimeToFit)));
        }
    }

    private Stream<PartTimes.Requests> requests(BiPredicate<MachineRecord, Integer> picked) {
        return machines.stream().flatMap(machine -> machine.requests(second -> picked.test(machine, second)));
    }

    private Waits limit(
            Function<MachineLog, List<MachineLog.Timing>> timings, BiPredicate<MachineRecord, Integer> picked) {
        Waits limit = new Waits();
        for (MachineRecord machine : machines) {
            IntPredicate seconds = second -> picked.test(machine, second);
            timings.apply(machine.log()).stream()
                    .filter(timing -> seconds.test(timing.getSecond()))
                    .forEach(timing -> limit.record(timing.getTookUs()));
        }
        return limit;
    }

    static Waits sum(Stream<ByteString> encoded) {
        Waits sum = Waits.coarse();
        encoded.forEach(sum::add);
        return sum;
    }

    private static void put(ObjectNode row, String key, Waits waits) {
        row.putObject(key)
                .put("n", waits.count())
                .put("p50", waits.percentileMs(50))
                .put("p99", waits.percentileMs(99));
    }
}
