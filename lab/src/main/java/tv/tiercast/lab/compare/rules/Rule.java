package tv.tiercast.lab.compare.rules;

import java.util.List;

/** A way to put one site's viewers in tiers. Times are milliseconds that start above 0 and only rise. */
public interface Rule {
    /** The viewer has just measured a second of its link. The report will take {@code delayMs} longer than usual. */
    void measure(Viewer viewer, long nowMs, long delayMs);

    /** The viewer asks for its wanted channel. It has measured its link at least once. */
    void request(Viewer viewer, long nowMs);

    void leave(Viewer viewer);

    /** The site's link monitor reads so much. {@link #decide} follows, with a budget that is no higher. */
    default void readLink(long linkKbps, long nowMs) {}

    /** Called twice a second: answers requests, and moves viewers. */
    void decide(List<Viewer> present, long budgetKbps, long nowMs);
}
