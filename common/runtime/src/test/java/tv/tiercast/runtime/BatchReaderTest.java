package tv.tiercast.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class BatchReaderTest {
    private static final long BATCH_NANOS = 100_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos;
    private int batches;
    private boolean hurried;

    @Test
    void itYieldsAfterEachBatchUnlessOtherWorkHasKeptItWaiting() {
        Loop loop = fake(Loop.class, (name, first) -> switch (name) {
            case "execute" -> tasks.add((Runnable) first);
            case "isHurried" -> hurried;
            default -> nowNanos;
        });
        DatagramBatch full = fake(DatagramBatch.class, (name, first) -> DatagramBatch.MAX_SIZE);
        BatchReader reader = new BatchReader(loop, () -> full, (batch, backlog) -> {
            batches++;
            nowNanos += BATCH_NANOS;
        });

        reader.read();
        reader.read();
        assertThat(batches).isEqualTo(1);
        tasks.remove().run();
        assertThat(batches).isEqualTo(2);

        nowNanos += 30 * BATCH_NANOS;
        tasks.remove().run();
        assertThat(batches).isEqualTo(32);
        assertThat(tasks).hasSize(1);

        hurried = true;
        nowNanos += 30 * BATCH_NANOS;
        tasks.remove().run();
        assertThat(batches).as("while a cut waits").isEqualTo(33);
    }

    @Test
    void aLoopThatCannotCatchUpGivesThatUpForAWhile() {
        DatagramBatch full = fake(DatagramBatch.class, (name, first) -> DatagramBatch.MAX_SIZE);
        BatchReader reader =
                new BatchReader(fake(Loop.class, (name, first) -> nowNanos), () -> full, (batch, backlog) -> {
                    batches++;
                    nowNanos += 10 * BATCH_NANOS;
                });
        nowNanos = SECONDS.toNanos(1);

        reader.catchUp();
        int read = batches;
        assertThat(nowNanos).isBetween(MILLISECONDS.toNanos(1_100), MILLISECONDS.toNanos(1_500));

        nowNanos += SECONDS.toNanos(1);
        reader.catchUp();
        assertThat(batches).isEqualTo(read);
    }

    private static <T> T fake(Class<T> type, BiFunction<String, Object, Object> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) ->
                        answers.apply(method.getName(), arguments == null ? null : arguments[0])));
    }
}
