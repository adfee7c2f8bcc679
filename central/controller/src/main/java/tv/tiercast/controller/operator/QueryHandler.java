package tv.tiercast.controller.operator;

/** Answers serialised queries about one shard. */
@FunctionalInterface
public interface QueryHandler {
    /**
     * Runs on the shard's loop, where budget cuts wait for it: keep it to a millisecond or two, and
     * split longer work over several queries. It must not change or keep what it is shown. A
     * RuntimeException fails the query with its message.
     */
    byte[] answer(ShardView shard, byte[] query);
}
