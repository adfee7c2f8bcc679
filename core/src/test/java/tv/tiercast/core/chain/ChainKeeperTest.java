package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.CohortRules;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Departure;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** What a replica grants and stores, also for a site that breaks the rules. */
class ChainKeeperTest extends ScriptedChain {
    @Test
    void aRepeatedClaimGetsTheSameGrantAndALateOneFencesNobody() {
        SiteGrant granted = claim(100, 1, 0);
        assertThat(claim(100, 1, 0)).isEqualTo(granted);
        claim(101, 2, 0);

        SiteGrant late = claim(100, 1, 0);

        assertThat(late.getOwner().getClockId()).isEqualTo(101);
        assertThat(shard.keeper.granted().getEpoch()).isEqualTo(3);
        assertThat(append(next()).getBroken()).isEqualTo(BrokenRule.NOT_THE_OWNER);
    }

    @Test
    void aGrantLeavesTheLedgerOutIfTheTableAloneCounts() {
        assertThat(claim(100, 1, 1).hasChain()).isFalse();
        assertThat(new Rebuild(claim(100, 1, 0).getChain())
                        .delivered()
                        .snapshot()
                        .getViewerList())
                .containsExactly(tv.id);
    }

    @Test
    void aClaimCannotUseUpTheNumbers() {
        SiteClaim.Builder greedy = SiteClaim.newBuilder()
                .setOwner(Owner.newBuilder().setClockId(100))
                .setReplacesEpoch(1);
        KeptSite before = shard.keeper.toMessage();

        shard.keeper.claim(greedy.clone().setKnownEpoch(Long.MAX_VALUE).build(), site.wallMs());
        shard.keeper.claim(greedy.clone().setKnownVersion(-1).build(), site.wallMs());
        shard.keeper.claim(greedy.clone().setKnownRevision(Long.MAX_VALUE).build(), site.wallMs());

        assertThat(shard.keeper.toMessage()).isEqualTo(before);
    }

    @Test
    void aSnapshotKeepsTheTailAndAPendingDeclaration() {
        storeUnheard(newcomer, 2);
        long revision = shard.declare(1_000);

        shard.restart();

        assertThat(shard.end().contains(newcomer.id)).isTrue();
        assertThat(shard.base().contains(newcomer.id)).isFalse();
        assertThat(shard.keeper.declared().limits(shard.end().budget()).kbps(LinkTree.UPLINK))
                .isEqualTo(1_000);
        assertThat(shard.keeper.isInForce(revision)).isFalse();
        assertThat(shard.keeper.isInForce(revision - 1)).isTrue();
    }

    @Test
    void noRecordChangesWhatTheOperatorHasDeclared() {
        long revision = shard.declare(GOAL_KBPS);
        Declaration forged = Declaration.newBuilder()
                .setSource("noc")
                .setSequence(99)
                .setKbps(100_000)
                .build();
        var budget = Budgets.declare(shard.keeper.declared().into(shard.end().budget()), forged);

        assertThat(append(next().setBudget(budget)).getBroken()).isEqualTo(BrokenRule.NO_RULE_BROKEN);
        assertThat(append(next().addChanges(joining(50))).getBroken()).isEqualTo(BrokenRule.OVER_THE_DECLARED);
        assertThat(shard.keeper.declared().revision()).isEqualTo(revision);
    }

    @Test
    void aTailThatIsNeverDeliveredIsBounded() {
        while (append(next()).getBroken() == BrokenRule.NO_RULE_BROKEN) {
            assertThat(shard.keeper.chain().tail()).hasSizeLessThanOrEqualTo(VersionSpans.ACCEPTED);
        }

        assertThat(shard.keeper.chain().tail()).hasSize(VersionSpans.ACCEPTED);
    }

    @Test
    void aVersionCannotCostManyEmptyRecords() {
        SiteRecord.Builder leaping = next().setVersion(shard.end().version() + VersionSpans.ACCEPTED + 1);

        assertThat(append(leaping).getBroken()).isEqualTo(BrokenRule.TOO_FAR_AHEAD);
    }

