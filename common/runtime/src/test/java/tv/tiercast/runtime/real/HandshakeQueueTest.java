package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private long nowNanos;
    private final HandshakeQueue queue = new HandshakeQueue(1, () -> nowNanos);
    private final BlockingQueue<String> done = new LinkedBlockingQueue<>();
    private final Semaphore busy = new Semaphore(0);

    @Test
    void aHandshakeIsFinishedBeforeTheNextBegins() throws InterruptedException {
        Executor first = queue.executorFor(new EmbeddedChannel());
        first.execute(busy::acquireUninterruptibly);
        queue.executorFor(new EmbeddedChannel()).execute(() -> done.add("second's hello"));
        queue.executorFor(new EmbeddedChannel()).execute(() -> done.add("third's hello"));
        first.execute(() -> done.add("first's certificate"));

        busy.release();

        assertThat(List.of(done.take(), done.take(), done.take()))
                .containsExactly("first's certificate", "second's hello", "third's hello");
    }

    @Test
    void noWorkIsSpentOnACallerThatHasGoneOrIsAboutToGiveUp() throws InterruptedException {
        EmbeddedChannel old = new EmbeddedChannel();
        Executor olds = queue.executorFor(old);
        nowNanos = 4_000_000_000L;
        queue.executorFor(new EmbeddedChannel()).execute(busy::acquireUninterruptibly);
        olds.execute(() -> done.add("old"));
        EmbeddedChannel gone = new EmbeddedChannel();
        queue.executorFor(gone).execute(() -> done.add("gone"));
        gone.finishAndReleaseAll();
        queue.executorFor(new EmbeddedChannel()).execute(() -> done.add("fresh"));

        busy.release();

        assertThat(done.take()).isEqualTo("fresh");
        assertThat(old.isOpen()).isFalse();
    }
}
