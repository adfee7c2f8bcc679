package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;

class AppenderTest {
    private final List<SiteAppend> sent = new ArrayList<>();

    private long nowMs = 1;
    private boolean busy = true;

    /** It keeps what is sent, and its other times are 1 ms. */
    private final SiteWorld world =
            Reflection.newProxy(SiteWorld.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "send" -> sent.add((SiteAppend) arguments[0]);
                case "nowMs" -> nowMs;
                case "isAReplicaBusy" -> busy;
                default -> 1L;
            });

    private final Appender appender = new Appender(world, new SiteLimits(world), Owner.getDefaultInstance(), 1);

    @ParameterizedTest
    @CsvSource({"10, 667, 256", "400, 667, 9", "1000, 667, 4", "9000, 667, 2", "1000, 50000, 158"})
    void theLongerStepsQueueTheFewerMayWait(long tookMs, int viewers, int steps) {
        storeOneIn(tookMs);

        assertThat(room(viewers)).isEqualTo(steps);
    }

    @Test
    void aLongPathOrASlowDiskHoldsNoneBack() {
        busy = false;
        storeOneIn(1_000);

        assertThat(room(667)).isEqualTo(VersionSpans.PLANNING);
    }

    private void storeOneIn(long ms) {
        addOne();
        appender.flush();
        nowMs += ms;
        appender.onReceipt(SiteReceipt.newBuilder()
                .setStoredVersion(appender.nextVersion() - 1)
                .build());
    }

    private int room(int viewers) {
        int steps = 0;
        for (; steps < VersionSpans.PLANNING && appender.hasRoom(viewers); steps++) {
            addOne();
        }
        return steps;
    }

    private void addOne() {
        long version = appender.nextVersion();
        appender.add(Steps.of(SiteRecord.newBuilder()
                .setParent(version - 1)
                .setVersion(version)
                .build()));
    }

    @Test
    void anAppendIsNoLargerThanALeaderTakesAndARepeatBringsTheRest() {
        Budget large = Budget.newBuilder().setLinkMonitor("x".repeat(3 << 20)).build();
        for (int version = 1; version <= 3; version++) {
            appender.add(Steps.of(SiteRecord.newBuilder()
                    .setParent(version - 1)
                    .setVersion(version)
                    .setBudget(large)
                    .build()));
        }

        appender.flush();
        appender.onReceipt(SiteReceipt.newBuilder().setStoredVersion(2).build());
        appender.repeatNow();
        appender.flush();

        assertThat(Lists.transform(
                        sent, append -> Lists.transform(Steps.parsed(append.getStepsList()), Steps::versionOf)))
                .containsExactly(List.of(1L, 2L), List.of(3L));
    }
}