    /** The network's check allows names of 100 characters. */
    @Test
    void aDeviceWithALongNameIsAdmitted() {
        String name = "x".repeat(65);
        site.configure(
                network -> network.addDevices(network.getDevices(0).toBuilder().setName(name)));
        run(1_000);

        watch(site.addViewer(name, Priority.STANDARD), 2);
    }

    @Test
    void aRecordOnTheMiddleOfTheTailCannotPassTheMostViewers() {
        long parent = shard.end().version();
        for (int round = 0; round < 3; round++) {
            SiteRecord.Builder crowd = next().setParent(parent);
            LongStream.range(0, 45_000).forEach(n -> crowd.addChanges(joining(crowd.getVersion() * 100_000 + n)));
            if (append(crowd).getBroken() != BrokenRule.NO_RULE_BROKEN) {
                break;
            }
            parent = crowd.getVersion();
            SiteRecord.Builder gone = next();
            Ledger end = shard.end();
            for (int slot = 0; slot < end.size(); slot++) {
                gone.addChangesBuilder().setViewer(end.viewer(slot)).setGone(true);
            }
            append(gone);
        }
        append(next().setParent(parent));

        assertThat(shard.end().size()).isLessThanOrEqualTo(Ledger.MAX_VIEWERS);
    }

    @Test
    void voidsCannotCostEverMoreEmptyRecords() {
        long base = shard.base().version();
        append(next().setVersion(base + VersionSpans.ACCEPTED));

        assertThat(append(next().setParent(base)).getBroken()).isEqualTo(BrokenRule.TOO_FAR_AHEAD);
    }

    @Test
    void aTailIsBoundedInBytes() {
        SiteRecord padding =
                SiteRecord.newBuilder().setUnknownFields(unknownField(8 << 20)).build();
        for (int records = 0; records < 20; records++) {
            append(next().mergeFrom(padding));
        }

        assertThat(shard.keeper.toMessage().getSerializedSize()).isLessThan(StepLimits.MAX_TAIL_BYTES + (1 << 20));
    }

    @Test
    void aCutIsRefusedIfItsCohortsWouldFillTheHeap() {
        SiteRecord.Builder crowd = next();
        for (int n = 0; n < 10_000; n++) {
            crowd.addChanges(joining(100 + n).setChannel(10 + n).setKbps(0).setDevice("box " + n % 1_000));
        }
        assertThat(append(crowd).getBroken()).isEqualTo(BrokenRule.NO_RULE_BROKEN);

        SiteRecord.Builder cut = next().setBudget(shard.end().budget()).setCohorts(CohortRules.getDefaultInstance());

        assertThat(objectionTo(cut)).contains("too many cohorts");
    }

    @ParameterizedTest
    @MethodSource
    void aRecordWithUnfitTermsIsRefused(SiteRecord.Builder unfit) {
        assertThat(refusalOf(next().mergeFrom(unfit.build()))).isNotEmpty();
    }

    static Stream<SiteRecord.Builder> aRecordWithUnfitTermsIsRefused() {
        return Stream.of(
                SiteRecord.newBuilder().setSite(ModelSite.ID + 1),
                SiteRecord.newBuilder().setBudget(Budgets.of(1)),
                SiteRecord.newBuilder()
                        .setBudget(Budgets.of(100_000).toBuilder().setRevision(1_000)),
                SiteRecord.newBuilder().setOwner(Owner.newBuilder().setEpoch(9)));
    }

    @ParameterizedTest
    @MethodSource
    void aRecordWithUnfitRowsChangesNoLedger(SiteRecord.Builder unfit) {
        assertThat(objectionTo(next().mergeFrom(unfit.build()))).isNotEmpty().doesNotContain("miscounted");
    }

