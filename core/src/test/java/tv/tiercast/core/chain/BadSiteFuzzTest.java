package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.Seeds;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.testing.Spoiler;

/** Every replica applies what a site sends, also at each start, so nothing in an append may make one throw. */
class BadSiteFuzzTest {

    private final LongAdder stored = new LongAdder();
    private final LongAdder unfit = new LongAdder();

    @Test
    void aSpoiledAppendIsStoredOrRejectedButThrowsNothing() {
        assertThat(Seeds.findings(0, Long.getLong("seeds", 60), this::play)).isEmpty();

        assertThat(stored.sum()).isGreaterThan(1_000);
        assertThat(unfit.sum()).isGreaterThan(1_000);
    }

    /** Each append of an honest run is also spoiled a few times, and given to a copy of the replica. */
    private void play(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        FuzzedChain chain = new FuzzedChain(ChainMix.DEFAULT, seed);
        chain.site.shard.beforeAppend = honest -> {
            KeptSite before = chain.site.shard.keeper.toMessage();
            for (int copies = honest.getStepsCount() == 0 ? 0 : 8; copies > 0; copies--) {
                SiteAppend.Builder append = honest.toBuilder();
                int which = random.nextInt(append.getStepsCount());
                for (int times = 1 + random.nextInt(3); times > 0; times--) {
                    append.setSteps(
                            which,
                            Spoiler.spoil(Steps.parse(append.getSteps(which)), random)
                                    .toByteString());
                }
                offer(new ChainKeeper(before), append.build());
            }
        };
        chain.play();
    }

    private void offer(ChainKeeper keeper, SiteAppend append) {
        BrokenRule broken = keeper.append(append, (step, rows, before) -> {}).getBroken();
        (broken == BrokenRule.NO_RULE_BROKEN ? stored : unfit).increment();
        keeper = new ChainKeeper(keeper.toMessage());
        long end = keeper.chain().end().version();
        keeper.append(append.toBuilder().setDeliveredVersion(end).build(), (step, rows, before) -> {});
        KeptSite kept = keeper.toMessage();
        assertThat(new ChainKeeper(kept).chain().end().loadKbps())
                .isEqualTo(keeper.chain().end().loadKbps())
                .isNotNegative();
        Ledger folded = new Rebuild(keeper.beginFold()).delivered();
        assertThat(Ledger.fromSnapshot(folded.snapshot()).loadKbps()).isEqualTo(folded.loadKbps());
    }
}
