package tv.tiercast.replication.shard;

import java.util.List;
import java.util.Map;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.wire.Entry.MembersChange.Kind;
import tv.tiercast.replication.wire.Members;

/**
 * Brings a Raft group to its placement one member at a time: a newcomer learns, then votes, and only
 * then is another dropped. It keeps no state, so any later leader carries on where this one stopped.
 */
final class MemberChanges {
    private static final int MAX_LEARNERS = 2;

    private MemberChanges() {}

    static void step(ReplicaContext shard, Map<Integer, FollowerProgress> followers) {
        Members members = shard.raft.members();
        if (members.getIndex() > shard.raft.commitIndex() || !shard.host.hasNewestDirectory()) {
            return;
        }
        Placement placement = shard.placement();
        List<Integer> wanted = placement.staying();
        List<Integer> voters = members.getVotersList();
        List<Integer> missing = wanted.stream()
                .filter(id -> !voters.contains(id) && !shard.host.isGone(id))
                .toList();
        for (int id : members.getAllList()) {
            if (!wanted.contains(id) && id != shard.self() && (missing.isEmpty() || !voters.contains(id))) {
                shard.raft.changeMembers(Kind.REMOVE, id);
                return;
            }
        }
        for (int id : missing) {
            FollowerProgress learner = followers.get(id);
            if (learner != null && learner.healthyMs() >= 0) {
                shard.raft.changeMembers(Kind.PROMOTE, id);
                return;
            }
            if (learner == null && shard.host.isUp(id) && members.getAllCount() - voters.size() < MAX_LEARNERS) {
                shard.raft.changeMembers(Kind.ADD_LEARNER, id);
                return;
            }
        }
        if (placement.moving() && missing.isEmpty() && wanted.containsAll(members.getAllList())) {
            shard.host.onMoved(shard.number, placement);
        }
    }
}
