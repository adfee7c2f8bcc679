package tv.tiercast.controller.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardQuery;
import tv.tiercast.controller.wire.ShardQueryAnswer;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/**
 * The queries made at this controller. They ask a shard's leader twice, and then settle for any replica. A patient
 * one goes on asking the leader while the shard is served.
 */
final class QueryCalls {
    private static final long REPEAT_MS = 300;
    private static final int SENDS_TO_LEADER = 2;
    private static final int MAX_SENDS = 8;
    private static final int MAX_PATIENT_SENDS = 13;

    /** More than the API's limits on calls let it open at 1,024 shards, so that no kind of call can crowd out another here. */
    private static final int MAX_OPEN = 1 << 17;

    enum Kind {
        PLAIN,
        PATIENT,
        /** Only a leader answers it. */
        FOR_PORTS
    }

    private record Call(int shard, ByteString query, Kind kind, CompletableFuture<QueryAnswer> result) {}

    private final Loop loop;
    private final NodeContext node;
    private final IntPredicate knownUnserved;
    private final Map<Long, Call> calls = new HashMap<>();

    QueryCalls(Loop loop, NodeContext node, IntPredicate knownUnserved) {
        this.loop = loop;
        this.node = node;
        this.knownUnserved = knownUnserved;
    }

    void start(long id, int shard, ByteString query, Kind kind, CompletableFuture<QueryAnswer> result) {
        if (shard < 0 || shard >= node.fleet().directory().shardCount()) {
            result.completeExceptionally(new OperationFailedException("there is no shard " + shard));
        } else if (calls.size() >= MAX_OPEN) {
            result.completeExceptionally(new OperationFailedException("this controller has too many open queries"));
        } else {
            calls.put(id, new Call(shard, query, kind, result));
            send(id, knownUnserved.test(shard) ? SENDS_TO_LEADER - 1 : 0);
        }
    }

    void onAnswer(int from, ShardQueryAnswer answer) {
        Call call = calls.remove(answer.getCall());
        if (call == null) {
            return;
        }
        if (answer.hasError()) {
            call.result.completeExceptionally(new OperationFailedException(answer.getError()));
        } else {
            call.result.complete(new QueryAnswer(answer.getAnswer(), from, answer.getStale()));
        }
    }

    private void send(long id, int sends) {
        Call call = calls.get(id);
        if (call == null) {
            return;
        }
        if (sends == (call.kind == Kind.PATIENT ? MAX_PATIENT_SENDS : MAX_SENDS)) {
            calls.remove(id);
            call.result.completeExceptionally(
                    new OperationFailedException("no replica of shard " + call.shard + " answered in time"));
            return;
        }
        PeerMessage message = PeerMessage.newBuilder()
                .setQuery(ShardQuery.newBuilder()
                        .setCall(id)
                        .setQuery(call.query)
                        .setForPorts(call.kind == Kind.FOR_PORTS)
                        .setAllowStale(sends >= SENDS_TO_LEADER
                                && (call.kind == Kind.PLAIN || knownUnserved.test(call.shard))))
                .build();
        node.fleet().replicasOf(call.shard).forEach(replica -> node.peers().send(replica, call.shard, message));
        loop.schedule(REPEAT_MS, MILLISECONDS, () -> send(id, sends + 1));
    }
}
