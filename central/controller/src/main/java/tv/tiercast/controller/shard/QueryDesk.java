package tv.tiercast.controller.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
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

/** Answers queries about one shard. An answer that is not marked stale holds all that was committed before it. */
final class QueryDesk {
    private static final int MAX_WAITING = 256;

    private record Call(int caller, long id) {}

    private final QueryHandler handler;
    private final ShardView view;
    private final ShardPost post;
    private final Supplier<@Nullable ShardLeader> leadership;

    /** The calls that wait for sites' owners, each with its newest repeat. */
    private final Map<Call, ShardQuery> waiting = new HashMap<>();

    QueryDesk(QueryHandler handler, ShardView view, ShardPost post, Supplier<@Nullable ShardLeader> leadership) {
        this.leadership = leadership;
        this.handler = handler;
        this.view = view;
        this.post = post;
    }

    void onQuery(int caller, ShardQuery query) {
        Call call = new Call(caller, query.getCall());
        if ((!query.getAllowStale() && leadership.get() == null)
                || waiting.size() >= MAX_WAITING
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
            leader.afterProof(() -> answer(caller, query, false));
        } else if (query.getAllowStale()) {
            answer(caller, query, true);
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
