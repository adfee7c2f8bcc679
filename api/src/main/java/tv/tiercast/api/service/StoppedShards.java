package tv.tiercast.api.service;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Says what a shard without a leader is waiting for. */
final class StoppedShards {
    private StoppedShards() {}

    /** The words that follow "They wait for". */
    static String waitingFor(List<Integer> replicas, List<Integer> reachable, Map<Integer, NodeVitals> vitals) {
        List<Integer> down =
                replicas.stream().filter(id -> !reachable.contains(id)).toList();
        int majority = replicas.size() / 2 + 1;
        int missing = majority - (replicas.size() - down.size());
        if (missing > 0) {
            return (missing == down.size() ? "" : missing + " of ") + names(down) + ", which cannot be reached";
        }
        List<Integer> awaited = replicas.stream()
                .filter(reachable::contains)
                .flatMap(id -> vitals.getOrDefault(id, NodeVitals.getDefaultInstance()).getAwaitedList().stream())
                .filter(replicas::contains)
                .distinct()
                .toList();
        if (!awaited.isEmpty()) {
            return names(awaited) + ", without which a restarted controller cannot take part again."
                    + " If one is lost for good, see 'tiercast cluster gone'";
        }
        return "an election, or a slow leader, among "
                + names(replicas.stream().filter(reachable::contains).toList())
                + ", which can be reached; each one's /readyz says more";
    }

    private static String names(List<Integer> controllers) {
        return (controllers.size() == 1 ? "controller " : "controllers ")
                + controllers.stream().sorted().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
