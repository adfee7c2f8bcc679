package tv.tiercast.core.chain;

/** Checks what an owner believes of its own state, in production too. A site that fails one is started afresh, from its table. */
final class Invariants {
    private Invariants() {}

    static void require(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("a site's chain has broken this rule: " + invariant);
        }
    }
}
