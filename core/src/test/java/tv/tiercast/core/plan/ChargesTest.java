package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;

class ChargesTest {
    private static final int[] LADDER = {400, 1_000, 2_000, 5_000};
    private static final Lineup LINEUP = SmallLineups.lineup(3, LADDER, LADDER, LADDER, LADDER);

    /** So whatever the planner's other tests show of rates holds for charges too. */
    @Test
    void aSiteDecidesJustAsItWouldIfTheCatalogHadTheChargedRates() {
        for (long seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            NetworkConfig.Builder truthful = LINEUP.config().toBuilder();
            SiteTiers.Builder tiers = SiteTiers.newBuilder();
            truthful.getChannelsBuilderList()
                    .forEach(channel -> channel.getTiersBuilderList().forEach(tier -> {
                        int kbps = tier.getKbps() + random.nextInt(tier.getKbps());
                        tiers.addCharges(TierFacts.charge(channel.getNumber(), tier.getKbps(), kbps));
                        tier.setKbps(kbps);
                    }));
            TestSite charged = new TestSite(LINEUP, 20_000);
            TestSite rerated = new TestSite(Lineup.of(truthful.build()), 20_000);
            charged.find(tiers.build());
            rerated.budget(20_000);
            for (int step = 0; step < 100; step++) {
                long choice = random.nextLong();
                step(charged, new SplittableRandom(choice));
                step(rerated, new SplittableRandom(choice));

                assertThat(tiersOf(charged)).as("seed %d, step %d", seed, step).isEqualTo(tiersOf(rerated));
                assertThat(charged.ledger.loadKbps()).isEqualTo(rerated.ledger.loadKbps());
            }
        }
    }

    @Test
    void anyFindingsAreFittedAndEveryCopyOfTheLedgerAgreesOnTheLoad() {
        for (long seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            TestSite site = new TestSite(LINEUP, 20_000);
            for (int step = 0; step < 100; step++) {
                Ledger before = Ledger.fromSnapshot(site.ledger.snapshot());
                site.records.clear();
                if (step % 5 == 0) {
                    site.find(anyFindings(random));
                }
                step(site, random);

                assertThat(before.loadAfter(site.records)).isEqualTo(site.ledger.loadKbps());
                before.applyAll(site.records);
                assertThat(before.loadKbps()).isEqualTo(site.ledger.loadKbps());
            }
        }
    }

    @Test
    void aLedgerRefusesAChargeWithoutTheMovesThatFitIt() {
        TestSite site = new TestSite(LINEUP, 6_000);
        site.join(1, 1, Priority.BASIC, 9_000);
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setVersion(site.ledger.version() + 1).setBudget(site.ledger.budget());
        record.getBudgetBuilder().getTiersBuilder().addCharges(TierFacts.charge(1, 5_000, 6_001));

        assertThatThrownBy(() -> site.ledger.apply(record.build()))
                .isInstanceOf(RejectedRecordException.class)
                .hasMessageContaining("needs 6001");
    }

    private static SiteTiers anyFindings(SplittableRandom random) {
        SiteTiers.Builder tiers = SiteTiers.newBuilder();
        for (int count = random.nextInt(6); count > 0; count--) {
            int kbps = random.nextInt(8) == 0 ? random.nextInt() : random.nextInt(12_000);
            tiers.addCharges(TierFacts.charge(random.nextInt(6), LADDER[random.nextInt(4)], kbps));
            tiers.addDead(TierFacts.dead(random.nextInt(9), LADDER[random.nextInt(4)]));
        }
        return tiers.build();
    }

    private static void step(TestSite site, SplittableRandom random) {
        int channel = 1 + random.nextInt(4);
        long viewer = 1L + random.nextInt(12);
        int ceilingKbps = 2 * LADDER[Math.min(3, random.nextInt(8))] - 1; // the same tiers, charged or not
        long kbps = random.nextLong(25_000);
        switch (random.nextInt(8)) {
            case 0 -> site.leave(viewer);
            case 1 -> site.commit(Work.of(Budgets.withBase(site.ledger.budget(), kbps)));
            case 2 -> cutEarly(site, kbps);
            case 3, 4 -> site.run(500L * random.nextInt(1, 20));
            default -> site.join(viewer, channel, Priority.forNumber(1 + (int) viewer % 4), ceilingKbps);
        }
    }

    private static void cutEarly(TestSite site, long kbps) {
        if (kbps < site.ledger.loadKbps()) {
            SiteRecord cut = site.planner
                    .cut(site.ledger, site.lineup, Budgets.withBase(site.ledger.budget(), kbps), site.nowMs)
                    .build();
            site.records.add(CutRecord.applyTo(site.ledger, cut).inRows(site.ledger));
        }
    }

    private static List<Integer> tiersOf(TestSite site) {
        return IntStream.range(0, site.ledger.size())
                .mapToObj(slot -> site.lineup.ladder(site.ledger.channel(slot)).tierOf(site.ledger.kbps(slot)))
                .toList();
    }
}
