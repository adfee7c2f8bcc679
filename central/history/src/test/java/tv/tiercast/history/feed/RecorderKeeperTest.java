package tv.tiercast.history.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.feed.wire.RecorderDuties;
import tv.tiercast.history.feed.wire.RecorderProgress;
import tv.tiercast.history.feed.wire.RecorderReply;
import tv.tiercast.history.feed.wire.RecorderTerms;
import tv.tiercast.history.row.ChroniclerMessage;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;

/** A controller with a recorder that never reads anything. */
class RecorderKeeperTest {
    private static final class StuckRecorder implements Recording {
        final CountDownLatch fed = new CountDownLatch(1);
        final CountDownLatch ended = new CountDownLatch(1);

        @Override
        public void take(NoteBatch batch) throws IOException {
            fed.countDown();
            Uninterruptibles.awaitUninterruptibly(ended);
            throw new IOException("it was killed");
        }

        @Override
        public void close() {
            ended.countDown();
        }
    }

    private final BlockingQueue<StuckRecorder> started = new LinkedBlockingQueue<>();
    private final BlockingQueue<ByteString> sent = new LinkedBlockingQueue<>();
    private volatile boolean over;
    private volatile Consumer<RecorderReply> replies;
    private final RecorderKeeper keeper = new RecorderKeeper(
            (terms, replies) -> start(replies),
            RecorderTerms::getDefaultInstance,
            1 << 20,
            (to, message) -> sent.add(message));
    private StuckRecorder recorder;

    @BeforeEach
    void begin() {
        keeper.begin();
    }

    @AfterEach
    void stop() {
        over = true;
        recorder.close();
        keeper.close();
    }

    @Test
    void itIsAnAlarmAfterAMinuteAndIsReplacedAfterTwo() throws Exception {
        awaitRecorder();
        keeper.relay(1, inquiry(7));
        tick(59);
        assertThat(keeper.trouble()).isEmpty();
        tick(60);
        assertThat(keeper.trouble()).isEqualTo("its history is 119 s behind");
        assertThat(sent).isEmpty();
        keeper.relay(1, inquiry(9));
        assertThat(nextError(9)).isEqualTo("its history is too far behind");

        tick(1);
        assertThat(nextError(7)).isEqualTo("its history's process is down");
        awaitRecorder();
        assertThat(keeper.trouble()).contains("it was killed");
    }

    @Test
    void notesPastTheSpoolsBoundAreDroppedAndAQuestionIsRefusedAtOnce() throws Exception {
        awaitRecorder();
        for (int i = 0; i < 100_000; i++) {
            keeper.tap().onRefusalsMissed(0, 0);
        }
        keeper.relay(1, inquiry(8));
        assertThat(nextError(8)).isEqualTo("its history is too far behind");
    }

    @Test
    void aQuestionThatOthersCanAnswerDoesNotWaitForOneThatHasStalled() throws Exception {
        awaitRecorder();
        tick(1);
        report(RecorderProgress.newBuilder().setDuties(1));
        tick(5);
        keeper.relay(1, impatient(inquiry(6)));
        tick(1);
        keeper.relay(1, inquiry(7));
        assertThat(sent).isEmpty();

        keeper.relay(1, impatient(inquiry(8)));
        assertThat(sent).hasSize(1);
        assertThat(nextError(8)).isEqualTo("it did not answer in time");
    }

    @Test
    void oneThatCannotWriteIsAnAlarmUntilItCan() throws Exception {
        awaitRecorder();
        report(RecorderProgress.newBuilder().setWriteFailure("no space left"));
        assertThat(keeper.trouble()).isEqualTo("its history cannot be written: no space left");
        report(RecorderProgress.newBuilder());
        assertThat(keeper.trouble()).isEmpty();
    }

    private void report(RecorderProgress.Builder progress) {
        replies.accept(RecorderReply.newBuilder().setProgress(progress).build());
    }

    private static ChroniclerMessage impatient(ChroniclerMessage message) {
        return message.toBuilder()
                .setInquiry(message.getInquiry().toBuilder().setImpatient(true))
                .build();
    }

    private Recording start(Consumer<RecorderReply> listener) {
        replies = listener;
        StuckRecorder next = new StuckRecorder();
        started.add(next);
        if (over) {
            next.close();
        }
        return next;
    }

    private void awaitRecorder() throws InterruptedException {
        recorder = started.take();
        recorder.fed.await();
    }

    private void tick(int seconds) {
        for (int second = 0; second < seconds; second++) {
            keeper.tick(RecorderDuties.newBuilder());
        }
    }

    private String nextError(long call) throws Exception {
        ChroniclerMessage message = ChroniclerMessage.parseFrom(sent.take());
        assertThat(message.getCall()).isEqualTo(call);
        return InquiryAnswer.parseFrom(message.getAnswer()).getError();
    }

    private static ChroniclerMessage inquiry(long call) {
        return ChroniclerMessage.newBuilder()
                .setCall(call)
                .setInquiry(Inquiry.newBuilder().setSubject(Inquiry.Subject.COVERAGE))
                .build();
    }
}
