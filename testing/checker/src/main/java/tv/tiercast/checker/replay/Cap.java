package tv.tiercast.checker.replay;

/**
 * A limit on a site's budget, from a declaration or from its link monitor.
 *
 * @param fromUs when it was sent or read
 * @param untilUs when the next of the same source was committed or read
 */
public record Cap(long kbps, long fromUs, long untilUs) {}
