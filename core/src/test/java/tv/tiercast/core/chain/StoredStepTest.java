package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.StepCounts;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** A replica judges a step by a few fields, and a rebuild parses all of it. No bytes may make the two differ. */
class StoredStepTest {
    private static final ChainStep SOUND = ChainStep.newBuilder()
            .setRecord(SiteRecord.newBuilder()
                    .setSite(3)
                    .setVersion(1_025)
                    .setParent(1_024)
                    .setThroughSeq(4)
                    .setConfigVersion(2)
                    .setEarly(true)
                    .setWallMs(1L << 41)
                    .setBudget(Budgets.of(9_000))
                    .setHolds(Holds.newBuilder().setNowMs(5))
                    .addChanges(Change.newBuilder().setViewer(7).setChannel(1).setDevice("tv"))
                    .addRefusals(Refusal.newBuilder().setViewer(8).setChannel(2)))
            .setCounts(StepCounts.newBuilder().setViewers(1).setLoadKbps(400))
            .build();

    @Test
    void itNamesTheViewersOfItsRows() {
        List<Long> viewers = new ArrayList<>();

        new StoredStep(SOUND.toByteString()).forEachViewer(viewers::add);

        assertThat(viewers).containsExactly(7L, 8L);
    }

    @Test
    void twoStepsInOneAreRefused() {
        ByteString opening = Steps.of(SiteSnapshot.getDefaultInstance()).toByteString();

        assertThatThrownBy(() -> new StoredStep(SOUND.toByteString().concat(SOUND.toByteString())))
                .hasMessageContaining("twice");
        assertThatThrownBy(() -> new StoredStep(opening.concat(SOUND.toByteString())))
                .hasMessageContaining("unknown kind");
    }

    @Test
    void countsCannotCarryBytesPastTheLimits() {
        ChainStep.Builder padded = SOUND.toBuilder();
        UnknownFieldSet.Field padding = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[200]))
                .build();
        padded.getCountsBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(99, padding).build());

        assertThatThrownBy(() -> new StoredStep(padded.build().toByteString())).hasMessageContaining("too long");
    }

    @Test
    void damagedBytesAreRefusedOrReadAsTheParserHasThem() {
        SplittableRandom random = new SplittableRandom(1);
        int compared = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] bytes = SOUND.toByteArray();
            for (int times = random.nextInt(3); times >= 0; times--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                compare(new StoredStep(ByteString.copyFrom(bytes)), Steps.parse(ByteString.copyFrom(bytes)));
                compared++;
            } catch (BrokenRuleException refused) {
                assertThat(refused.rule()).isEqualTo(BrokenRule.UNFIT_STEP);
            }
        }
        assertThat(compared).isGreaterThan(5_000);
    }

    private static void compare(StoredStep stored, ChainStep parsed) {
        SiteRecord record = parsed.getRecord();
        assertThat(stored.version()).isEqualTo(Steps.versionOf(parsed));
        assertThat(stored.parent()).isEqualTo(record.getParent());
        assertThat(stored.counts()).isEqualTo(parsed.getCounts());
        assertThat(stored.needsCopy()).isEqualTo(Steps.needsCopy(parsed));
        assertThat(stored.terms().getBudget()).isEqualTo(record.getBudget());
        assertThat(stored.terms().getHolds()).isEqualTo(record.getHolds());
        assertThat(stored.terms().hasOwner()).isEqualTo(record.hasOwner());
        assertThat(stored.refusals()).isEqualTo(record.getRefusalsCount());
        if (parsed.hasRecord()) {
            assertThat(stored.site()).isEqualTo(record.getSite());
            assertThat(stored.configVersion()).isEqualTo(record.getConfigVersion());
        }
    }
}