    static Stream<SiteRecord.Builder> aRecordWithUnfitRowsChangesNoLedger() {
        SiteRecord.Builder crowd = SiteRecord.newBuilder();
        LongStream.rangeClosed(1, Ledger.MAX_VIEWERS).forEach(n -> crowd.addChanges(joining(100 + n)));
        SiteRecord.Builder devices = SiteRecord.newBuilder();
        LongStream.range(0, 2_000)
                .forEach(n -> devices.addChanges(joining(100 + n).setDevice("box " + n)));
        return Stream.of(
                crowd,
                devices,
                SiteRecord.newBuilder().addChanges(joining(50).setDevice("x".repeat(101))),
                SiteRecord.newBuilder().addIdleLeaves(Departure.newBuilder().setUnknownFields(unknownField(1_000))),
                SiteRecord.newBuilder().addRefusals(Refusal.newBuilder().setDevice("x".repeat(1_000))),
                // An early cut is exempt from the declared figure, so it may only lower.
                SiteRecord.newBuilder().setEarly(true).setBudget(Budgets.of(100_000)),
                SiteRecord.newBuilder()
                        .setEarly(true)
                        .setBudget(Budgets.of(2 * LOWEST_KBPS))
                        .addChanges(joining(50))
                        .addChanges(
                                Change.newBuilder().setViewer(1).setChannel(1).setKbps(LOWEST_KBPS)));
    }

    private SiteGrant claim(long clockId, long replacesEpoch, long wholeTableEpoch) {
        SiteClaim claim = SiteClaim.newBuilder()
                .setOwner(Owner.newBuilder().setClockId(clockId))
                .setReplacesEpoch(replacesEpoch)
                .setWholeTableEpoch(wholeTableEpoch)
                .build();
        return shard.keeper.claim(claim, site.wallMs());
    }

    private SiteRecord.Builder next() {
        long end = shard.end().version();
        return SiteRecord.newBuilder().setSite(ModelSite.ID).setVersion(end + 1).setParent(end);
    }

    private SiteReceipt append(SiteRecord.Builder record) {
        return store(report().addSteps(encoded(Steps.of(record.build()))).build());
    }

    private SiteAppend.Builder report() {
        Owner writer = shard.base().owner();
        return SiteAppend.newBuilder().setEpoch(writer.getEpoch()).setClockId(writer.getClockId());
    }

    /** A step that no ledger takes gets the counts of the log's end. */
    ByteString encoded(ChainStep step) {
        Chain chain = shard.keeper.chain();
        try {
            StepLimits.checkOn(chain.parentOf(step.getRecord()), step.getRecord());
            chain.add(step);
        } catch (BrokenRuleException unfit) {
            // The test means it to be.
        }
        return chain.endFacts().countedIn(step).toByteString();
    }

    SiteReceipt store(SiteAppend append) {
        return shard.keeper.append(append, (step, lateWallMs, before) -> {});
    }

    /** Returns what is wrong with a record that only a reader can judge, which must change no ledger. */
    String objectionTo(SiteRecord.Builder record) {
        SiteSnapshot before = shard.end().snapshot();
        ChainStep.Builder step = Steps.parse(encoded(Steps.of(record.build()))).toBuilder();
        step.getCountsBuilder().clearLoadKbps(); // so that it passes for being within any budget
        assertThat(store(report().addSteps(step.build().toByteString()).build()).getStoredVersion())
                .isEqualTo(record.getVersion());
        assertThat(shard.end().snapshot()).isEqualTo(before);
        store(report().setDeliveredVersion(record.getVersion()).build());
        Rebuild rebuilt = new Rebuild(shard.keeper.stored());
        assertThat(rebuilt.delivered().snapshot()).isEqualTo(before);
        return rebuilt.flaw();
    }

    String refusalOf(SiteRecord.Builder record) {
        KeptSite before = shard.keeper.toMessage();
        SiteReceipt receipt = append(record);
        assertThat(receipt.getBroken()).isEqualTo(BrokenRule.UNFIT_STEP);
        assertThat(shard.keeper.toMessage()).isEqualTo(before);
        return receipt.getDetail();
    }

    private static UnknownFieldSet unknownField(int bytes) {
        UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[bytes]))
                .build();
        return UnknownFieldSet.newBuilder().addField(999, field).build();
    }

    private static Change.Builder joining(long viewer) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(2)
                .setKbps(LOWEST_KBPS)
                .setPriority(Priority.BASIC)
                .setDevice("tv");
    }
}
