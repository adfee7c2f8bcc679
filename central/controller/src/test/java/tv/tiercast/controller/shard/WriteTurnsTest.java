package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

class WriteTurnsTest {
    private static final long FIRST_VERSION = 1_024;

    private final LoneShard lone = new LoneShard();
    private final List<Owner> owners = new ArrayList<>();

    @BeforeEach
    void openSixSites() {
        lone.shard.onRoleChange();
        for (int site = 0; site < 6; site++) {
            lone.hear(LoneShard.fromSite(site).setClaim(SiteClaim.getDefaultInstance()));
            lone.commitAll();
            owners.add(Iterables.getLast(lone.entries).getWrites(0).getClaim().getOwner().toBuilder()
                    .setEpoch(1)
                    .build());
            offer(site, opening(site, FIRST_VERSION, 1, 2_000));
            lone.replica.runFor(20);
            lone.commitAll();
        }
        lone.entries.clear();
    }

    @Test
    void sitesTakeTurnsInOneEntry() {
        for (int site = 0; site < 2; site++) {
            for (int record = 1; record <= 3; record++) {
                offer(site, Steps.of(record(site, record).build()));
            }
        }
        lone.replica.runFor(20);
        assertThat(sitesByEntry()).containsExactly(List.of(0, 1, 0, 1, 0, 1));
    }

    @Test
    void noSiteWaitsForTheCommitOfAnothersEntry() {
        for (int site = 0; site < 3; site++) {
            offer(site, Steps.of(record(site, 1).build()));
            lone.replica.runFor(20);
        }

        assertThat(sitesByEntry()).containsExactly(List.of(0), List.of(1), List.of(2));
    }

    @Test
    void aRepeatOfAStepThatIsUnderWayIsNotLoggedAgain() {
        ChainStep first = Steps.of(record(0, 1).build());
        ChainStep second = Steps.of(record(0, 2).build());
        offer(0, first);
        lone.replica.runFor(20);
        offer(0, first, second);
        lone.replica.runFor(20);
        assertThat(lone.entries)
                .flatMap(ShardEntry::getWritesList)
                .flatMap(write -> Steps.parsed(write.getAppend().getStepsList()))
                .extracting(ChainStep::getRecord)
                .containsExactly(first.getRecord(), second.getRecord());
    }

    @Test
    void aRecordThatCameJustBeforeTheLeaderWasReadyNeedsNoRepeat() {
        lone.replica.ready = false;
        lone.shard.onRoleChange();
        offer(0, Steps.of(record(0, 1).build()));
        lone.replica.runFor(300);
        offer(1, Steps.of(record(1, 1).build()));
        lone.replica.runFor(20);
        assertThat(lone.entries).isEmpty();

        lone.replica.ready = true;
        lone.shard.onRoleChange();
        lone.replica.runFor(1);
        assertThat(sitesByEntry()).containsExactly(List.of(1));
    }

    @Test
    void aShardWhoseLoopStandsStillIsNotAnnouncedAsServed() {
        lone.replica.standStill(1_000);
        assertThat(lone.shard.presence().getServed()).isTrue();

        lone.replica.standStill(600);
        assertThat(lone.shard.presence().getServed()).isFalse();

        lone.replica.runFor(1);
        assertThat(lone.shard.presence().getServed()).isTrue();
    }

    @Test
    void openingsArePacedAndACutSiteGoesFirst() {
        for (int site = 0; site < 5; site++) {
            offer(site, opening(site, FIRST_VERSION + 1, 20_000, site == 3 ? 1_000 : 2_000));
        }
        lone.replica.runFor(6);
        lone.apply(lone.entries.get(0).toByteString());
        offer(5, Steps.of(record(5, 1).build()));
        lone.replica.runFor(6);
        assertThat(sitesByEntry()).containsExactly(List.of(3), List.of(5));

        lone.replica.runFor(200);
        assertThat(sitesByEntry()).as("until those are committed").hasSize(4);
    }

    @Test
    void aCutPassesALogThatHasStalled() {
        offer(0, Steps.of(record(0, 1).build()));
        lone.replica.runFor(ShardLeader.STALLED_MS + 300);
        offer(1, Steps.of(record(1, 1).build()));
        offer(2, Steps.of(record(2, 1).setBudget(Budgets.of(2_000)).build()));
        lone.replica.runFor(20);
        assertThat(sitesByEntry()).containsExactly(List.of(0), List.of(2));
    }

    private List<List<Integer>> sitesByEntry() {
        return Lists.transform(lone.entries, entry -> Lists.transform(entry.getWritesList(), SiteWrite::getSite));
    }

    private static SiteRecord.Builder record(int site, int nth) {
        return SiteRecord.newBuilder()
                .setSite(site)
                .setVersion(FIRST_VERSION + nth)
                .setParent(FIRST_VERSION + nth - 1);
    }

    /** Its viewers share one group, which takes the whole budget. */
    private ChainStep opening(int site, long version, int viewers, int kbps) {
        SiteSnapshot.Builder opening = SiteSnapshot.newBuilder()
                .setSite(site)
                .setVersion(version)
                .setOwner(owners.get(site))
                .setBudget(Budgets.of(kbps))
                .addDeviceNames("tv");
        for (int viewer = 1; viewer <= viewers; viewer++) {
            opening.addViewer(viewer)
                    .addChannel(1)
                    .addKbps(kbps)
                    .addAddress(1)
                    .addNumber(version)
                    .addPriority(1)
                    .addDevice(0)
                    .addReason(1)
                    .addRequestKey(viewer);
        }
        return Steps.of(opening.build());
    }

    private void offer(int site, ChainStep... steps) {
        SiteAppend.Builder append = SiteAppend.newBuilder()
                .setEpoch(1)
                .setClockId(1)
                .addAllSteps(Stream.of(steps)
                        .map(step -> SiteFacts.of(
                                        step.hasOpening() ? Ledger.fromSnapshot(step.getOpening()) : new Ledger(site))
                                .countedIn(step)
                                .toByteString())
                        .toList())
                .setDeliveredVersion(FIRST_VERSION);
        lone.shard.onPeerMessage(
                1,
                PeerMessage.newBuilder()
                        .setPassedOn(LoneShard.fromSite(site).setAppend(append))
                        .build());
    }
}
