package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.declaration;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** A shard starts from what release 0.5.0 has stored: twenty joins and two cuts, which its controllers planned. */
class UpgradedShardTest {
    private final TestCluster cluster = new TestCluster();
    private final Ledger logged = new Ledger(0);
    private final SiteLog log = new SiteLog(0);
    private final SitePlanner planner = new SitePlanner();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLedgerItsStoriesAndItsDeclarationsGoOn(boolean fromItsSnapshot) throws Exception {
        log(SiteRecord.newBuilder()
                .setVersion(1)
                .setConfigVersion(1)
                .setBudget(Budgets.of(TestCluster.BASE_KBPS))
                .setOwner(Owner.newBuilder().setEpoch(1).setClockId(1).setViewerAddress("there:1")));
        plan(Work.of(
                IntStream.rangeClosed(1, 20).mapToObj(UpgradedShardTest::join).toList()));
        plan(Work.of(
                Budgets.take(logged.budget(), declaration(1, 9_000).setCall(5).build())));
        Ledger table = new Ledger(logged);
        plan(Work.of(
                Budgets.take(logged.budget(), declaration(2, 8_000).setCall(6).build())));
        SiteImage.Builder image = log.image().toBuilder();
        SavedStories stories = image.getStories();
        cluster.foundFrom((fromItsSnapshot
                        ? image.setFormat(1)
                                .clearStories()
                                .clearKnown()
                                .addAllHistory(stories.getRowsList())
                                .mergeFrom(placingsOf(stories))
                                .clearKept()
                                .setLedger(logged.snapshot())
                        : image)
                .clearLogIndex()
                .build());

        assertThat(cluster.ledger(0, 0).snapshot()).isEqualTo(logged.snapshot());
        assertThat(cluster.state(0, 0).getUnheard())
                .as("that log does not say what was delivered")
                .isTrue();
        assertThat(cluster.<Collection<Declaration>>read(0, 0, SiteView::declared))
                .extracting(Declaration::getCall)
                .containsExactly(5L, 6L);
        assertThat(cluster.<List<ViewerEvent>>read(0, 0, site -> TestCluster.story(site, 7)))
                .extracting(ViewerEvent::getReason)
                .startsWith(Reason.REQUESTED, Reason.BUDGET);

        TestAgent after = cluster.agent(0);
        after.ledger = table;
        after.standby = true;
        cluster.run(900);
        assertThat(after.owns()).as("with no wait for the old owner's silence").isTrue();
        assertThat(after.ledger.size()).isEqualTo(20);
        assertThat(after.ledger.budgetKbps()).isEqualTo(8_000);
    }

    /** A packed field is its numbers' bytes. */
    private static ByteString placingsOf(SavedStories stories) {
        UnknownFieldSet.Field packed = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(stories.getPlacings())
                .build();
        return UnknownFieldSet.newBuilder()
                .addField(SiteImage.PLACINGS_FIELD_NUMBER, packed)
                .build()
                .toByteString();
    }

    private static SiteRequest join(int viewer) {
        return SiteRequest.newBuilder()
                .setSeq(viewer)
                .setViewer(viewer)
                .setRequestKey(viewer)
                .setChannel(1 + viewer % 10)
                .setPriority(Priority.STANDARD)
                .setDevice("tv")
                .setLink(LinkState.of(LinkState.NO_CEILING, 0))
                .build();
    }

    private void plan(Work work) {
        log(planner.plan(logged, Lineup.of(TestCluster.firstSettings().getConfig()), new Measurements(), work, 0));
    }

    private void log(SiteRecord.Builder record) {
        logged.apply(record.build());
        log.inherit(
                record.getVersion(),
                SiteStep.newBuilder().setRecord(record.build().toByteString()).build());
    }
}
