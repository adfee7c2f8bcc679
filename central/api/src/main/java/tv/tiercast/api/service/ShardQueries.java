package tv.tiercast.api.service;

import com.google.common.base.Suppliers;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Replies;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.replication.ClusterStatus;

/** Puts queries to shards, wherever their leaders are. */
final class ShardQueries {
    /** How long a sweep waits for a shard that is not known to be served before it goes on without. */
    private static final long SWEEP_WAIT_MS = 600;

    private static final Duration STATUS_LIFE = Duration.ofMillis(100);

    /** A reply, and whether it came from a replica that cannot vouch for it. */
    record Answer(Reply reply, int controller, boolean stale) {}

    private final Backend backend;
    private final SiteCopies copies;

    ShardQueries(Backend backend) {
        this.backend = backend;
        this.copies = new SiteCopies(backend.operator(), backend::shardOf);
    }

    Answer about(int site, Query.Builder query) {
        return read(Backend.await(send(backend.shardOf(site), query)));
    }

    SiteCopies copies() {
        return copies;
    }

    /** Asks every shard at once, page by page, and waits for slow leaders. A shard that does not answer in time has no entry. */
    SortedMap<Integer, Answer> sweep(Function<Page, Query.Builder> query) {
        int count = backend.operator().shardCount();
        return backend.sweeps().run(count, () -> {
            Supplier<ClusterStatus> status = Suppliers.memoizeWithExpiration(backend.cluster()::status, STATUS_LIFE);
            return sweep(
                    IntStream.range(0, count),
                    (shard, page) -> whileServed(
                            sendPatiently(shard, query.apply(page)),
                            () -> status.get()
                                    .isServed(shard, backend.directory().placement(shard))));
        });
    }

    /** Asks these shards, and waits for slow leaders. Once one has answered, the rest have only a short while. */
    SortedMap<Integer, Answer> sweepPatiently(IntStream shards, Function<Page, Query.Builder> query) {
        CompletableFuture<Boolean> anyAnswered = new CompletableFuture<>();
        return sweep(shards, (shard, page) -> {
            CompletableFuture<@Nullable QueryAnswer> asked = sendPatiently(shard, query.apply(page))
                    .<@Nullable QueryAnswer>handle((answer, failure) -> {
                        if (answer != null && !answer.stale()) {
                            anyAnswered.complete(true);
                        }
                        return answer;
                    });
            CompletableFuture<@Nullable QueryAnswer> limited = page.equals(Page.getDefaultInstance())
                    ? asked.applyToEither(anyAnswered.thenCompose(unused -> orNull(asked)), answer -> answer)
                    : asked;
            return limited::join;
        });
    }

    private SortedMap<Integer, Answer> sweep(
            IntStream shards, BiFunction<Integer, Page, Supplier<@Nullable QueryAnswer>> ask) {
        SortedMap<Integer, Answer> answers = new TreeMap<>();
        Map<Integer, Page> wanted = new TreeMap<>();
        shards.forEach(shard -> wanted.put(shard, Page.getDefaultInstance()));
        while (!wanted.isEmpty()) {
            Map<Integer, Supplier<@Nullable QueryAnswer>> asked = new TreeMap<>();
            wanted.forEach((shard, page) -> asked.put(shard, ask.apply(shard, page)));
            wanted.clear();
            asked.forEach((shard, awaited) -> {
                QueryAnswer raw = awaited.get();
                if (raw == null) {
                    answers.remove(shard);
                    return;
                }
                Answer page = read(raw);
                answers.merge(shard, page, ShardQueries::join);
                if (page.reply().hasNextSite()) {
                    wanted.put(
                            shard,
                            Page.newBuilder()
                                    .setFromSite(page.reply().getNextSite())
                                    .build());
                }
            });
        }
        return answers;
    }

    private CompletableFuture<QueryAnswer> send(int shard, Query.Builder query) {
        return backend.operator().query(shard, query.build().toByteArray());
    }

    private CompletableFuture<QueryAnswer> sendPatiently(int shard, Query.Builder query) {
        return backend.operator().queryPatiently(shard, query.build().toByteArray());
    }

    /** A slow answer is no lost quorum. The supplier waits, and gives null for none. */
    static Supplier<@Nullable QueryAnswer> whileServed(CompletableFuture<QueryAnswer> asked, BooleanSupplier served) {
        CompletableFuture<@Nullable QueryAnswer> soon = orNull(asked);
        return () -> {
            QueryAnswer answer = soon.join();
            return answer != null || !served.getAsBoolean()
                    ? answer
                    : asked.<@Nullable QueryAnswer>handle((late, failure) -> late)
                            .join();
        };
    }

    private static CompletableFuture<@Nullable QueryAnswer> orNull(CompletableFuture<QueryAnswer> future) {
        return future.<@Nullable QueryAnswer>handle((answer, failure) -> answer)
                .completeOnTimeout(null, SWEEP_WAIT_MS, TimeUnit.MILLISECONDS);
    }

    private static Answer join(Answer first, Answer next) {
        Reply both = first.reply().toBuilder().mergeFrom(next.reply()).build();
        return new Answer(both, next.controller(), first.stale() || next.stale());
    }

    static Answer read(QueryAnswer answer) {
        try {
            return new Answer(Replies.read(answer.bytes()), answer.controller(), answer.stale());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("controller " + answer.controller() + " sent a malformed reply", e);
        }
    }
}
