package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.shard.LoneShard.fromSite;
import static tv.tiercast.controller.shard.LoneShard.request;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.Digest;

class SlowCommitTest {
    private final LoneShard leader = new LoneShard();

    @BeforeEach
    void lead() {
        leader.lead();
    }

    @Test
    void aCutAndARequestArePlannedOnTopOfAnUncommittedJoin() {
        leader.hear(fromSite(0).addRequests(request(1, 1)));
        leader.replica.runFor(100);
        leader.hear(fromSite(0).setDigest(Digest.newBuilder().setSeq(1).setLinkCapacityKbps(500)));
        leader.hear(fromSite(0).addRequests(request(2, 2)));

        assertThat(leader.proposed).hasSize(3);
        assertThat(leader.proposed.get(1).getChanges(0).getKbps()).isEqualTo(400);
        assertThat(leader.proposed.get(2).getRefusalsList()).hasSize(1);
        leader.commitAll();
        assertThat(leader.proposed).hasSize(3);
        assertThat(leader.counters.get(Counter.RECORDS_REJECTED)).isZero();
    }

    @Test
    void noSiteWaitsForTheCommitOfAnothersEntry() {
        IntStream.range(0, 6).forEach(site -> leader.hear(fromSite(site).addRequests(request(1, 1))));

        assertThat(leader.proposed).extracting(SiteRecord::getSite).containsExactly(0, 1, 2, 3, 4, 5);
    }

    @Test
    void nothingIsPlannedOnTopOfAChangeOfOwner() {
        leader.hear(fromSite(0).setClockId(2).setAttach(Attach.getDefaultInstance()));
        leader.replica.runFor(100);
        leader.hear(fromSite(0).addRequests(request(1, 1)));
        leader.commitAll();

        assertThat(leader.proposed).singleElement().matches(SiteRecord::hasOwner);
    }

    @Test
    void aMeasurementThatWouldNotOutlastTheCommitIsNotUsed() {
        joinWithMeasurementAged(0, 4_000);
        leader.replica.runFor(1_000);
        joinWithMeasurementAged(1, 4_000);
        joinWithMeasurementAged(2, 3_000);

        assertThat(leader.proposed)
                .extracting(SiteRecord::hasOldestMeasurementMs)
                .containsExactly(true, false, true);
        assertThat(leader.shard.presence().getCommitMs()).isGreaterThan(750);
    }

    private void joinWithMeasurementAged(int site, long ageMs) {
        leader.hear(fromSite(site)
                .setNowMs(100_000)
                .addRequests(request(1, 1).setLink(LinkState.of(800, 0)).setOldestMeasurementMs(100_000 - ageMs)));
    }
}
