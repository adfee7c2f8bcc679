package tv.tiercast.lab.compare.rules;

import java.util.List;

/** A way to put one site's viewers in tiers. Times are milliseconds that start above 0 and only rise. */
public interface GroupingRule {
    /** The viewer has just measured a second of its link. The report will take {@code delayMs} longer than usual. */
    void measure(ComparedViewer viewer, long nowMs, long delayMs);

    /** The viewer asks for its wanted channel. It has measured its link at least once. */
    void request(ComparedViewer viewer, long nowMs);

    void leave(ComparedViewer viewer);

    /** For a rule that fits a cut before anything else. {@link #decide} follows, with the same budget. */
    default void cut(long budgetKbps, long nowMs) {}

    /** Called twice a second: answers requests, and moves viewers. */
    void decide(List<ComparedViewer> present, long budgetKbps, long nowMs);
}
