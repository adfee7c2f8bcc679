package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.shard.LoneShard.fromSite;
import static tv.tiercast.controller.shard.LoneShard.request;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;

/** A site whose budget binds, so that each of its requests takes a record. */
class SeveralRecordsTest {
    private static final Address NOWHERE = Address.parse("127.0.0.1:1");

    private final LoneShard leader = new LoneShard(new Member(1, NOWHERE, NOWHERE, NOWHERE));
    private int entriesBefore;

    @BeforeEach
    void lead() {
        leader.lead();
        leader.hear(fromSite(0).setDigest(Digest.newBuilder().setSeq(1).setLinkCapacityKbps(1_000)));
        leader.commitAll();
        leader.proposed.clear();
        entriesBefore = leader.committed.size();
    }

    @Test
    void theyShareAnEntryAndEveryReplicaAppliesThemAll() {
        leader.hear(joins(1, 20));
        leader.commitAll();

        assertThat(recordsByEntry()).containsExactly(20);
        LoneShard follower = new LoneShard();
        leader.committed.forEach(follower::apply);
        follower.replica.runFor(100);
        assertThat(follower.counters.get(Counter.REFUSALS_APPLIED)).isEqualTo(18);
        assertThat(follower.counters.get(Counter.RECORDS_REJECTED)).isZero();
    }

    @Test
    void aTurnEndsAfterAMillisecondAndTheRestFollowWithoutACommit() {
        leader.clockReadNanos = 150_000;

        leader.hear(joins(1, 20));
        assertThat(leader.proposed).hasSize(20);
        leader.commitAll();

        assertThat(recordsByEntry()).allMatch(records -> records > 1 && (records - 1) * 150 < 1_000);
    }

    @Test
    void theVersionsThatAMendSkipsShareTheEntryOfItsAnswerHoweverLateTheTurn() {
        leader.clockReadNanos = 2_000_000;

        leader.hear(
                fromSite(0).setMend(Mend.newBuilder().setId(1).setHeldThrough(2).setAboveVersion(10)));
        leader.commitAll();

        assertThat(leader.proposed).last().matches(answer -> answer.getMendId() == 1 && answer.getVersion() == 11);
        assertThat(recordsByEntry()).hasSize(1);
    }

    @Test
    void aCutIsPlannedOnTopOfAnEntryOfMany() {
        leader.hear(joins(1, 20));
        leader.replica.runFor(100);
        leader.hear(fromSite(0).setDigest(Digest.newBuilder().setSeq(2).setLinkCapacityKbps(500)));

        assertThat(leader.proposed).hasSize(21);
        leader.commitAll();
        assertThat(recordsByEntry()).containsExactly(20, 1);
        assertThat(leader.counters.get(Counter.RECORDS_REJECTED)).isZero();
    }

    private static FromSite.Builder joins(int first, int last) {
        FromSite.Builder message = fromSite(0);
        IntStream.rangeClosed(first, last).forEach(seq -> message.addRequests(request(seq, Math.min(seq, 3))));
        return message;
    }

    private List<Integer> recordsByEntry() {
        List<ByteString> entries = leader.committed.subList(entriesBefore, leader.committed.size());
        return entries.stream().map(entry -> Formats.steps(entry).size()).toList();
    }
}
