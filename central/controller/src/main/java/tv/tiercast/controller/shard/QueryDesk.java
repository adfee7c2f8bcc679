package tv.tiercast.controller.shard;

import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardQuery;
import tv.tiercast.controller.wire.ShardQueryAnswer;
import tv.tiercast.replication.Cluster;

/** Answers queries about one shard. An answer that is not marked stale holds all that was committed before it. */
final class QueryDesk {
    private static final int MAX_WAITING = 256;

    private final QueryHandler handler;
    private final ShardView view;
    private final ShardPost post;

    QueryDesk(QueryHandler handler, ShardView view, ShardPost post) {
        this.handler = handler;
        this.view = view;
        this.post = post;
    }

    void onQuery(int caller, ShardQuery query, @Nullable ShardScheduler leadership) {
        if (query.getAllowStale()) {
            answer(caller, query, true);
        } else if (leadership != null && leadership.awaitingProof() < MAX_WAITING) {
            leadership.afterProof(() -> answer(caller, query, false));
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
        PeerMessage message = PeerMessage.newBuilder().setQueryAnswer(answer).build();
        post.node().peers().send(caller, Cluster.NO_SHARD, message);
    }
}
