package tv.tiercast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class BudgetsTest {
    private final Budget base = Budgets.of(1000);

    @Test
    void theLowestFigureBindsAndOnlyAnOperatorCanRaiseIt() {
        Budget raised = Budgets.declare(base, declaration("a", 1, 3000).build());
        assertThat(Budgets.effectiveKbps(raised)).isEqualTo(3000);
        assertThat(Budgets.effectiveKbps(
                        Budgets.declare(raised, declaration("b", 1, 2000).build())))
                .isEqualTo(2000);
        assertThat(Budgets.effectiveKbps(Budgets.withLink(raised, OptionalLong.of(0))))
                .isZero();
        assertThat(Budgets.effectiveKbps(Budgets.declare(
                        base, declaration("m", 1, 3000).setLinkReading(true).build())))
                .isEqualTo(1000);
    }

    @Test
    void aStandingPushedReadingFollowsTheShareBothWays() {
        Budget read = Budgets.declare(
                base,
                declaration("m", 1, 800).setLinkReading(true).setUplinkKbps(800).build());
        Budget halved = Budgets.withTvShare(read, 0.5);
        assertThat(Budgets.effectiveKbps(halved)).isEqualTo(400);
        assertThat(Budgets.withTvShare(halved, 0.5)).isSameAs(halved);
        assertThat(Budgets.withTvShare(halved, 1)).isEqualTo(read);
    }

    @Test
    void aMonitorsReadingFallsOnlyWithAShareBelowItsOwn() {
        Budget read = Budgets.withLinkShare(Budgets.withLink(base, OptionalLong.of(470)), 0.94);
        assertThat(Budgets.effectiveKbps(Budgets.withTvShare(read, 0.95))).isEqualTo(470);
        Budget halved = Budgets.withTvShare(read, 0.5);
        assertThat(Budgets.effectiveKbps(halved)).isEqualTo(250);
        assertThat(Budgets.withTvShare(halved, 0.5)).isSameAs(halved);
    }

    @Test
    void aLateDeclarationCannotUndoANewerOneOrAWithdrawal() {
        Budget declared = Budgets.declare(base, declaration("a", 5, 500).build());
        assertThat(Budgets.declare(declared, declaration("a", 4, 100).build())).isSameAs(declared);

        Budget withdrawn = Budgets.withdraw(declared, "a", 6);
        assertThat(Budgets.effectiveKbps(withdrawn)).isEqualTo(1000);
        assertThat(Budgets.declare(withdrawn, declaration("a", 5, 500).build())).isSameAs(withdrawn);
    }

    @Test
    void aDeclarationExpiresOnTime() {
        Budget declared = Budgets.declare(
                base, declaration("a", 1, 500).setExpiresWallMs(70).build());

        assertThat(Budgets.expire(declared, 69)).isSameAs(declared);
        assertThat(Budgets.effectiveKbps(Budgets.expire(declared, 70))).isEqualTo(1000);
        assertThat(Budgets.nextExpiryWallMs(Budgets.expire(declared, 70))).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void sourcesAreBoundedAndOnlyWithdrawnOnesAreForgotten() {
        Budget full = base;
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            full = Budgets.declare(full, declaration("s" + source, 1, 500).build());
        }
        Declaration next = declaration("new", 1, 400)
                .setMadeWallMs(SourceQuota.REMEMBERED_MS)
                .build();
        assertThat(Budgets.take(full, next)).isSameAs(full);

        Budget replaced = Budgets.take(Budgets.withdraw(full, "s3", 2), next);
        assertThat(replaced.getDeclarationsCount()).isEqualTo(SourceQuota.MAX_SOURCES);
        assertThat(Budgets.find(replaced, "s3")).isNull();
    }

    @Test
    void aLateCopyStaysSupersededHoweverManySourcesCameThatDay() {
        Declaration cut = declaration("noc", 1, 500).build();
        Budget budget = Budgets.withdraw(Budgets.take(base, cut), "noc", 2);
        int most = SourceQuota.REMEMBERED_PER_LIVE * SourceQuota.MAX_SOURCES;
        Declaration.Builder ended = declaration("", 1, 0).setWithdrawn(true);
        for (int source = 0; source < 2 * most; source++) {
            budget = Budgets.take(budget, ended.setSource("s" + source).build());
        }
        assertThat(budget.getDeclarationsCount()).isEqualTo(most);
        assertThat(Budgets.take(budget, cut)).isSameAs(budget);

        Declaration.Builder unknown = declaration("new", 1, 400);
        assertThat(SourceQuota.objection(budget, unknown.build())).contains("512 sources");
        assertThat(Budgets.effectiveKbps(
                        Budgets.take(budget, declaration("noc", 3, 300).build())))
                .as("a name that the site knows")
                .isEqualTo(300);
        Budget nextDay = Budgets.take(
                budget, unknown.setMadeWallMs(SourceQuota.REMEMBERED_MS).build());
        assertThat(Budgets.effectiveKbps(nextDay)).isEqualTo(400);
        assertThat(nextDay.getDeclarationsCount()).isEqualTo(SourceQuota.MAX_SOURCES);
    }

    @Test
    void aPollerThatKeepsChangingItsNameShutsOutNoOther() {
        Budget budget = base;
        for (int source = 0; source < 2000; source++) {
            Declaration lapsing = reading("s" + source, "flood", 1, 900).toBuilder()
                    .setExpiresWallMs(2)
                    .build();
            budget = Budgets.expire(Budgets.take(budget, lapsing), 2);
        }
        assertThat(Budgets.effectiveKbps(Budgets.take(budget, reading("snmp", "other", 1, 600))))
                .isEqualTo(600);
    }

    @Test
    void onlyANumberedWithdrawalStopsACutThatIsOnItsWay() {
        Declaration cut = declaration("noc", 1, 500).build();
        Declaration numbered = declaration("noc", 2, 0).setWithdrawn(true).build();
        Declaration unnumbered = Budgets.after(Declaration.getDefaultInstance(), numbered);

        assertThat(Budgets.effectiveKbps(Budgets.take(Budgets.take(base, numbered), cut)))
                .isEqualTo(1000);
        assertThat(Budgets.effectiveKbps(Budgets.take(Budgets.take(base, unnumbered), cut)))
                .isEqualTo(500);
    }

    @Test
    void onlyANumberedRepeatOfAnOlderCallLeavesANewerCutAlone() {
        Declaration older = declaration("noc", 1, 900).build();
        Declaration cut = declaration("noc", 2, 500).build();
        Budget budget = Budgets.take(Budgets.take(base, older), cut);

        assertThat(Budgets.effectiveKbps(Budgets.take(budget, older))).isEqualTo(500);
        assertThat(Budgets.effectiveKbps(Budgets.take(budget, Budgets.after(cut, older))))
                .isEqualTo(900);
    }

    @Test
    void noDeclarationLiftsASitePastItsUplinkYetOldRecordsMeanWhatTheyDid() {
        Budget asStoredBefore =
                Budgets.declare(base, declaration("a", 1, 250_000).build());
        assertThat(Budgets.effectiveKbps(asStoredBefore)).isEqualTo(250_000);

        Budget capped = Budgets.withUplink(asStoredBefore, 1200);
        assertThat(Budgets.effectiveKbps(capped)).isEqualTo(1200);
        assertThat(Budgets.withUplink(capped, 1200)).isSameAs(capped);
        assertThat(Budgets.effectiveKbps(Budgets.withUplink(capped, 5000))).isEqualTo(5000);
        assertThat(Budgets.withUplink(capped, 300_000)).isEqualTo(asStoredBefore);
        assertThat(Budgets.withUplink(base, 1200)).isSameAs(base);
    }

    @Test
    void aWithdrawalEndsTheSourcesReadingButNeverALaterOne() {
        Declaration.Builder reading =
                declaration(Budgets.readingOf("snmp"), 1, 300).setLinkReading(true);
        Declaration withdrawal = declaration("snmp", 900, 0).setWithdrawn(true).build();
        Budget withdrawn = Budgets.take(Budgets.take(base, reading.build()), withdrawal);
        assertThat(Budgets.effectiveKbps(withdrawn)).isEqualTo(1000);
        assertThat(Budgets.find(withdrawn, "snmp")).isEqualTo(withdrawal);
        assertThat(Budgets.take(withdrawn, reading.build())).isSameAs(withdrawn);

        Budget polledAgain = Budgets.take(withdrawn, reading.setSequence(2).build());
        assertThat(Budgets.effectiveKbps(Budgets.take(polledAgain, withdrawal))).isEqualTo(300);
        assertThat(Budgets.take(base, withdrawal).getDeclarations(0).getFoundNothing())
                .isTrue();
    }

    @Test
    void aPollerCrowdsOutNeitherOperatorsNorOtherPollers() {
        Budget flooded = base;
        for (int source = 0; source < 2 * SourceQuota.MAX_SOURCES; source++) {
            flooded = Budgets.take(flooded, reading("s" + source, "flood", 1, 900));
        }
        assertThat(flooded.getDeclarationsCount()).isEqualTo(SourceQuota.MAX_READINGS_PER_TOKEN);
        assertThat(Budgets.effectiveKbps(Budgets.take(flooded, reading("snmp", "other", 1, 600))))
                .isEqualTo(600);

        for (int source = 0; source < 2 * SourceQuota.MAX_SOURCES; source++) {
            flooded = Budgets.take(flooded, reading("t" + source, "token" + source, 1, 900));
        }
        assertThat(flooded.getDeclarationsCount()).isEqualTo(SourceQuota.MAX_SOURCES);
        assertThat(Budgets.effectiveKbps(
                        Budgets.take(flooded, declaration("noc", 1, 300).build())))
                .isEqualTo(300);
    }

    @Test
    void aReadingsSequenceBindsOnlyItsOwnToken() {
        Declaration highest = reading("snmp", "revoked", Long.MAX_VALUE, 900);
        Declaration later =
                reading("snmp", "new", 2, 600).toBuilder().setMadeWallMs(2).build();
        Budget next = Budgets.take(Budgets.take(base, highest), later);
        assertThat(Budgets.effectiveKbps(next)).isEqualTo(600);
        assertThat(Budgets.take(next, highest)).isSameAs(next);
        assertThat(Budgets.take(
                        next, later.toBuilder().setSequence(1).setMadeWallMs(3).build()))
                .isSameAs(next);
    }

    @Test
    void aStoredReadingThatNamesNoTokenBindsNoneAndIsOrderedByTimeBothWays() {
        Declaration stored = reading("snmp", "poller", 5000, 900);
        Declaration remade = reading("snmp", "poller", 1, 500).toBuilder()
                .setToken(77)
                .setMadeWallMs(2)
                .build();
        assertThat(Budgets.isNewer(remade, stored)).isTrue();
        assertThat(Budgets.isNewer(stored, remade)).isFalse();
    }

    private static Declaration reading(String source, String token, long sequence, long kbps) {
        return declaration(Budgets.readingOf(source), sequence, kbps)
                .setLinkReading(true)
                .setWho(token)
                .setMadeWallMs(1)
                .build();
    }

    private static Declaration.Builder declaration(String source, long sequence, long kbps) {
        return Declaration.newBuilder().setSource(source).setSequence(sequence).setKbps(kbps);
    }

    @Test
    void aFullSiteStillWithdrawsAReadingAndGainsNoRoomByIt() {
        Declaration.Builder cut = Declaration.newBuilder().setSequence(1).setKbps(900);
        Budget budget = Budgets.take(
                Budgets.of(1000),
                Declaration.newBuilder()
                        .setSource(Budgets.readingOf("snmp"))
                        .setLinkReading(true)
                        .build());
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            budget = Budgets.take(budget, cut.setSource("source-" + source).build());
        }
        budget = Budgets.take(
                budget, cut.clone().setSource("snmp").setWithdrawn(true).build());
        assertThat(Budgets.effectiveKbps(budget)).isEqualTo(900);
        assertThat(Budgets.take(budget, cut.setSequence(2).setSource("snmp").build()))
                .isSameAs(budget);
        assertThat(Budgets.take(budget, cut.setSource("another").build())).isSameAs(budget);
    }
}
