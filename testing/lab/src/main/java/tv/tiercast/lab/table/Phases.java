package tv.tiercast.lab.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tv.tiercast.lab.summary.Waits;
import tv.tiercast.lab.table.wire.PartTimes;

/** Finds a run's phases in its machines' times. */
final class Phases {
    private Phases() {}

    /** From the first welcome anywhere until a machine's viewers all have their answers. */
    static Phase firstAudience(List<MachineRecord> machines) {
        Phase phase = new Phase(
                "first audience",
                machines.stream()
                        .flatMap(machine -> machine.parts().stream())
                        .mapToLong(PartTimes::getFirstWelcomeUs)
                        .min()
                        .orElse(0));
        for (MachineRecord machine : machines) {
            long requests = machine.parts().stream()
                    .mapToLong(PartTimes::getFirstRequests)
                    .sum();
            machine.parts().stream()
                    .filter(part -> part.getAllJoinedUs() > part.getFirstWelcomeUs())
                    .mapToLong(PartTimes::getAllJoinedUs)
                    .max()
                    .ifPresent(atUs -> phase.add(machine, atUs, requests));
        }
        return phase;
    }

    /** Each lasts until a machine's last uplink fits. */
    static List<Phase> storms(List<MachineRecord> machines) {
        SortedMap<Long, Phase> phases = new TreeMap<>();
        for (MachineRecord machine : machines) {
            machine.storms()
                    .collect(Collectors.groupingBy(PartTimes.Storm::getDueUs))
                    .forEach((dueUs, storms) -> {
                        String kind = storms.get(0).getByLink() ? "links' cut" : "operator's cut";
                        long afterUs = storms.stream()
                                .mapToLong(PartTimes.Storm::getFittedAfterUs)
                                .max()
                                .orElseThrow();
                        Waits moved = WaitRows.sum(storms.stream().map(PartTimes.Storm::getTimeToFit));
                        phases.computeIfAbsent(dueUs, at -> new Phase(named(kind, at / 1e6), at))
                                .add(machine, dueUs + afterUs, moved.count());
                    });
        }
        return new ArrayList<>(phases.values());
    }

    /** It lasts until a machine has answered the last request that fell due in it. */
    static Phase burst(List<MachineRecord> machines, Conditions.Burst burst) {
        Phase phase = new Phase(named("burst", burst.atS()), Math.round(burst.atS() * 1e6));
        for (MachineRecord machine : machines) {
            Waits requests = WaitRows.sum(machine.requests(burst::has).map(PartTimes.Requests::getWhole));
            machine.requests(burst::has)
                    .mapToLong(PartTimes.Requests::getLastAnswerUs)
                    .max()
                    .ifPresent(atUs -> phase.add(machine, atUs, requests.count()));
        }
        return phase;
    }

    private static String named(String kind, double atS) {
        return String.format(Locale.ROOT, "%s at %.0f s", kind, atS);
    }
}
