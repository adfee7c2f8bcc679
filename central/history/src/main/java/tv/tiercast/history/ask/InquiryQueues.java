package tv.tiercast.history.ask;

import com.google.protobuf.ByteString;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import tv.tiercast.history.row.ChroniclerMessage;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;

/** Answers inquiries in four queues, so that quick ones do not wait behind reports. Any thread may call it. */
public final class InquiryQueues implements AutoCloseable {
    private static final int MAX_WAITING = 32;

    private final Function<Inquiry, InquiryAnswer> desk;
    private final BiConsumer<Integer, ByteString> sender;
    private final ExecutorService forCoverage;
    private final ExecutorService forStories;
    private final ExecutorService forRows;
    private final ExecutorService forParcels;

    public InquiryQueues(
            Function<Inquiry, InquiryAnswer> desk, ThreadFactory threads, BiConsumer<Integer, ByteString> sender) {
        this.desk = desk;
        this.sender = sender;
        this.forCoverage = pool(threads);
        this.forStories = pool(threads);
        this.forRows = pool(threads);
        this.forParcels = pool(threads);
    }

    /** It returns at once. An answer that comes here is one that nobody waits for any more. */
    public void take(int from, ChroniclerMessage message) {
        Consumer<InquiryAnswer> reply = answer -> sender.accept(from, InquiryExchange.reply(message.getCall(), answer));
        try {
            if (message.hasInquiry()) {
                poolFor(message.getInquiry()).execute(() -> reply.accept(desk.apply(message.getInquiry())));
            }
        } catch (RejectedExecutionException e) {
            reply.accept(InquiryExchange.failure("it has too many questions to answer"));
        }
    }

    @Override
    public void close() {
        forCoverage.shutdownNow();
        forStories.shutdownNow();
        forRows.shutdownNow();
        forParcels.shutdownNow();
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
