package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.query.FindViewer;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.SiteAlarm;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.story.ViewerHistory;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.simulator.Machine;

/** Replicas keep a site as bytes, and fold them when they choose. The oracle is a ledger and a history that saw every record. */
class FoldedSiteTest {
    private static final int VIEWERS = 40;

    private final TestCluster cluster = new TestCluster();
    private final WritingAgent agent = new WritingAgent(cluster, 0);
    private final ViewerHistory history = new ViewerHistory();
    private final Ledger ledger;

    FoldedSiteTest() {
        agent.claim();
        ChainStep opening = agent.opening(VIEWERS / 2);
        agent.store(opening);
        agent.deliver();
        ledger = Ledger.fromSnapshot(opening.getOpening());
        history.adopt(opening.getOpening());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noFoldOrRestartChangesALedgerOrAStory(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 12; round++) {
            for (int records = 0; records < 60; records++) {
                SiteRecord record = anyRecord(random);
                history.add(record, ViewerHistory.notesOn(record, ledger), ledger.size());
                ledger.apply(record);
                agent.store(Steps.of(record));
                agent.deliver();
            }
            if (round == 3) { // while a shard's snapshot would still hold every row
                cluster.controllers.forEach(Machine::restart);
                cluster.run(5_000);
            }
            assertThat(cluster.reply(0, 0, Query.newBuilder().setCopy(0))
                            .getCopy()
                            .getLedger())
                    .isEqualTo(ledger.snapshot());
            for (long viewer : LongStream.rangeClosed(1, VIEWERS + 1).toArray()) {
                assertThat(find(FindViewer.newBuilder().setViewer(viewer).setStories(Page.getDefaultInstance())))
                        .flatExtracting(ViewerTrace::getEventsList)
                        .isEqualTo(history.story(viewer));
                assertThat(find(FindViewer.newBuilder().setViewer(viewer).setMembers(Page.getDefaultInstance())))
                        .hasSize(ledger.contains(viewer) ? 1 : 0);
            }
        }
        cluster.run(45_000);
        assertThat(heldBytes()).as("what is held of 720 records").isLessThan(20_000);
    }

    @Test
    void aFoldThatIsDueWaitsForABurstToEnd() {
        while (heldBytes() < 20_000) {
            agent.store(agent.join(1, 1 + (int) (agent.version % 10)));
            agent.deliver();
        }
        cluster.run(3_000);
        assertThat(heldBytes()).isGreaterThanOrEqualTo(20_000);

        cluster.run(40_000);
        assertThat(heldBytes()).isLessThan(5_000);
    }

    @Test
    void aQuietSitesFlawIsFoundAndRaisesAnAlarm() throws Exception {
        agent.store(Steps.of(agent.next()
                .addChanges(Change.newBuilder().setViewer(99).setChannel(1))
                .build()));
        agent.deliver();
        assertThat(isAlarmed()).isFalse();

        cluster.run(320_000);

        assertThat(isAlarmed()).isTrue();
        assertThat(cluster.<Boolean>read(
                        0,
                        0,
                        site -> new SiteLog(((StoredSite) site).log().image(), 0)
                                .image()
                                .hasFlaw()))
                .as("it is in a snapshot")
                .isTrue();
        assertThat(agent.deliver().getBroken()).isEqualTo(BrokenRule.UNFIT_STEP);
    }

    /** All that a replica may hold of a site must fit in a query's answer, and in a grant. */
    @Test
    void theLargestSiteIsStillReadAndHandedOn() throws Exception {
        agent.renews = agent;
        agent.open(Ledger.MAX_VIEWERS);
        cluster.run(1_000);
        agent.open(Ledger.MAX_VIEWERS);
        agent.store(agent.opening(Ledger.MAX_VIEWERS - 1));

        for (int at = 0; at < 3; at++) {
            assertThat(cluster.reply(at, 0, Query.newBuilder().setCopy(0))
                            .getCopy()
                            .getLedger()
                            .getViewerCount())
                    .isEqualTo(Ledger.MAX_VIEWERS);
        }
        agent.claim();
        assertThat(new Rebuild(agent.grant.getChain()).chain().end().size()).isEqualTo(Ledger.MAX_VIEWERS - 1);
    }

    @Test
    void anOwnerThatDeliversWhatNoLedgerTakesIsMadeToOpenItsSiteAgain() throws Exception {
        agent.store(Steps.of(agent.next()
                .addChanges(Change.newBuilder().setViewer(99).setChannel(1).setKbps(400))
                .build()));
        BrokenRule broken = agent.deliver().getBroken();
        for (int records = 0; records < 1_000 && broken == BrokenRule.NO_RULE_BROKEN; records++) {
            agent.store(agent.join(1, 1 + records % 10));
            broken = agent.deliver().getBroken();
        }
        assertThat(broken).isEqualTo(BrokenRule.UNFIT_STEP);
        assertThat(cluster.reply(0, 0, Query.newBuilder().setCopy(0)).getCopy().getLedger())
                .isEqualTo(ledger.snapshot());

        agent.renews = agent;
        agent.open(5);
        assertThat(agent.store(agent.join(6, 1)).getBroken()).isEqualTo(BrokenRule.NO_RULE_BROKEN);
        agent.deliver();
        assertThat(cluster.reply(0, 0, Query.newBuilder().setCopy(0))
                        .getCopy()
                        .getLedger()
                        .getViewerCount())
                .isEqualTo(6);
    }

    private int heldBytes() {
        return cluster.read(0, 0, site -> site.stored().getSerializedSize());
    }

    private boolean isAlarmed() throws Exception {
        return SiteAlarm.LOG_FLAWED.standsAt(cluster.state(0, 0), cluster.read(0, 0, SiteView::wallMs));
    }

    private List<ViewerTrace> find(FindViewer.Builder find) throws Exception {
        Reply reply = cluster.reply(0, 0, Query.newBuilder().setViewer(find));
        return reply.getViewersList();
    }

    private SiteRecord anyRecord(SplittableRandom random) {
        long viewer = 1L + random.nextInt(VIEWERS);
        int channel = 1 + random.nextInt(10);
        SiteRecord.Builder record = agent.next();
        switch (random.nextInt(6)) {
            case 0 ->
                record.addChanges(
                        Change.newBuilder().setViewer(viewer).setGone(true).setReason(Reason.LEFT));
            case 1 ->
                record.addRefusals(Refusal.newBuilder()
                        .setViewer(viewer)
                        .setChannel(channel)
                        .setReason(Reason.BUDGET));
            default ->
                record.addChanges(WritingAgent.joining(viewer, channel)
                        .setRequestKey(random.nextInt(3))
                        .setLossPpm(random.nextInt(500)));
        }
        return record.build();
    }
}
