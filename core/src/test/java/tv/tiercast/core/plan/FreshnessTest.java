package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.Mend;

class FreshnessTest {
    private final TestSite site = new TestSite(Lineup.builtIn(), 100_000);

    @Test
    void aMoveFollowsTheLinkAndNamesItsOldestMeasurement() {
        site.tune(1, 1, "tv", STANDARD);
        int records = site.records.size();

        site.report(1, LinkState.of(1500, 0));
        site.run(500);

        assertThat(site.changesSince(records))
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(1500, Reason.OWN_LINK));
        assertThat(site.records.get(records).getOldestMeasurementMs()).isEqualTo(site.nowMs - 3000);
    }

    @Test
    void aMeasurementAboutToExpireIsNotUsed() {
        site.tune(1, 1, "tv", STANDARD);
        site.report(1, LinkState.of(1500, 0));
        site.sendDigest();

        site.nowMs += 1900;
        assertThat(site.commit(Work.NONE)).isNull();

        site.run(500);
        assertThat(site.kbps(1)).as("once a digest vouches for it again").isEqualTo(1500);
    }

    @Test
    void anUnmeasuredViewerMovesOnlyDownAndOnlyForBudget() {
        site.tune(1, 1, "phone", STANDARD);
        site.tune(2, 1, "tv", STANDARD);
        site.leave(1);
        site.tune(1, 1, "phone", STANDARD);
        site.leave(2);
        site.reporting = false;
        site.nowMs += 5000;

        site.run(60_000);
        assertThat(site.kbps(1)).as("not consolidated").isEqualTo(4500);

        SiteRecord cut = site.budget(1000);
        assertThat(cut.getChangesList())
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(800, Reason.BUDGET));
        assertThat(cut.hasOldestMeasurementMs()).isFalse();

        site.budget(100_000);
        site.run(60_000);
        assertThat(site.kbps(1)).isEqualTo(800);

        site.reporting = true;
        site.run(10_000);
        assertThat(site.kbps(1)).isEqualTo(2500);
    }

    @Test
    void unmeasuredViewersGiveUpAGroupWhenAWeakLinkNeedsOne() {
        fillAChannelWithUnmeasured(STANDARD);

        SiteRecord record = site.submit(List.of(site.request(9, 1, "tv", STANDARD, LinkState.of(400, 0))));

        assertThat(record.getChangesList())
                .extracting(Change::getViewer, Change::getKbps, Change::getReason)
                .containsExactly(tuple(9L, 400, Reason.REQUESTED), tuple(1L, 2500, Reason.CONSOLIDATION));
    }

    /** The lowest tier alone would serve the weak link better, which must not keep it off the menu. */
    @ParameterizedTest
    @CsvSource({"800, 400", "1900, 1500"})
    void aCutStillLowersUnmeasuredViewersBeforeParkingOrLoweringOthers(long budgetKbps, int criticalKbps) {
        fillAChannelWithUnmeasured(Priority.BASIC);
        site.submit(List.of(site.request(5, 1, "tv", STANDARD, LinkState.of(400, 0))));
        site.submit(List.of(site.request(6, 2, "tv", Priority.CRITICAL, LinkState.of(1500, 0))));

        site.commit(Work.of(Budgets.of(budgetKbps)));

        assertThat(LongStream.rangeClosed(1, 5).mapToObj(site::kbps)).containsOnly(400);
        assertThat(site.kbps(6)).isEqualTo(criticalKbps);
    }

    @Test
    void aGroupThatACutClosesNoLongerCrowdsOutAViewerOfTheSamePriority() {
        site.submit(List.of(
                site.request(1, 1, "tv", Priority.CRITICAL, LinkState.of(4500, 0)),
                site.request(2, 1, "tablet", STANDARD, LinkState.of(4500, 0)),
                site.request(3, 1, "tv", Priority.CRITICAL, LinkState.of(800, 0)),
                site.request(4, 1, "tv", Priority.PREMIUM, LinkState.of(2500, 0)),
                site.request(5, 1, "phone", STANDARD, LinkState.of(1500, 0))));
        site.report(2, LinkState.NONE);
        site.run(1000);
        site.report(1, LinkState.of(400, 0));
        site.sendDigest();

        site.budget(6800);

        assertThat(LongStream.rangeClosed(1, 5).mapToObj(site::kbps)).containsExactly(400, 2500, 800, 2500, 1500);
    }

    @Test
    void anUnmeasuredViewersGroupIsGivenUpOnlyIfItCannotBeReopened() {
        site.submit(List.of(
                site.request(1, 1, "tv", Priority.CRITICAL, LinkState.of(4500, 0)),
                site.request(2, 1, "tablet", Priority.CRITICAL, LinkState.of(2500, 0)),
                site.request(3, 1, "tv", Priority.PREMIUM, LinkState.of(1500, 0)),
                site.request(4, 1, "tablet", Priority.BASIC, LinkState.of(400, 0)),
                site.request(5, 1, "tablet", Priority.CRITICAL, LinkState.of(400, 0)),
                site.request(6, 1, "tv", Priority.PREMIUM, LinkState.of(4500, 0)),
                site.request(7, 3, "tv", STANDARD, LinkState.of(1500, 0))));
        LongStream.of(2, 3, 4, 6, 7).forEach(viewer -> site.report(viewer, LinkState.NONE));
        site.run(1000);
        site.report(5, LinkState.of(800, 0));
        site.run(1000);
        site.report(6, LinkState.of(800, 0));
        site.sendDigest();

        site.budget(10_300);

        assertThat(site.kbps(2)).isEqualTo(2500);
    }

    private void fillAChannelWithUnmeasured(Priority priority) {
        int[] ceilings = {4500, 2500, 1500, 800};
        for (int i = 0; i < ceilings.length; i++) {
            site.submit(List.of(site.request(i + 1, 1, "tv", priority, LinkState.of(ceilings[i], 0))));
            site.report(i + 1, LinkState.NONE);
        }
    }

    @Test
    void aStateFromBeforeAChannelChangeDoesNotUndoIt() {
        site.submit(List.of(site.request(1, 1, "tv", STANDARD, LinkState.of(400, 0))));
        site.measurements.accept(0, full(1000, site.ledger.version(), LinkState.of(400, 0)));
        site.commit(Work.of(List.of(site.request(1, 4, "tv", STANDARD, TestSite.FAST))));

        site.planner = new SitePlanner();
        assertThat(site.commit(Work.NONE)).isNull();

        site.measurements.accept(0, full(1001, site.ledger.version(), LinkState.of(400, 0)));
        assertThat(site.commit(Work.NONE).getChanges(0).getKbps()).isEqualTo(400);
    }

    @Test
    void aMendWithoutMeasurementsPutsNobodyAboveItsLastAssignment() {
        site.tune(1, 1, "tv", STANDARD);
        site.report(1, LinkState.of(800, 0));
        site.submit(List.of(site.request(2, 4, "tv", STANDARD, LinkState.of(800, 0))));
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(800, 800);
        site.nowMs += 10_000;

        Mend mend = Mend.newBuilder()
                .setId(3)
                .addAllViewer(List.of(1L, 2L))
                .addAllChannel(List.of(1, 0))
                .addAllKbps(List.of(4500, 0))
                .build();
        SiteRecord record = site.commit(new Work(List.of(), null, mend));

        assertThat(record.getMendId()).isEqualTo(3);
        assertThat(record.hasOldestMeasurementMs()).isFalse();
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(800, 800);
    }

    @Test
    void aMendWithoutMeasurementsTakesBackAMoveUp() {
        site.submit(List.of(site.request(1, 1, "tv", STANDARD, LinkState.of(400, 0))));
        site.report(1, TestSite.FAST);
        site.run(500);
        assertThat(site.kbps(1)).isEqualTo(4500);
        site.nowMs += 10_000;

        site.commit(new Work(
                List.of(),
                null,
                Mend.newBuilder()
                        .setId(1)
                        .addViewer(1)
                        .addChannel(1)
                        .addKbps(400)
                        .build()));

        assertThat(site.kbps(1)).isEqualTo(400);
    }

    /** The viewer was surveyed while it received nothing, and a lone report then shows no room for any tier. */
    @Test
    void aMendDoesNotLowerAViewerByAStateMadeWithoutItsTier() {
        TestSite emptied = new TestSite(Lineup.builtIn(), 10_000);
        emptied.tune(1, 1, "tv", Priority.PREMIUM);
        emptied.report(1, LinkState.of(400, 0, LinkState.THIN));
        emptied.measurements.accept(
                0,
                emptied.nextDigest().toBuilder()
                        .setSurveyedVersion(emptied.ledger.version())
                        .build());

        emptied.commit(new Work(
                List.of(),
                null,
                Mend.newBuilder().setId(1).addViewer(1).addChannel(0).addKbps(0).build()));

        assertThat(emptied.kbps(1)).isEqualTo(4500);
    }

    @Test
    void aMendNamesEvenAMoveThatItMakesAgain() {
        site.tune(1, 1, "tv", STANDARD);
        site.budget(1000);
        site.nowMs += 10_000;

        Mend mend = Mend.newBuilder()
                .setId(1)
                .addViewer(1)
                .addChannel(1)
                .addKbps(4500)
                .build();

        assertThat(site.commit(new Work(List.of(), null, mend)).getChangesList())
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(800, Reason.BUDGET));
    }

    @Test
    void afterAMissedDigestOnlyAFullOneCounts() {
        Measurements measurements = new Measurements();
        Digest.Builder delta = Digest.newBuilder().addViewer(1).addLink(TestSite.FAST);

        assertThat(measurements.accept(0, delta.setSeq(1).build())).isFalse();
        assertThat(measurements.accept(0, full(2, 0, LinkState.of(400, 0)))).isTrue();
        assertThat(measurements.accept(0, delta.setSeq(2).build()))
                .as("a repeat is ignored")
                .isTrue();
        assertThat(measurements.accept(0, delta.setSeq(4).build())).isFalse();
        assertThat(measurements.accept(5, delta.setSeq(3).build()))
                .as("from another agent")
                .isFalse();
        assertThat(measurements.link(1)).isEqualTo(LinkState.of(400, 0));
        assertThat(measurements.isFresh(5, site.nowMs)).isFalse();
    }

    @Test
    void aStateThatWasIgnoredCountsOnceALaterDigestVouchesForIt() {
        site.tune(1, 1, "tv", STANDARD);
        long version = site.ledger.version();
        site.measurements.accept(0, full(100, version - 1, LinkState.of(1500, 0)));
        assertThat(site.plan(Work.NONE)).isNull();

        Digest.Builder nothingNew = Digest.newBuilder().setSeq(101).setOldestMeasurementMs(site.nowMs);
        site.measurements.accept(0, nothingNew.setSurveyedVersion(version).build());
        site.commit(Work.NONE);

        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    @Test
    void aStateThatIsListedAgainAfterAChannelChangeCounts() {
        site.submit(List.of(site.request(1, 1, "tv", STANDARD, LinkState.of(1500, 0))));
        site.commit(Work.of(List.of(site.request(1, 2, "tv", STANDARD, TestSite.FAST))));
        assertThat(site.kbps(1)).isGreaterThan(1500);

        site.report(1, LinkState.of(1500, 0));
        site.run(500);

        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    /** The site may install both moves as one, and would then hold the viewer down for a link that never failed. */
    @Test
    void aRiseWithNoSurveySinceARegroupingIsNotPutDownToTheLink() {
        NetworkConfig.Builder network = BuiltIn.network(4).toBuilder();
        network.getPolicyBuilder().setMaxGroups(1);
        TestSite merged = new TestSite(Lineup.of(network.build()), 100_000);
        merged.tune(1, 1, "tv", STANDARD);
        long surveyed = merged.ledger.version();
        merged.join(2, 1, STANDARD, 400);
        assertThat(merged.kbps(1)).isEqualTo(400);
        merged.commit(Work.of(List.of(merged.leaving(2))));
        int records = merged.records.size();

        merged.report(1, TestSite.FAST);
        merged.measurements.accept(
                0, merged.nextDigest().toBuilder().setSurveyedVersion(surveyed).build());
        merged.commit(Work.NONE);

        assertThat(merged.changesSince(records))
                .extracting(Change::getKbps, Change::getReason)
                .containsExactly(tuple(4500, Reason.CONSOLIDATION));
    }

    private Digest full(long seq, long surveyedVersion, int link) {
        return Digest.newBuilder()
                .setSeq(seq)
                .setFull(true)
                .setSurveyedVersion(surveyedVersion)
                .setOldestMeasurementMs(site.nowMs)
                .addViewer(1)
                .addLink(link)
                .build();
    }

    @Test
    void aCutThatEndedUnheardDoesNotTakeALoweringForTheLinkWithIt() {
        TestSite site = new TestSite(Lineup.builtIn(), 20_000);
        site.tune(1, 1, "tv", Priority.STANDARD);
        site.tune(2, 2, "tv", Priority.STANDARD);
        Mend.Builder mend = Mend.newBuilder().setId(1);
        mend.addViewer(1).addChannel(1).addKbps(site.kbps(1));
        mend.addViewer(2).addChannel(2).addKbps(site.kbps(2));
        mend.getUnheardCutBuilder().setCutKbps(1_200).setBudgetKbps(20_000).setLoadKbps(site.ledger.loadKbps());
        site.report(1, LinkState.of(400, 0));
        site.run(500);
        site.budget(1_200);
        site.reporting = false;
        site.run(6_000);

        site.commit(new Work(List.of(), Budgets.of(20_000), mend.build()));

        assertThat(site.kbps(1)).isEqualTo(400);
        assertThat(site.kbps(2)).isEqualTo(mend.getKbps(1));
    }

    @Test
    void aMendWithoutMeasurementsTakesBackALoweringForTheLinkThatWasNotDelivered() {
        site.tune(1, 1, "tv", STANDARD);
        site.report(1, LinkState.of(800, 0));
        site.run(500);
        assertThat(site.kbps(1)).isEqualTo(800);
        site.nowMs += 10_000;

        Mend.Builder mend = Mend.newBuilder().setId(1).addViewer(1).addChannel(1);
        site.commit(new Work(
                List.of(),
                null,
                mend.addKbps(4500).addDueKbps(4500).addMostKbps(4500).build()));

        assertThat(site.kbps(1)).isEqualTo(4500);
    }
}
