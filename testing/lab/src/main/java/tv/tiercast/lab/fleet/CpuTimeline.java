package tv.tiercast.lab.fleet;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tv.tiercast.checker.history.Usage;

/** Turns readings of processes' CPU time, taken at uneven moments, into each role's cores in each second. */
public final class CpuTimeline {
    static final String RUNNER = "runner";
    private static final long SECOND_NANOS = 1_000_000_000;

    private final NavigableMap<Long, Map<String, Long>> readings = new TreeMap<>();

    /** @param cpuNanos so far, by the name of the process */
    void add(long atNanos, Map<String, Long> cpuNanos) {
        readings.put(atNanos, Map.copyOf(cpuNanos));
    }

    void keepOnlyLast() {
        readings.headMap(readings.lastKey()).clear();
    }

    /** From the first reading to the last. */
    Usage.Builder usage() {
        Usage.Builder usage = between(readings.firstKey(), readings.lastKey());
        for (long from = readings.firstKey(); from + SECOND_NANOS <= readings.lastKey(); from += SECOND_NANOS) {
            usage.addSeconds(between(from, from + SECOND_NANOS));
        }
        return usage;
    }

    /** Of two machines. A second that only one of them has measured is left out. */
    public static Usage sum(Usage one, Usage other) {
        if (one.equals(Usage.getDefaultInstance()) || other.equals(Usage.getDefaultInstance())) {
            return one.toBuilder().mergeFrom(other).build();
        }
        Usage.Builder sum = Usage.newBuilder()
                .setControllerCores(one.getControllerCores() + other.getControllerCores())
                .setControllerRssMb(one.getControllerRssMb() + other.getControllerRssMb())
                .setAgentCores(one.getAgentCores() + other.getAgentCores())
                .setForwarderCores(one.getForwarderCores() + other.getForwarderCores())
                .setAudienceCores(one.getAudienceCores() + other.getAudienceCores())
                .setRunnerCores(one.getRunnerCores() + other.getRunnerCores())
                .addAllMachines(one.getMachinesList())
                .addAllMachines(other.getMachinesList());
        for (int second = 0; second < Math.min(one.getSecondsCount(), other.getSecondsCount()); second++) {
            sum.addSeconds(sum(one.getSeconds(second), other.getSeconds(second)));
        }
        return sum.build();
    }

    private Usage.Builder between(long fromNanos, long untilNanos) {
        return Usage.newBuilder()
                .setControllerCores(cores("controller", fromNanos, untilNanos))
                .setAgentCores(cores("agent", fromNanos, untilNanos))
                .setForwarderCores(cores("forwarder", fromNanos, untilNanos))
                .setAudienceCores(cores("viewers", fromNanos, untilNanos))
                .setRunnerCores(cores(RUNNER, fromNanos, untilNanos));
    }

    private double cores(String role, long fromNanos, long untilNanos) {
        return (cpuNanos(role, untilNanos) - cpuNanos(role, fromNanos)) / Math.max(1, untilNanos - fromNanos);
    }

    private double cpuNanos(String role, long atNanos) {
        Map.Entry<Long, Map<String, Long>> before = requireNonNull(readings.floorEntry(atNanos));
        Map.Entry<Long, Map<String, Long>> after = requireNonNull(readings.ceilingEntry(atNanos));
        double part = (double) (atNanos - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
        return (1 - part) * total(role, before.getValue()) + part * total(role, after.getValue());
    }

    private static double total(String role, Map<String, Long> cpuNanos) {
        return cpuNanos.entrySet().stream()
                .filter(process -> process.getKey().startsWith(role))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }
}
