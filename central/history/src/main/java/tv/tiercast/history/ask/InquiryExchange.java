package tv.tiercast.history.ask;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.history.row.ChroniclerMessage;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;

/** Carries inquiries between controllers, over their own links. Any thread may call it. */
public final class InquiryExchange {
    private static final Logger LOG = LoggerFactory.getLogger(InquiryExchange.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    /** What an inquiry gets in place of an answer that is too late. */
    public static final String TOO_LATE = "it did not answer in time";

    private final Map<Long, CompletableFuture<ByteString>> open = new ConcurrentHashMap<>();
    private final AtomicLong calls = new AtomicLong(ThreadLocalRandom.current().nextLong());
    private final BiConsumer<Integer, ByteString> sender;
    private final BiConsumer<Integer, ChroniclerMessage> others;

    /** {@code others} takes each message that is no answer to an open call of this exchange's, with its sender. */
    public InquiryExchange(BiConsumer<Integer, ByteString> sender, BiConsumer<Integer, ChroniclerMessage> others) {
        this.sender = sender;
        this.others = others;
    }

    /** It returns at once, since it is called on a controller's loop. */
    public void onMessage(int from, ByteString bytes) {
        try {
            ChroniclerMessage message = ChroniclerMessage.parseFrom(bytes);
            CompletableFuture<ByteString> call = message.hasInquiry() ? null : open.get(message.getCall());
            if (call != null) {
                call.complete(message.getAnswer());
            } else {
                others.accept(from, message);
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Controller {} sent a malformed message about the history: {}", from, e.getMessage());
        }
    }

    /** What it returns waits for the answer, which has an error if none came in time. */
    Supplier<InquiryAnswer> ask(int controller, Inquiry inquiry, Duration patience, IntPredicate inTouch) {
        long call = calls.incrementAndGet();
        CompletableFuture<ByteString> answer = new CompletableFuture<>();
        open.put(call, answer);
        CompletableFuture<ByteString> closed = answer.completeOnTimeout(
                        failure(TOO_LATE).toByteString(), patience.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((bytes, never) -> open.remove(call));
        sender.accept(
                controller,
                ChroniclerMessage.newBuilder()
                        .setCall(call)
                        .setInquiry(inquiry)
                        .build()
                        .toByteString());
        return () -> {
            while (closed.isDone() || inTouch.test(controller)) {
                try {
                    return InquiryAnswer.parseFrom(Uninterruptibles.getUninterruptibly(closed, LOOK_EVERY));
                } catch (TimeoutException notYet) {
                    // It may have died meanwhile.
                } catch (InvalidProtocolBufferException | ExecutionException e) {
                    return failure("its answer is malformed");
                }
            }
            return failure("it cannot be reached");
        };
    }

    public static InquiryAnswer failure(String cause) {
        return InquiryAnswer.newBuilder().setError(cause).build();
    }

    /** The message that answers a call. */
    public static ByteString reply(long call, InquiryAnswer answer) {
        return ChroniclerMessage.newBuilder()
                .setCall(call)
                .setAnswer(answer.toByteString())
                .build()
                .toByteString();
    }
}
