package tv.tiercast.history.ask;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.history.row.ChroniclerMessage;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;

/** Carries inquiries between controllers, over their own links, and answers those that come. Any thread may call it. */
public final class InquiryExchange implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(InquiryExchange.class);
    private static final int MAX_WAITING = 32;
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    private final Function<Inquiry, InquiryAnswer> desk;

    // Quick questions do not wait behind reports.
    private final ExecutorService forCoverage;
    private final ExecutorService forStories;
    private final ExecutorService forRows;
    private final ExecutorService forParcels;
    private final Map<Long, CompletableFuture<ByteString>> open = new ConcurrentHashMap<>();
    private final AtomicLong calls = new AtomicLong(ThreadLocalRandom.current().nextLong());
    private volatile BiConsumer<Integer, ByteString> sender = (controller, message) -> {};

    public InquiryExchange(Function<Inquiry, InquiryAnswer> desk, ThreadFactory threads) {
        this.desk = desk;
        this.forCoverage = pool(threads);
        this.forStories = pool(threads);
        this.forRows = pool(threads);
        this.forParcels = pool(threads);
    }

    public void sendBy(BiConsumer<Integer, ByteString> sender) {
        this.sender = sender;
    }

    /** It returns at once, since it is called on a controller's loop. */
    public void onMessage(int from, ByteString bytes) {
        try {
            ChroniclerMessage message = ChroniclerMessage.parseFrom(bytes);
            if (message.hasInquiry()) {
                take(from, message.getCall(), message.getInquiry());
            } else {
                Optional.ofNullable(open.get(message.getCall())).ifPresent(call -> call.complete(message.getAnswer()));
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Controller {} sent a malformed message about the history: {}", from, e.getMessage());
        }
    }

    @Override
    public void close() {
        forCoverage.shutdownNow();
        forStories.shutdownNow();
        forRows.shutdownNow();
        forParcels.shutdownNow();
    }

    /** What it returns waits for the answer, which has an error if none came in time. */
    Supplier<InquiryAnswer> ask(int controller, Inquiry inquiry, Duration patience, IntPredicate inTouch) {
        long call = calls.incrementAndGet();
        CompletableFuture<ByteString> answer = new CompletableFuture<>();
        open.put(call, answer);
        CompletableFuture<ByteString> closed = answer.completeOnTimeout(
                        failure("it did not answer in time").toByteString(), patience.toMillis(), TimeUnit.MILLISECONDS)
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

    static InquiryAnswer failure(String cause) {
        return InquiryAnswer.newBuilder().setError(cause).build();
    }

    private void take(int from, long call, Inquiry inquiry) {
        Consumer<InquiryAnswer> reply = answer -> sender.accept(
                from,
                ChroniclerMessage.newBuilder()
                        .setCall(call)
                        .setAnswer(answer.toByteString())
                        .build()
                        .toByteString());
        try {
            poolFor(inquiry).execute(() -> reply.accept(desk.apply(inquiry)));
        } catch (RejectedExecutionException e) {
            reply.accept(failure("it has too many questions to answer"));
        }
    }

    private ExecutorService poolFor(Inquiry inquiry) {
        if (inquiry.getSubject() == Inquiry.Subject.COVERAGE) {
            return forCoverage;
        } else if (inquiry.getWrittenOnly()) {
            return forParcels;
        }
        return inquiry.getSubject() == Inquiry.Subject.STORY
                        || (inquiry.getSitesCount() == 1 && inquiry.getSubject() != Inquiry.Subject.STREAM)
                ? forStories
                : forRows;
    }

    private static ExecutorService pool(ThreadFactory threads) {
        return new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MAX_WAITING), threads);
    }
}
