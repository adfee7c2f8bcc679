package tv.tiercast.controller.operator;

import java.util.List;

/** Answers serialised queries about one shard. */
@FunctionalInterface
public interface QueryHandler {
    /**
     * Runs on the shard's loop, where budget cuts wait for it: keep it to a millisecond or two, and
     * split longer work over several queries. It must not change or keep what it is shown. A
     * RuntimeException fails the query with its message.
     */
    byte[] answer(ShardView shard, byte[] query);

    /** The sites for which {@link SiteView#askOwner} comes before the answer. It throws nothing. */
    default List<? extends SiteView> ownersToAsk(ShardView shard, byte[] query) {
        return List.of();
    }
}
