package tv.tiercast.checker.priority;

/** A viewer's real ceiling is at least {@code kbps}, and the loss that counts is at most {@code lossPpm}. */
record Ceiling(int kbps, int lossPpm) {
    /** Only the lowest tier, which is always an option. */
    static final Ceiling LOWEST = new Ceiling(0, 0);

    Ceiling atMost(int mostKbps) {
        return mostKbps >= kbps ? this : new Ceiling(mostKbps, lossPpm);
    }

    Ceiling orHigher(Ceiling other) {
        return other.kbps > kbps ? other : this;
    }
}
