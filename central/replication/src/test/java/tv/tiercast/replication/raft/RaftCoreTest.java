package tv.tiercast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.Entry;
import tv.tiercast.replication.wire.LogRecord;
import tv.tiercast.replication.wire.Members;
import tv.tiercast.replication.wire.PeerMessage;

/** The places where MicroRaft is made to behave otherwise than it ships. An upgrade must keep these. */
class RaftCoreTest {
    private static final ByteString DATA = ByteString.copyFromUtf8("data");

    private final List<RaftCore> cores = new ArrayList<>();
    private final Queue<Letter> post = new ArrayDeque<>();
    private final List<Integer> snapshotsWanted = new ArrayList<>();

    private record Letter(int from, int to, PeerMessage message) {}

    @Test
    void theLeadersOwnCopyCountsOnlyOnceItIsDurable() {
        RaftCore leader = elect(3);
        long before = leader.commitIndex();
        leader.propose(DATA);
        deliver(Set.of(0, 1));
        assertThat(leader.commitIndex()).isEqualTo(before);
        syncLeader();
        assertThat(leader.commitIndex()).isEqualTo(before + 1);
    }

    @Test
    void aForgottenFollowersCopyNoLongerCounts() {
        RaftCore leader = elect(3);
        long before = leader.commitIndex();
        leader.propose(DATA);
        deliver(Set.of(0, 1));
        leader.followers().forget(1);
        syncLeader();
        assertThat(leader.commitIndex()).isEqualTo(before);
    }

    @Test
    void anEntryDoesNotWaitForTheAnswerToTheOneBefore() {
        RaftCore leader = elect(3);
        for (int i = 0; i < 3; i++) {
            leader.propose(DATA);
            leader.followers().sendAhead(1);
        }

        assertThat(post.stream().filter(letter -> letter.to() == 1))
                .extracting(letter -> letter.message().getAppend().getEntriesCount())
                .containsExactly(1, 1, 1);
        syncLeader();
        deliver(Set.of(0, 1));
        assertThat(leader.commitIndex()).isEqualTo(leader.last().getIndex());
    }

    @Test
    void entriesSentAheadOfALostOneAreSentAgain() {
        RaftCore leader = elect(3);
        leader.propose(DATA);
        post.clear();
        for (int i = 0; i < 3; i++) {
            leader.propose(DATA);
            leader.followers().sendAhead(1);
        }

        deliver(Set.of(0, 1));
        assertThat(cores.get(1).last()).isEqualTo(leader.last());
    }

    @Test
    void twoOfFourVotersCommitNothing() {
        RaftCore leader = elect(4);
        commit(0, Set.of(0, 1, 2, 3));
        long before = leader.commitIndex();
        leader.propose(DATA);
        syncLeader();
        deliver(Set.of(0, 1));
        assertThat(leader.commitIndex()).isEqualTo(before);
        leader.followers().probe(2);
        deliver(Set.of(0, 1, 2));
        assertThat(leader.commitIndex()).isEqualTo(before + 1);
    }

    @Test
    void anEntryProposedWhileAPromotionIsPendingNeedsThreeOfFour() {
        Checkpoint.Builder stored = founding(3).toBuilder();
        stored.getMembersBuilder().addAll(3);
        IntStream.range(0, 4).forEach(id -> cores.add(core(id, stored.build())));
        RaftCore leader = cores.get(0);
        leader.stand();
        deliver(Set.of(0, 1, 2));
        leader.changeMembers(Entry.MembersChange.Kind.PROMOTE, 3);
        long promotion = leader.last().getIndex();
        Letter promotionAlone =
                post.stream().filter(letter -> letter.to() == 2).findFirst().orElseThrow();
        commit(1, Set.of(0, 1));
        assertThat(leader.commitIndex()).isLessThan(promotion);

        cores.get(2).receive(0, promotionAlone.message());
        leader.receive(2, post.remove().message());
        commit(1, Set.of(0, 1));
        assertThat(leader.commitIndex()).isEqualTo(promotion);

        leader.followers().probe(3);
        deliver(Set.of(0, 1, 3));
        assertThat(leader.commitIndex()).isEqualTo(promotion + 2);
    }

