package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.shard.LoneShard.fromSite;
import static tv.tiercast.controller.shard.LoneShard.request;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.replication.Replica;

class ShardOverloadTest {
    private final LoneShard leader = new LoneShard();

    @BeforeEach
    void lead() {
        leader.lead();
    }

    @Test
    void behindAStalledLogJoinsAreRefusedButCutsAndDeparturesPass() {
        IntStream.range(0, 4).forEach(site -> leader.hear(fromSite(site).addRequests(request(1, 1))));
        leader.replica.runFor(ShardScheduler.STALLED_MS);
        leader.hear(fromSite(4).addRequests(request(1, 1)).addRequests(request(2, 0)));
        leader.hear(fromSite(5).setDigest(Digest.newBuilder().setSeq(1).setLinkCapacityKbps(500)));
        assertThat(leader.proposed).extracting(SiteRecord::getSite).containsExactly(0, 1, 2, 3, 5);

        leader.replica.runFor(1_000);
        leader.commitAll();
        List<SiteRecord> waited =
                leader.proposed.stream().filter(record -> record.getSite() == 4).toList();
        assertThat(waited).extracting(SiteRecord::getThroughSeq).containsExactly(1L, 2L);
        assertThat(waited.stream().flatMap(record -> record.getRefusalsList().stream()))
                .extracting(Refusal::getReason)
                .containsExactly(Reason.OVERLOAD);
    }

    @Test
    void aLedgerTooLargeForTheLogIsNotAdoptedAndTheShardGoesOn() {
        SiteSnapshot.Builder huge =
                SiteSnapshot.newBuilder().setSite(1).setVersion(99).addDeviceNames("x".repeat(Replica.MAX_ENTRY_BYTES));
        leader.hear(fromSite(1).setHaveVersion(99).setAdopt(huge));
        leader.hear(fromSite(2).addRequests(request(1, 1)));
        assertThat(leader.proposed).extracting(SiteRecord::getSite).containsExactly(2);
        assertThat(leader.counters.get(Counter.PLANNER_FAILURES)).isEqualTo(1);
    }

    @Test
    void aSiteThatGetsItsTurnsButFallsBehindHasItsBacklogRefused() {
        leader.hear(fromSite(0).setDigest(Digest.newBuilder().setSeq(1).setLinkCapacityKbps(5_000)));
        leader.commitAll();
        leader.clockReadNanos = 5_000_000;
        FromSite.Builder crowd = fromSite(0);
        IntStream.rangeClosed(1, 400).forEach(seq -> crowd.addRequests(request(seq, 1)));

        leader.hear(crowd);
        leader.commitAll();

        assertThat(leader.proposed.get(leader.proposed.size() - 1).getThroughSeq())
                .isEqualTo(400);
        assertThat(leader.counters.get(Counter.OVERLOAD_REFUSALS)).isBetween(200L, 399L);
    }

    @Test
    void underASteadyOverloadOnlyTheLowestPriorityIsRefusedAndSomeOfItIsStillAdmitted() {
        leader.hear(fromSite(0).setDigest(Digest.newBuilder().setSeq(1).setLinkCapacityKbps(5_000)));
        leader.commitAll();
        leader.clockReadNanos = 5_000_000;

        for (int seq = 1; seq <= 1_000; seq += 10) {
            FromSite.Builder crowd = fromSite(0)
                    .addRequests(request(seq, 1).setPriority(seq % 50 == 1 ? Priority.CRITICAL : Priority.BASIC));
            IntStream.range(seq + 1, seq + 10).forEach(basic -> crowd.addRequests(request(basic, 1)));
            leader.hear(crowd);
            leader.commitNext();
        }
        leader.commitAll();

        assertThat(leader.proposed.stream().flatMap(record -> record.getRefusalsList().stream()))
                .hasSizeGreaterThan(300)
                .noneMatch(refusal -> refusal.getViewer() % 50 == 1);
        assertThat(leader.proposed.stream().flatMap(record -> record.getChangesList().stream()))
                .anyMatch(change -> change.getViewer() > 600 && change.getPriority() == Priority.BASIC);
    }
}
