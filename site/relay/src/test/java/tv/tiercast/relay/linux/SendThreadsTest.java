package tv.tiercast.relay.linux;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendThreadsTest {
    private final SendThreads senders = new SendThreads(3);
    private final Map<Thread, byte[]> scratches = new ConcurrentHashMap<>();

    @Test
    void eachStreamHasOneTurnInEachTickAndSeesItsLast() {
        int[] turns = new int[2_001];
        List<Integer> streams = IntStream.range(0, turns.length).boxed().toList();
        for (int tick = 1; tick <= 500; tick++) {
            senders.share(streams, (stream, scratch) -> turns[stream]++);
            int expected = tick;
            assertThat(IntStream.of(turns).allMatch(had -> had == expected)).isTrue();
        }
    }

    @Test
    void manyStreamsAreSentByAllThreadsAtOnceAndEachHasItsOwnArray() {
        CountDownLatch together = new CountDownLatch(3);
        senders.share(IntStream.range(0, 5_000).boxed().toList(), (stream, scratch) -> {
            if (scratches.put(Thread.currentThread(), scratch) == null) {
                together.countDown();
                boolean unused = Uninterruptibles.awaitUninterruptibly(together, 1, MINUTES);
            }
        });

        assertThat(scratches.values().stream().distinct()).hasSize(3);
    }

    @Test
    void fewStreamsStayOnTheLoop() {
        senders.share(
                IntStream.range(0, 399).boxed().toList(),
                (stream, scratch) -> scratches.put(Thread.currentThread(), scratch));

        assertThat(scratches).containsOnlyKeys(Thread.currentThread());
    }
}