    @Test
    void twoFollowersOfFourVotersWaitForTheLeadersDisk() {
        RaftCore leader = elect(4);
        commit(0, Set.of(0, 1, 2, 3));
        long before = leader.commitIndex();
        leader.propose(DATA);
        deliver(Set.of(0, 1, 2));
        assertThat(leader.commitIndex()).isEqualTo(before);
        syncLeader();
        assertThat(leader.commitIndex()).isEqualTo(before + 1);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"0.8", "0.9.1", "0.10"})
    void anyOtherVersionOfTheLibraryIsRefused(String version) {
        assertThatThrownBy(() -> RaftNodes.requireKnownVersion(version))
                .hasMessageContaining("only with MicroRaft 0.9");
    }

    @Test
    void aFollowerThatLostWhatItAcknowledgedIsFoundInAFewMessages() {
        RaftCore leader = elect(3);
        commit(500, Set.of(0, 1, 2));
        cores.set(2, core(2, founding(3)));
        leader.followers().probe(2);
        assertThat(deliver(Set.of(0, 2))).isLessThan(10);
        assertThat(cores.get(2).last()).isEqualTo(leader.last());
    }

    @Test
    void aRepeatedProbeDoesNotStrandEntries() {
        IntStream.range(0, 3).forEach(id -> cores.add(core(id, founding(3))));
        RaftCore leader = cores.get(0);
        leader.stand();
        while (!leader.leads()) {
            Letter letter = post.remove();
            cores.get(letter.to()).receive(letter.from(), letter.message());
        }
        leader.followers().probe(1);
        deliver(Set.of(0, 1));
        assertThat(cores.get(1).last()).isEqualTo(leader.last());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aWinnerNeedsNoAnswerBeforeItSendsItsVoterWhatThatLacks(int entriesBehind) {
        elect(3);
        commit(3, Set.of(0, 1, 2));
        commit(entriesBehind, Set.of(0, 1));
        RaftCore successor = cores.get(1);
        successor.stand();
        for (Letter letter = post.poll(); letter != null; letter = post.poll()) {
            boolean answersAppend =
                    letter.message().hasAppendAck() || letter.message().hasAppendReject();
            if (letter.to() != 0 && !answersAppend) {
                cores.get(letter.to()).receive(letter.from(), letter.message());
            }
        }
        assertThat(cores.get(2).last()).isEqualTo(successor.last());
        assertThat(successor.last().getTerm()).isEqualTo(successor.term());

        successor.followers().onDurable(successor.term(), successor.last().getIndex());
        assertThat(successor.commitIndex())
                .as("a vote is no acknowledgement")
                .isLessThan(successor.last().getIndex());
    }

    @Test
    void aLearnerIsNeverTheOnlyOneToHoldANewLeadersEntries() {
        Checkpoint.Builder stored = founding(3).toBuilder();
        stored.getMembersBuilder().addAll(3);
        IntStream.range(0, 4).forEach(id -> cores.add(core(id, stored.build())));
        RaftCore leader = cores.get(0);
        leader.stand();
        while (!leader.leads()) {
            Letter letter = post.remove();
            cores.get(letter.to()).receive(letter.from(), letter.message());
        }
        syncLeader();
        deliver(Set.of(0, 3));
        assertThat(cores.get(3).last().getTerm()).isLessThan(leader.term());

        leader.followers().probe(1);
        deliver(Set.of(0, 1));
        leader.followers().probe(3);
        deliver(Set.of(0, 3));
        assertThat(cores.get(3).last()).isEqualTo(leader.last());
    }

    @Test
    void memoryStaysBoundedPastMicroRaftsOwnSnapshots() {
        RaftCore leader = elect(3);
        for (int round = 0; round < 70; round++) {
            commit(1_000, Set.of(0, 1));
            leader.trim(0);
            cores.get(1).trim(cores.get(1).commitIndex());
        }
        assertThat(cores.get(1).commitIndex()).isEqualTo(70_002);
        leader.followers().probe(2);
        deliver(Set.of(0, 2));
        assertThat(snapshotsWanted).containsExactly(2);
    }

    @Test
    void aStoredLogWithItsOwnRemovalEndsTheReplicaInsteadOfTheNode() {
        Checkpoint stored = founding(3).toBuilder()
                .addLater(change(Entry.MembersChange.Kind.REMOVE, 2, List.of(0, 1)))
                .addLater(change(Entry.MembersChange.Kind.ADD_LEARNER, 3, List.of(0, 1, 3)))
                .build();
        assertThat(core(2, stored).isRemoved()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaTakesNothingThatFollowsItsOwnRemoval(boolean loggedBefore) {
        RaftCore removed = core(2, founding(3));
        PeerMessage.Builder message = PeerMessage.newBuilder().setTerm(1);
        message.getAppendBuilder()
                .setPrevious(Positions.of(1, 1))
                .addEntries(change(Entry.MembersChange.Kind.REMOVE, 2, List.of(0, 1)));
        if (loggedBefore) {
            removed.receive(0, message.build());
            message.getAppendBuilder().setPrevious(Positions.of(1, 2)).clearEntries();
        }
        message.getAppendBuilder()
                .setCommit(2)
                .addEntries(change(Entry.MembersChange.Kind.ADD_LEARNER, 3, List.of(0, 1, 3)));
        removed.receive(0, message.build());

        assertThat(removed.isRemoved()).isTrue();
        assertThat(removed.last().getIndex()).isEqualTo(2);
    }

    private static Entry change(Entry.MembersChange.Kind kind, int member, List<Integer> all) {
        Entry.Builder entry = Entry.newBuilder().setTerm(1);
        entry.getChangeBuilder()
                .setKind(kind)
                .setMember(member)
                .setResult(Members.newBuilder().addAllAll(all).addAllVoters(List.of(0, 1)));
        return entry.build();
    }

    private RaftCore elect(int voters) {
        IntStream.range(0, voters).forEach(id -> cores.add(core(id, founding(voters))));
        cores.get(0).stand();
        deliver(Set.of(0, 1, 2, 3));
        assertThat(cores.get(0).leads()).isTrue();
        return cores.get(0);
    }

    private void commit(int entries, Set<Integer> connected) {
        IntStream.range(0, entries).forEach(unused -> cores.get(0).propose(DATA));
        syncLeader();
        deliver(connected);
    }

    private void syncLeader() {
        RaftCore leader = cores.get(0);
        leader.followers().onDurable(leader.term(), leader.last().getIndex());
    }

    /** Runs until quiet, losing what others send or are sent, and counts the messages that arrived. */
    private int deliver(Set<Integer> connected) {
        int delivered = 0;
        for (Letter letter = post.poll(); letter != null; letter = post.poll()) {
            if (connected.contains(letter.from()) && connected.contains(letter.to())) {
                cores.get(letter.to()).receive(letter.from(), letter.message());
                delivered++;
            }
        }
        return delivered;
    }

    private static Checkpoint founding(int voters) {
        List<Integer> ids = IntStream.range(0, voters).boxed().toList();
        return Checkpoint.newBuilder()
                .setApplied(Positions.of(1, 1))
                .setTerm(1)
                .setMembers(Members.newBuilder().setIndex(1).addAllAll(ids).addAllVoters(ids))
                .build();
    }

    private RaftCore core(int id, Checkpoint stored) {
        return new RaftCore(0, id, stored, new RaftEffects() {
            @Override
            public void store(LogRecord record) {}

            @Override
            public void send(int to, PeerMessage message) {
                post.add(new Letter(id, to, message));
            }

            @Override
            public void sendWhenDurable(int to, PeerMessage message) {
                send(to, message);
            }

            @Override
            public void sendSnapshot(int to) {
                snapshotsWanted.add(to);
            }

            @Override
            public void onCommitted(long index, ByteString entry) {}

            @Override
            public void onSnapshotInstalled() {}
        });
    }
}
