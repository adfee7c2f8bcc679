package tv.tiercast.lab.table;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tv.tiercast.checker.history.MachineLog;
import tv.tiercast.lab.table.wire.PartTimes;

/** What one machine of a run measured of itself, with the times of the viewers that it played. */
record MachineRecord(MachineLog log, List<PartTimes> parts) {
    /** A machine that loses this share of its cores to its host is starved. */
    private static final double STARVED_SHARE = 0.1;

    static MachineRecord of(MachineLog log, List<PartTimes> allParts) {
        return new MachineRecord(
                log,
                allParts.stream()
                        .filter(part -> log.getProcessesList().stream()
                                .anyMatch(process -> part.getPart().startsWith("part-" + process + "-")))
                        .toList());
    }

    String name() {
        return log.getName();
    }

    /** The machines of one kind run the same kinds of node. */
    String kind() {
        boolean controls = log.getProcessesList().stream().anyMatch(process -> process.startsWith("controller"));
        return parts.isEmpty() ? (controls ? "controller" : "runner") : controls ? "shared" : "site";
    }

    Stream<PartTimes.Requests> requests(IntPredicate seconds) {
        return parts.stream()
                .flatMap(part -> part.getRequestsList().stream())
                .filter(requests -> seconds.test(requests.getSecond()));
    }

    Stream<PartTimes.Storm> storms() {
        return parts.stream().flatMap(part -> part.getStormsList().stream());
    }

    Stream<MachineLog.Second> samples(IntPredicate seconds) {
        return log.getSecondsList().stream().filter(sample -> seconds.test(sample.getSecond()));
    }

    double mean(IntPredicate seconds, ToDoubleFunction<MachineLog.Second> amount) {
        return samples(seconds).mapToDouble(amount).average().orElse(0);
    }

    /** Of all its cores' time in those seconds. */
    double share(IntPredicate seconds, ToDoubleFunction<MachineLog.Second> amount) {
        double cores = mean(
                seconds,
                sample -> sample.getComputing()
                        + sample.getKernel()
                        + sample.getDiskWait()
                        + sample.getIdle()
                        + sample.getStolen());
        return cores == 0 ? 0 : mean(seconds, amount) / cores;
    }

    boolean isStarved(IntPredicate seconds) {
        return share(seconds, MachineLog.Second::getStolen) >= STARVED_SHARE;
    }
}
