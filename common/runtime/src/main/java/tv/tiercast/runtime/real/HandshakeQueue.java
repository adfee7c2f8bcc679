package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.Loop;

/**
 * Lets a listener's callers in at a steady pace, and does their cryptography off the links' loops. A herd would otherwise fill
 * the network and the cores, starve the links that are up, and all advance together until all time out. A caller that waits here
 * sends nothing, so none is turned away. Hosts take turns, and a caller that says nothing takes no place.
 * See journal/a-herd-of-handshakes.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
final class HandshakeQueue {
    /** A link's start takes some fifty packets and a few milliseconds, so this leaves most of a machine to its work. */
    static final int PER_CORE_AND_SECOND = 64;

    private static final long BURST_MS = 1_000;
    private static final long RETRY_MS = 10;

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

    private record Hello(Channel caller, Runnable work) {}

    /** One accepted connection's place. It runs the TLS engine's delegated tasks. */
    final class Place implements Executor {
        private final Channel caller;
        private final String host;
        private final AtomicLong taken = new AtomicLong();
        private volatile boolean waiting;
        private volatile long beganMs = loop.nowMs();

        private Place(Channel caller, String host) {
            this.caller = caller;
            this.host = host;
        }

        @Override
        public void execute(Runnable task) {
            long turn = taken.getAndIncrement();
            if (turn > 0) {
                work(turn < USUAL_TURNS, caller, task);
                return;
            }
            waiting = true;
            Hello hello = new Hello(caller, () -> {
                beganMs = loop.nowMs();
                waiting = false;
                task.run();
            });
            loop.execute(() -> {
                Deque<Hello> line = hellos.computeIfAbsent(host, unused -> new ArrayDeque<>());
                while (!line.isEmpty() && !line.getLast().caller.isOpen()) {
                    line.removeLast();
                }
                line.addFirst(hello);
                letIn();
            });
        }

        /** How long its handshake has taken, without the wait for its turn. */
        long takenMs() {
            return waiting ? 0 : loop.nowMs() - beganMs;
        }
    }

    private final AtomicLong turns = new AtomicLong();
    private final Loop loop;
    private final long startMs;
    private final Allowance pace;
    private final ThreadPoolExecutor threads;

    /** By host, with the next in turn first. Its newest caller comes first, since the oldest is about to give up. */
    private final Map<String, Deque<Hello>> hellos = new LinkedHashMap<>();

    private boolean retryDue;

    /** It takes at most half of the cores. */
    HandshakeQueue(int cores, Loop loop) {
        this.loop = loop;
        startMs = loop.nowMs();
        pace = new Allowance((long) PER_CORE_AND_SECOND * cores, BURST_MS);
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

    /** For a connection that has just been accepted. */
    Place placeFor(Channel caller, String host) {
        return new Place(caller, host);
    }

    private void letIn() {
        while (!hellos.isEmpty()) {
            Map.Entry<String, Deque<Hello>> next = hellos.entrySet().iterator().next();
            Deque<Hello> line = next.getValue();
            Hello hello = line.element();
            if (hello.caller.isOpen() && !pace.draw(1, loop.nowMs() - startMs)) {
                retryLater();
                return;
            }
            line.remove();
            hellos.remove(next.getKey());
            if (!line.isEmpty()) {
                hellos.put(next.getKey(), line);
            }
            work(false, hello.caller, hello.work);
        }
    }

    private void retryLater() {
        if (!retryDue) {
            retryDue = true;
            loop.schedule(RETRY_MS, MILLISECONDS, () -> {
                retryDue = false;
                letIn();
            });
        }
    }

    /** A handshake that has begun is finished before the next begins. */
    private void work(boolean begun, Channel caller, Runnable task) {
        threads.execute(new Turn(begun, turns.getAndIncrement(), () -> {
            if (caller.isOpen()) {
                task.run();
            }
        }));
    }
}
