package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Does the cryptography of a listener's handshakes, a few at a time and off the links' loops. A herd of callers would otherwise
 * starve the links that are up, and all advance together until all time out. A handshake that has begun is finished before
 * the next begins. A caller that says nothing takes no place here.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
final class HandshakeQueue {
    /** The caller would give up before the end, so it is left to call again. */
    private static final long LATEST_START_NANOS = MILLISECONDS.toNanos(3_500);

    /** A caller's hello, and then its certificate. One that has taken more turns is in no hurry. */
    private static final int USUAL_TURNS = 4;

    private static final long IDLE_THREAD_S = 10;

    private record Turn(boolean begun, long number, Runnable work) implements Runnable, Comparable<Turn> {
        @Override
        public void run() {
            work.run();
        }

        @Override
        public int compareTo(Turn other) {
            return begun != other.begun ? Boolean.compare(other.begun, begun) : Long.compare(number, other.number);
        }
    }

    private final AtomicLong turns = new AtomicLong();
    private final LongSupplier nowNanos;
    private final ThreadPoolExecutor threads;

    /** It takes at most half of the cores. */
    HandshakeQueue(int cores, LongSupplier nowNanos) {
        this.nowNanos = nowNanos;
        int count = Math.max(1, cores / 2);
        threads = new ThreadPoolExecutor(
                count,
                count,
                IDLE_THREAD_S,
                SECONDS,
                new PriorityBlockingQueue<>(),
                new DefaultThreadFactory("handshakes", true));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Closes a connection without TLS's farewell, which would wait for the unfinished handshake and then log a warning. */
    static void abandon(Channel channel) {
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        (tls == null ? channel : tls).close();
    }

    /** For the delegated tasks of one connection that has just been accepted. */
    Executor executorFor(Channel caller) {
        long acceptedNanos = nowNanos.getAsLong();
        AtomicLong taken = new AtomicLong();
        return task -> {
            long turn = taken.getAndIncrement();
            threads.execute(new Turn(turn > 0 && turn < USUAL_TURNS, turns.getAndIncrement(), () -> {
                if (turn == 0 && nowNanos.getAsLong() - acceptedNanos > LATEST_START_NANOS) {
                    abandon(caller);
                } else if (caller.isOpen()) {
                    task.run();
                }
            }));
        };
    }
}
