package tv.tiercast.lab.table;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.MachineLog;

/** Work that every site machine began together: when each had finished it, and why the last ones were last. */
final class Phase {
    private static final long SECOND_US = 1_000_000;
    private static final int LAST_EXPLAINED = 3;
    private static final double FULL_SHARE = 0.85;
    private static final double MORE_WORK = 1.5;

    /** @param work requests, or viewers that were moved */
    private record Finish(MachineRecord machine, long afterUs, long work) {}

    private final String name;
    private final long fromUs;
    private final List<Finish> finishes = new ArrayList<>();

    Phase(String name, long fromUs) {
        this.name = name;
        this.fromUs = fromUs;
    }

    void add(MachineRecord machine, long atUs, long work) {
        finishes.add(new Finish(machine, atUs - fromUs, work));
        finishes.sort(comparingLong(Finish::afterUs));
    }

    String name() {
        return name;
    }

    long fromUs() {
        return fromUs;
    }

    boolean isEmpty() {
        return finishes.isEmpty();
    }

    /** The seconds until 90% of the machines had finished. */
    List<Integer> secondsOfMost() {
        return secondsUntil(finishOf(0.9));
    }

    /** @param all the run's machines, since those that finished last may have waited for the controllers' */
    void putInto(ObjectNode row, Conditions conditions, List<MachineRecord> all) {
        row.put("name", name)
                .put("machines", finishes.size())
                .put("half_ms", finishOf(0.5).afterUs / 1e3)
                .put("most_ms", finishOf(0.9).afterUs / 1e3)
                .put("last_ms", finishOf(1).afterUs / 1e3);
        ObjectNode reasons = row.putObject("last_because");
        for (int i = finishes.size() - 1; i >= Math.max(0, finishes.size() - LAST_EXPLAINED); i--) {
            reasons.put(finishes.get(i).machine.name(), reasonOf(finishes.get(i), conditions, all));
        }
    }

    private String reasonOf(Finish finish, Conditions conditions, List<MachineRecord> all) {
        List<Integer> span = secondsUntil(finish);
        IntPredicate seconds = span::contains;
        List<String> reasons = new ArrayList<>(troublesOf(finish.machine, seconds));
        long[] works = finishes.stream().mapToLong(Finish::work).sorted().toArray();
        double workRatio = (double) finish.work / Math.max(1, works[works.length / 2]);
        if (workRatio >= MORE_WORK) {
            reasons.add(String.format(Locale.ROOT, "had %.1f times the usual work", workRatio));
        }
        if (span.stream().anyMatch(second -> second >= 0 && conditions.hasFault(second))) {
            reasons.add("met a fault");
        }
        for (MachineRecord other : all) {
            if (other.kind().equals("controller")) {
                troublesOf(other, seconds)
                        .forEach(trouble -> reasons.add("controller " + other.name() + " " + trouble));
            }
        }
        return reasons.isEmpty()
                ? "was " + percent(finish.machine.share(seconds, MachineLog.Second::getIdle)) + " idle"
                : String.join("; ", reasons);
    }

    private static List<String> troublesOf(MachineRecord machine, IntPredicate seconds) {
        List<String> troubles = new ArrayList<>();
        if (machine.isStarved(seconds)) {
            troubles.add("lost " + percent(machine.share(seconds, MachineLog.Second::getStolen)) + " to its host");
        }
        double busy = machine.share(seconds, sample -> sample.getComputing() + sample.getKernel());
        if (busy >= FULL_SHARE) {
            troubles.add("was " + percent(busy) + " busy");
        }
        return troubles;
    }

    private Finish finishOf(double share) {
        return finishes.get((int) Math.ceil(share * finishes.size()) - 1);
    }

    private List<Integer> secondsUntil(Finish finish) {
        return IntStream.rangeClosed(
                        (int) Math.floorDiv(fromUs, SECOND_US), (int) Math.floorDiv(fromUs + finish.afterUs, SECOND_US))
                .boxed()
                .toList();
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }
}
