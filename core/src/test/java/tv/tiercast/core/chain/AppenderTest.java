package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.chain.SiteWorld.Carriage.FOLLOWING;
import static tv.tiercast.core.chain.SiteWorld.Carriage.LINKED;
import static tv.tiercast.core.chain.SiteWorld.Carriage.POSTED;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.SiteWorld.Carriage;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;

class AppenderTest {
    private static final long PATIENCE_MS = 20;

    private record Sent(Carriage carriage, List<Long> versions) {
        static Sent by(Carriage carriage, Long... versions) {
            return new Sent(carriage, List.of(versions));
        }
    }

    private final List<Sent> sent = new ArrayList<>();
    private final ArrayDeque<SiteAppend> unanswered = new ArrayDeque<>();
    private long nowMs = 1;
    private long diskMs;
    private boolean full;

    private final SiteWorld world =
            Reflection.newProxy(SiteWorld.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "send" -> take((SiteAppend) arguments[0], (Carriage) arguments[1]);
                case "nowMs" -> nowMs;
                case "diskMs" -> diskMs;
                default -> PATIENCE_MS;
            });

    private final Appender appender = new Appender(world, new SiteLimits(world), Owner.getDefaultInstance(), 1);

    @Test
    void eachDatagramMakesUpForThoseBeforeIt() {
        send(10);
        send(10);
        answerOldest();
        send(10);

        assertThat(sent).containsExactly(Sent.by(POSTED, 1L), Sent.by(POSTED, 1L, 2L), Sent.by(POSTED, 2L, 3L));
    }

    @Test
    void aTailThatHasOutgrownADatagramTakesTheLinkOnlyToBeRepeated() {
        send(400);
        send(400);
        send(400);
        appender.repeatNow();
        appender.flush();

        assertThat(sent.subList(2, 4)).containsExactly(Sent.by(POSTED, 2L, 3L), Sent.by(LINKED, 1L, 2L, 3L));
    }

    @Test
    void controllersThatStaySlowGetTwoInARoundTripAndNoRepeats() {
        playRequestEachMs(1_000, 10);
        playRequestEachMs(60_000, 1_500);
        sent.clear();

        playRequestEachMs(15_000, 1_500);

        assertThat(sent.size()).isBetween(18, 22);
    }

    @ParameterizedTest
    @CsvSource({
        "18, 0, false, 150, 1000",
        "40, 0, false, 16, 18",
        "400, 0, false, 4, 6",
        "40, 30, false, 60, 1000",
        "40, 0, true, 60, 1000"
    })
    void appendsEaseOffAsSoonAsAQueueBeginsUnlessTheyAreFullOrTheDisksAreSlow(
            long waitMs, long disksMs, boolean fullOnes, int least, int most) {
        playRequestEachMs(1_000, 10);
        diskMs = disksMs;
        full = fullOnes;
        playRequestEachMs(10_000, waitMs);
        sent.clear();

        playRequestEachMs(1_000, waitMs);

        assertThat(sent.size()).isBetween(least, most);
    }

    @Test
    void stepsFollowAnUnansweredLargeOneOnTheLink() {
        send(10);
        send(2_000);
        send(10);
        answerOldest();
        answerOldest();
        send(10);

        assertThat(sent)
                .containsExactly(
                        Sent.by(POSTED, 1L), Sent.by(LINKED, 1L, 2L), Sent.by(FOLLOWING, 3L), Sent.by(POSTED, 3L, 4L));
    }

    @Test
    void anAppendIsNoLargerThanALeaderTakesAndARepeatBringsTheRest() {
        for (int i = 0; i < 3; i++) {
            add(3 << 20);
        }

        appender.flush();
        answerOldest();
        appender.repeatNow();
        appender.flush();

        assertThat(sent).containsExactly(Sent.by(LINKED, 1L, 2L), Sent.by(LINKED, 3L));
    }

    @Test
    void repeatsBackOffAndSomeTakeTheLink() {
        send(10);
        List<Long> gapsMs = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            gapsMs.add(appender.dueAtMs() - nowMs);
            nowMs = appender.dueAtMs();
            appender.flush();
        }

        for (int i = 0; i < gapsMs.size(); i++) {
            long leastMs = Math.min(800, PATIENCE_MS << i);
            assertThat(gapsMs.get(i)).isBetween(leastMs, leastMs * 5 / 4);
        }
        assertThat(gapsMs.subList(6, 8)).doesNotHaveDuplicates();
        assertThat(Lists.transform(sent.subList(0, 5), Sent::carriage))
                .containsExactly(POSTED, POSTED, POSTED, LINKED, POSTED);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 100, 400})
    void aFewAreUnderWayHoweverManyRequestsCome(long roundTripMs) {
        playRequestEachMs(10_000, roundTripMs);
        sent.clear();

        playRequestEachMs(10 * roundTripMs, roundTripMs);

        assertThat(sent.size()).isBetween(30, 70);
    }

    @Test
    void recordsGatherBehindALateAnswer() {
        playRequestEachMs(1_000, 10);
        sent.clear();

        playRequestEachMs(2_000, 60_000);

        assertThat(sent).hasSizeLessThan(25);
    }

    @Test
    void gatheredWorkJoinsAnAppendThatGoesAnyway() {
        playRequestEachMs(1_000, 60_000);
        assertThat(appender.gathersUntilMs(full)).isGreaterThan(nowMs);

        add(10);

        assertThat(appender.gathersUntilMs(full)).isZero();
    }

    @Test
    void aDeliveryIsReportedOnceAndAtLeisure() {
        send(10);
        send(10);
        answerOldest();
        appender.onDelivered(1);
        answerOldest();

        assertThat(appender.dueAtMs()).isEqualTo(nowMs + Appender.REPORT_MS);
    }

    @Test
    void aQueryIsAnsweredOnlyBehindAReportThatCannotBeLost() {
        send(10);
        answerOldest();
        appender.onDelivered(1);
        nowMs = appender.dueAtMs();
        appender.flush();

        appender.reportNow();

        assertThat(sent.subList(1, sent.size())).containsExactly(Sent.by(POSTED), Sent.by(LINKED));
    }

    private void playRequestEachMs(long forMs, long roundTripMs) {
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs++) {
            while (!unanswered.isEmpty() && unanswered.getFirst().getSentMs() + roundTripMs <= nowMs) {
                answerOldest();
            }
            if (nowMs >= appender.gathersUntilMs(full)) {
                add(10);
            }
            appender.flush();
        }
    }

    private boolean take(SiteAppend append, Carriage carriage) {
        unanswered.add(append);
        return sent.add(new Sent(carriage, Lists.transform(Steps.parsed(append.getStepsList()), Steps::versionOf)));
    }

    private void answerOldest() {
        SiteAppend append = unanswered.remove();
        appender.onReceipt(SiteReceipt.newBuilder()
                .setSentMs(append.getSentMs())
                .setBaseVersion(append.getDeliveredVersion())
                .setStoredVersion(
                        Iterables.getLast(Lists.transform(Steps.parsed(append.getStepsList()), Steps::versionOf), 0L))
                .build());
    }

    private void send(int bytes) {
        add(bytes);
        appender.flush();
    }

    private void add(int bytes) {
        long version = appender.nextVersion();
        appender.add(Steps.of(SiteRecord.newBuilder()
                .setParent(version - 1)
                .setVersion(version)
                .setBudget(Budget.newBuilder().setLinkMonitor("x".repeat(bytes)))
                .build()));
    }
}
