package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class RealTimeGovernorTest {
    private static final class FakeThread implements RealTimeGovernor.Subject {
        boolean realTime;
        long cpuNanos;
        long waitedNanos;

        @Override
        public long awakeNanos() {
            return cpuNanos + waitedNanos;
        }

        @Override
        public boolean setRealTime(boolean on) {
            realTime = on;
            return true;
        }

        @Override
        public long cpuNanos() {
            return cpuNanos;
        }
    }

    private final List<FakeThread> threads = List.of(new FakeThread(), new FakeThread(), new FakeThread());
    private final RealTimeGovernor governor = new RealTimeGovernor(2);

    RealTimeGovernorTest() {
        threads.forEach(governor::add);
    }

    @Test
    void threadsRunInRealTimeOnlyAfterACalmWhile() {
        spend(3, 30, 30, 30);
        assertThat(threads).noneMatch(thread -> thread.realTime);
        spend(1, 30, 30, 30);
        assertThat(threads).allMatch(thread -> thread.realTime);
    }

    @Test
    void oneThreadThatFillsItsCoreEndsItUntilItIsCalmAgain() {
        spend(4, 0, 0, 0);
        spend(1, 90, 0, 0);
        assertThat(threads).noneMatch(thread -> thread.realTime);
        spend(3, 0, 0, 0);
        assertThat(threads).noneMatch(thread -> thread.realTime);
        spend(1, 0, 0, 0);
        assertThat(threads).allMatch(thread -> thread.realTime);
    }

    @Test
    void busyThreadsRunInRealTimeOnlyForAsLongAsACutHurriesThem() {
        spend(1, 90, 0, 0);
        governor.setHurried(true);
        assertThat(threads).allMatch(thread -> thread.realTime);
        spend(1, 90, 0, 0);
        assertThat(threads).allMatch(thread -> thread.realTime);
        governor.setHurried(false);
        assertThat(threads).noneMatch(thread -> thread.realTime);
    }

    @Test
    void aThreadThatIsBehindIsNotCalmJustBecauseItGetsLittleOfACore() {
        spend(4, 0, 0, 0);
        spend(1, 100, 0, 0);
        for (int review = 0; review < 20; review++) {
            threads.get(0).waitedNanos += 60;
            spend(1, 40, 0, 0);
            assertThat(threads).noneMatch(thread -> thread.realTime);
        }
        spend(4, 40, 0, 0);
        assertThat(threads).allMatch(thread -> thread.realTime);
    }

    @Test
    void threadsThatTogetherTakeMostOfTheMachineEndItToo() {
        spend(4, 0, 0, 0);
        spend(1, 40, 40, 40);
        assertThat(threads).noneMatch(thread -> thread.realTime);
    }

    @Test
    void aPulseKeepsItsPriorityInABusyNodeButNotWhileItSpins() {
        FakeThread pulse = new FakeThread();
        governor.addPulse(pulse);
        spend(2, 100, 100, 0);
        assertThat(pulse.realTime).isTrue();

        pulse.cpuNanos += 60;
        spend(1, 0, 0, 0);
        assertThat(pulse.realTime).isFalse();
        spend(1, 0, 0, 0);
        assertThat(pulse.realTime).isTrue();
    }

    @Test
    void aControllersThreadIsInRealTimeHoweverLongItHasWaitedUnlessItFillsItsCore() {
        FakeThread shards = new FakeThread();
        governor.addStoring(shards);
        shards.cpuNanos += 20;
        shards.waitedNanos += 80;
        governor.review(100);
        assertThat(shards.realTime).isTrue();

        shards.cpuNanos += 90;
        governor.review(100);
        assertThat(shards.realTime).isFalse();
        shards.cpuNanos += 70;
        governor.review(100);
        assertThat(shards.realTime).isTrue();
    }

    @Test
    void aControllerWithNoCoreToSpareKeepsOrdinaryThreads() {
        List<FakeThread> oneForEachCore = List.of(new FakeThread(), new FakeThread());
        oneForEachCore.forEach(governor::addStoring);

        governor.review(100);

        assertThat(oneForEachCore).noneMatch(thread -> thread.realTime);
    }

    @Test
    void linuxCountsAThreadsOwnTimeAndChangesItsPolicyIfItMay() throws Exception {
        assumeTrue(Transport.EPOLL);
        FutureTask<String> policies = new FutureTask<>(() -> {
            ThreadScheduling own = new ThreadScheduling(2);
            long beforeNanos = own.cpuNanos();
            boolean allowed = own.setRealTime(true);
            assertThat(priorityAndPolicy()).isEqualTo(allowed ? "2 1" : "0 0");
            own.setRealTime(false);
            assertThat(own.cpuNanos()).isGreaterThan(beforeNanos);
            return priorityAndPolicy();
        });
        new Thread(policies, "subject").start();
        assertThat(policies.get()).isEqualTo("0 0");
    }

    private static String priorityAndPolicy() throws Exception {
        String[] fields = Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1);
        return fields[39] + " " + fields[40];
    }

    private void spend(int reviews, int... percents) {
        for (int review = 0; review < reviews; review++) {
            for (int i = 0; i < percents.length; i++) {
                threads.get(i).cpuNanos += percents[i];
            }
            governor.review(100);
        }
    }
}
