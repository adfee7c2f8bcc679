package tv.tiercast.api.service;

import com.google.common.base.Suppliers;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.SiteCopy;

/** Fetches copies of whole sites. Each is asked for at once, and its supplier waits for it. */
final class SiteCopies {
    // A copy is parsed by the first caller that wants it.
    private final SharedAnswers<Query, Supplier<ShardQueries.Answer>> ofAnyReplica;
    private final SharedAnswers<Query, Supplier<ShardQueries.Answer>> ofLeaders;

    SiteCopies(Operator operator, IntUnaryOperator shardOf) {
        ofAnyReplica = shared(operator::query, shardOf);
        ofLeaders = shared(operator::queryPatiently, shardOf);
    }

    /** For showing. If the leader is slow, it is a stale one. */
    Supplier<ShardQueries.Answer> soonest(int site, boolean withSeries) {
        return ask(ofAnyReplica, site, Query.newBuilder().setWithSeries(withSeries));
    }

    /** For deciding, so it has all that is stored. It waits for a slow leader, and refuses what only a follower has. */
    Supplier<SiteCopy> vouched(int site) {
        Supplier<ShardQueries.Answer> asked =
                ask(ofLeaders, site, Query.newBuilder().setAsStored(true));
        return () -> {
            ShardQueries.Answer answer = asked.get();
            if (answer.stale()) {
                throw ApiException.unavailable(
                        "site " + site + " has no leader with a quorum, so its audience is unknown");
            }
            return answer.reply().getCopy();
        };
    }

    private static Supplier<ShardQueries.Answer> ask(
            SharedAnswers<Query, Supplier<ShardQueries.Answer>> copies, int site, Query.Builder query) {
        CompletableFuture<Supplier<ShardQueries.Answer>> asked =
                copies.ask(query.setCopy(site).setAskOwner(true).build());
        return () -> {
            ShardQueries.Answer answer = Backend.await(asked).get();
            if (!answer.reply().hasCopy()) {
                throw ApiException.unavailable("site " + site + " is not yet open on its shard");
            }
            return answer;
        };
    }

    private static SharedAnswers<Query, Supplier<ShardQueries.Answer>> shared(
            BiFunction<Integer, byte[], CompletableFuture<QueryAnswer>> send, IntUnaryOperator shardOf) {
        return new SharedAnswers<>(query -> send.apply(shardOf.applyAsInt(query.getCopy()), query.toByteArray())
                .thenApply(raw -> Suppliers.memoize(() -> ShardQueries.read(raw))));
    }
}
