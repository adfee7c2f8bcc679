package tv.tiercast.api.service;

import java.util.List;
import java.util.stream.Collectors;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Placement;

/** Says what a shard without a leader is waiting for. */
final class StoppedShards {
    private StoppedShards() {}

    /** The words that follow "They wait for". */
    static String waitingFor(int shard, Placement placement, List<Integer> gone, ClusterStatus replication) {
        List<Integer> replicas = placement.replicas();
        List<Integer> up =
                replicas.stream().filter(replication.reachable()::contains).toList();
        List<Integer> down = replicas.stream()
                .filter(id -> !up.contains(id) && !gone.contains(id))
                .toList();
        List<Integer> awaited =
                replication.awaited(shard).stream().filter(replicas::contains).toList();
        List<Integer> others = down.stream().filter(id -> !awaited.contains(id)).toList();
        int missing = replicas.size() / 2 + 1 - up.size() - (down.size() - others.size());
        String any = missing <= 0 || others.isEmpty()
                ? ""
                : (missing >= others.size() ? "" : missing + " of ") + names(others) + ", which cannot be reached";
        String remedy = ". If one is lost for good, see 'tiercast cluster gone'";
        if (!awaited.isEmpty()) {
            return names(awaited) + ", without which the others cannot take part again"
                    + (any.isEmpty() ? "" : ", and for " + any) + remedy;
        }
        ClusterStatus.LostCopies lost = replication.lostCopies().get(shard);
        if (lost != null && lost.survivors().isEmpty()) {
            return "a restore from a backup, since their data is lost at " + names(lost.empty())
                    + " and no other copy is left";
        }
        if (lost != null) {
            return "an operator, since their data is lost at " + names(lost.empty()) + ", and what is left at "
                    + names(lost.survivors()) + " may lack the last decisions. See 'tiercast cluster recover'";
        }
        if (!any.isEmpty()) {
            return any + (placement.moving() ? remedy : "");
        }
        return "an election, or a slow leader, among " + names(up)
                + ", which can be reached; each one's /readyz says more";
    }

    private static String names(List<Integer> controllers) {
        return (controllers.size() == 1 ? "controller " : "controllers ")
                + controllers.stream().sorted().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
