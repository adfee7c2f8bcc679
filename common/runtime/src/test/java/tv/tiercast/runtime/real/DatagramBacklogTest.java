package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;

class DatagramBacklogTest {
    private static final long MS = 1_000_000;
    private static final long HANDLING_NANOS = 20_000;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long nowNanos;
    private boolean areRepeated = true;
    private boolean hurried;
    private int handled;
    private long longestWaitNanos;

    private final Loop loop = Reflection.newProxy(Loop.class, (proxy, method, arguments) -> {
        if (method.getName().equals("nowNanos")) {
            return nowNanos;
        }
        if (method.getName().equals("isHurried")) {
            return hurried;
        }
        timers.add((Runnable) arguments[2]);
        return null;
    });

    private record Datagram(int number, long sentNanos) {}

    private final DatagramBacklog<Datagram> backlog = new DatagramBacklog<>(loop, () -> areRepeated, datagram -> {
        longestWaitNanos = Math.max(longestWaitNanos, nowNanos - datagram.sentNanos());
        nowNanos += HANDLING_NANOS;
        handled++;
    });

    @Test
    void otherWorkCannotMakeADatagramWaitOverHalfASecondIfTheLoopCouldKeepUp() {
        receiveEvery(2 * HANDLING_NANOS);
        assertThat(longestWaitNanos).isBetween(MS, 500 * MS);
    }

    @Test
    void aDatagramIsHandledInTimeThoughTheyComeTooFastForTheLoop() {
        receiveEvery(HANDLING_NANOS);
        assertThat(longestWaitNanos).isLessThan(1_250 * MS); // "pending" follows within 750 ms
        assertThat(handled * HANDLING_NANOS).as("the time spent on them").isGreaterThan(5_000 * MS);
    }

    @Test
    void oneThatItsSenderWillNotRepeatIsHandledHoweverLate() {
        areRepeated = false;
        backlog.add(new Datagram(0, 0));
        nowNanos = 5_000 * MS;

        timers.remove().run();

        assertThat(handled).isOne();
    }

    @Test
    void overdueOnesGetTwiceTheTimeOfOtherWorkBetweenItsSteps() {
        for (int number = 0; number < DatagramBacklog.MOST_WAITING; number++) {
            backlog.add(new Datagram(number, 0));
        }
        nowNanos = 300 * MS;
        backlog.takeShare();
        assertThat(handled).isZero();

        nowNanos = 500 * MS;
        backlog.takeShare();
        handled = 0;
        nowNanos += 10 * MS;
        backlog.takeShare();

        assertThat(handled * HANDLING_NANOS).isEqualTo(20 * MS);
    }

    private void receiveEvery(long betweenNanos) {
        for (int sent = 0; nowNanos < 10_000 * MS; ) {
            nowNanos += 30 * MS; // for planning and reports
            for (long untilNanos = nowNanos; sent * betweenNanos < untilNanos; sent++) {
                backlog.add(new Datagram(sent, sent * betweenNanos));
            }
            timers.remove().run();
        }
    }

    @Test
    void aCutShortensEvenTheTurnsOfOverdueOnes() {
        for (int i = 0; i < 10_000; i++) {
            backlog.add(new Datagram(i, nowNanos));
        }
        nowNanos = 500 * MS;
        hurried = true;

        backlog.takeShare();
        timers.remove().run();

        assertThat(nowNanos).isBetween(501 * MS, 502 * MS);
    }

    @Test
    void aTurnEndsHoweverManyAreOverdue() {
        for (int number = 0; number < DatagramBacklog.MOST_WAITING; number++) {
            backlog.add(new Datagram(number, 0));
        }
        nowNanos = 1_000 * MS;
        timers.remove().run();
        assertThat(nowNanos).isBetween(1_001 * MS, 1_051 * MS);
        assertThat(timers).hasSize(1);
    }
}
