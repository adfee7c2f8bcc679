package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * What one step changed of a site's use of its shared link.
 *
 * @param sharedKbps the cost of its grant's shared groups from then on
 */
public record LinkUse(int site, long atUs, LongSet joined, LongSet left, long sharedKbps, long roomKbps) {}
