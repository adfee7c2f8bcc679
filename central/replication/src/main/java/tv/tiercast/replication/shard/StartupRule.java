package tv.tiercast.replication.shard;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.raft.Positions;
import tv.tiercast.replication.wire.Members;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Position;
import tv.tiercast.replication.wire.StartAnswer;

/**
 * An old disk looks like a normal restart, so no replica trusts its own. Until it has asked every other
 * replica for its term and last entry it takes no part. Then it adopts the highest term as if it had
 * voted in it, and from then on it neither votes for nor stands with a log behind the highest entry.
 *
 * <p>An absent replica's answer is done without if another knows all that it could say. See {@link AbsencePledges}.
 *
 * <p>That entry may not have reached a disk, and may die with its holder. So a replica that stays behind
 * it with no leader asks everyone again, and takes the new answers in place of the old.
 */
final class StartupRule {
    private static final Logger LOG = LoggerFactory.getLogger(StartupRule.class);
    private static final long ASK_AGAIN_MS = 300;

    private final ReplicaContext shard;
    private final AbsencePledges absencePledges;
    private final Map<Integer, PeerMessage> answers = new TreeMap<>();
    private long question;
    private Position floor = Positions.NONE;
    private long contentMs;
    private boolean asking = true;
    private boolean done;
    private boolean vouchedFor;

    StartupRule(ReplicaContext shard, AbsencePledges absencePledges, long question) {
        this.shard = shard;
        this.absencePledges = absencePledges;
        this.question = question;
    }

    boolean isDone() {
        return done;
    }

    /** Whatever this replica acknowledged before it started, and was committed, lies at or before this. */
    Position floor() {
        return floor;
    }

    /** Whether the floor came from the holder of a pledge, which knew all that this replica ever acknowledged. */
    boolean isVouchedFor() {
        return vouchedFor;
    }

    List<Integer> awaited() {
        if (!asking) {
            return List.of();
        }
        List<Integer> silent = shard.placement().replicas().stream()
                .filter(id -> id != shard.self() && !answers.containsKey(id) && !shard.host.isGone(id))
                .toList();
        return silent.size() == 1 && mayDoWithout(silent.get(0)) ? List.of() : silent;
    }

    void tick(boolean hasLeader) {
        if (done && (hasLeader || !Positions.isBehind(shard.raft.last(), floor))) {
            asking = false;
            contentMs = shard.nowMs();
        } else if (!asking && shard.nowMs() - contentMs >= ASK_AGAIN_MS) {
            asking = true;
            answers.clear();
            question++;
        }
        awaited().forEach(id -> shard.send(id, PeerMessage.newBuilder().setStartQuestion(question)));
        finishIfAnswered();
    }

    /** A learner names no entry: none was committed on its word, and it could never lead others to it. */
    void answer(int to, long theirQuestion) {
        StartAnswer.Builder answer = StartAnswer.newBuilder()
                .setQuestion(theirQuestion)
                .setLast(shard.raft.isVoter() ? shard.raft.last() : Positions.NONE)
                .setDirectoryVersion(shard.host.directory().version())
                .setMembers(shard.raft.last().getIndex() > 0 ? shard.raft.members() : Members.getDefaultInstance())
                .setStarted(done);
        absencePledges.remind(to).ifPresent(answer::setHeld);
        absencePledges.givenTo(to).ifPresent(answer::setGiven);
        shard.send(to, PeerMessage.newBuilder().setStartAnswer(answer));
    }

    void onAnswer(int from, PeerMessage answer) {
        if (asking && answer.getStartAnswer().getQuestion() == question) {
            answers.put(from, answer);
            finishIfAnswered();
        }
    }

    private void finishIfAnswered() {
        if (!asking || mayHaveOldDirectory() || !awaited().isEmpty()) {
            return;
        }
        int term = shard.raft.term();
        floor = Positions.NONE;
        for (PeerMessage answer : answers.values()) {
            term = Math.max(term, answer.getTerm());
            floor = Positions.later(floor, answer.getStartAnswer().getLast());
        }
        vouchedFor = answers.values().stream()
                .map(PeerMessage::getStartAnswer)
                .anyMatch(answer -> answer.hasHeld() && answer.getStarted());
        if (!done) {
            LOG.info("Voting in shard {}", shard.number);
            shard.raft.adoptTerm(term);
            Map<Integer, StartAnswer> byPeer = new TreeMap<>();
            answers.forEach((peer, answer) -> byPeer.put(peer, answer.getStartAnswer()));
            absencePledges.onStarted(byPeer);
        }
        done = true;
        asking = false;
        contentMs = shard.nowMs();
    }

    /** A member that this replica's directory does not list may have helped to decide things, and has not been asked. */
    private boolean mayDoWithout(int absent) {
        List<Members> groups = answers.values().stream()
                .map(answer -> answer.getStartAnswer().getMembers())
                .toList();
        return groups.stream().allMatch(group -> shard.placement().replicas().containsAll(group.getAllList()))
                && (answers.keySet().stream().anyMatch(peer -> vouches(peer, absent, groups))
                        || isNewcomerWithout(absent, groups));
    }

    /** A holder that is starting too may have its pledge from an old disk, so this disk must bear it out. */
    private boolean vouches(int holder, int absent, List<Members> groups) {
        StartAnswer answer = requireNonNull(answers.get(holder)).getStartAnswer();
        return answer.hasHeld()
                && answer.getHeld().getAbsent() == absent
                && groups.stream()
                        .allMatch(group -> group.getAllCount() == 0
                                || group.getVotersList().contains(holder))
                && (answer.getStarted() || absencePledges.bearsOut(holder, answer.getHeld()));
    }

    /** While any two of three voters have not seen it promoted, nothing can have been decided on a newcomer's word. */
    private boolean isNewcomerWithout(int absent, List<Members> groups) {
        Placement placement = shard.placement();
        return (placement.leaving() == absent || (placement.moving() && placement.newcomer() == shard.self()))
                && shard.host.isAbsent(absent)
                && answers.size() == 2
                && answers.values().stream()
                        .allMatch(answer -> answer.getStartAnswer().getStarted())
                && groups.stream()
                        .allMatch(group -> group.getVotersList().containsAll(answers.keySet())
                                && !group.getVotersList().contains(shard.self()));
    }

    /** An old directory may name the wrong replicas, or this one alone. */
    private boolean mayHaveOldDirectory() {
        long version = shard.host.directory().version();
        return answers.isEmpty()
                ? !shard.host.hasCheckedDirectory()
                : answers.values().stream()
                        .anyMatch(each -> each.getStartAnswer().getDirectoryVersion() > version);
    }
}
