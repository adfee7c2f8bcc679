package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.Seeds;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.SiteAppend;

/** Every replica applies what a site sends, also at each start, so nothing in an append may make one throw. */
class BadSiteFuzzTest {
    private static final long[] ODD_NUMBERS = {0, 1, -1, 3, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE
    };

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
                    append.setSteps(which, spoil(append.getSteps(which), random));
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
    }

    /** Changes, adds or drops one value somewhere in the message. */
    @SuppressWarnings("unchecked")
    private static <T extends Message> T spoil(T message, SplittableRandom random) {
        List<FieldDescriptor> fields = new ArrayList<>(message.getAllFields().keySet());
        if (fields.isEmpty() || random.nextInt(6) == 0) {
            fields = message.getDescriptorForType().getFields();
        }
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        Message.Builder builder = message.toBuilder();
        if (!field.isRepeated()) {
            return (T) builder.setField(field, odd(field, message.getField(field), random))
                    .build();
        }
        List<Object> values = new ArrayList<>((List<?>) message.getField(field));
        int index = random.nextInt(values.size() + 1);
        if (index == values.size()) {
            boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
            Object blank = nested ? builder.newBuilderForField(field).build() : 0L;
            values.add(values.isEmpty() ? odd(field, blank, random) : values.get(0));
        } else if (random.nextInt(4) == 0) {
            values.remove(index);
        } else {
            values.set(index, odd(field, values.get(index), random));
        }
        return (T) builder.setField(field, values).build();
    }

    private static Object odd(FieldDescriptor field, Object value, SplittableRandom random) {
        long number = value instanceof Number near && random.nextBoolean()
                ? near.longValue() + random.nextInt(-2, 3)
                : ODD_NUMBERS[random.nextInt(ODD_NUMBERS.length)];
        return switch (field.getJavaType()) {
            case MESSAGE -> spoil((Message) value, random);
            case INT -> Integer.valueOf((int) number);
            case LONG -> Long.valueOf(number);
            case DOUBLE -> Double.valueOf(number == 3 ? Double.NaN : (double) number);
            case BOOLEAN -> random.nextBoolean();
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
            case STRING -> "x".repeat(random.nextInt(100));
            default -> field.getDefaultValue();
        };
    }
}
