package tv.tiercast.controller.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.wire.ShardQuery;
import tv.tiercast.controller.wire.ShardQueryAnswer;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.Loop;

/**
 * Answers queries about one shard. An answer that is not marked stale holds all that was committed before it. Decisions run on
 * the same loop, so queries get only a share of its time.
 */
final class QueryDesk {
    private static final int MAX_WAITING = 256;

    private static final long MICROS_PER_SECOND = 250_000;
    private static final long BURST_MS = 40;
    private static final long RETRY_MS = 5;

    /** An answer that took longer met a stall, for which later ones should not wait. */
    private static final long LONGEST_ANSWER_US = 50_000;

    private record Call(int caller, long id) {}

    private final Loop loop;
    private final long startMs;
    private final Allowance time = new Allowance(MICROS_PER_SECOND, BURST_MS);
    private final QueryHandler handler;
    private final ShardView view;
    private final ShardPost post;
    private final Supplier<@Nullable ShardLeader> leadership;

    /** The calls that wait for sites' owners, each with its newest repeat. */
    private final Map<Call, ShardQuery> waiting = new HashMap<>();

    /** The calls that wait only for time, each with the task that answers it. */
    private final Map<Call, Runnable> ready = new LinkedHashMap<>();

    QueryDesk(
            Loop loop,
            QueryHandler handler,
            ShardView view,
            ShardPost post,
            Supplier<@Nullable ShardLeader> leadership) {
        this.loop = loop;
        this.startMs = loop.nowMs();
        this.leadership = leadership;
        this.handler = handler;
        this.view = view;
        this.post = post;
    }

    void onQuery(int caller, ShardQuery query) {
        Call call = new Call(caller, query.getCall());
        if ((!query.getAllowStale() && leadership.get() == null)
                || waiting.size() + ready.size() >= MAX_WAITING
                || ready.containsKey(call)
                || waiting.put(call, query) != null) {
            return;
        }
        List<? extends SiteView> asked =
                handler.ownersToAsk(view, query.getQuery().toByteArray());
        AtomicInteger left = new AtomicInteger(asked.size() + 1);
        Runnable onHeard = () -> {
            if (left.decrementAndGet() == 0) {
                prove(caller, requireNonNull(waiting.remove(call)), !query.getAllowStale());
            }
        };
        asked.forEach(site -> site.askOwner(onHeard));
        onHeard.run();
    }

    /** A proof that the first copy wanted is given, although its repeats have settled for less while the owners took long. */
    private void prove(int caller, ShardQuery query, boolean proofWanted) {
        ShardLeader leader = leadership.get();
        if (proofWanted && leader != null && leader.awaitingProof() < MAX_WAITING) {
            leader.afterProof(() -> answerInTurn(caller, query, false));
        } else if (query.getAllowStale()) {
            answerInTurn(caller, query, true);
        }
    }

    private void answerInTurn(int caller, ShardQuery query, boolean stale) {
        boolean first = ready.isEmpty();
        ready.putIfAbsent(new Call(caller, query.getCall()), () -> answer(caller, query, stale));
        if (first) {
            answerReady();
        }
    }

    private void answerReady() {
        while (!ready.isEmpty() && time.draw(0, loop.nowMs() - startMs)) {
            long beganNanos = loop.nowNanos();
            requireNonNull(ready.remove(ready.keySet().iterator().next())).run();
            time.refund(-Math.min(LONGEST_ANSWER_US, (loop.nowNanos() - beganNanos) / 1_000));
        }
        if (!ready.isEmpty()) {
            loop.schedule(RETRY_MS, MILLISECONDS, this::answerReady);
        }
    }

    private void answer(int caller, ShardQuery query, boolean stale) {
        post.beginTurn();
        ShardQueryAnswer.Builder answer =
                ShardQueryAnswer.newBuilder().setCall(query.getCall()).setStale(stale);
        try {
            answer.setAnswer(UnsafeByteOperations.unsafeWrap(
                    handler.answer(view, query.getQuery().toByteArray())));
        } catch (RuntimeException e) {
            answer.setError(e.getMessage() == null ? e.toString() : e.getMessage());
        }
        post.answerQuery(caller, answer);
    }
}
