package tv.tiercast.forwarder.linux;

import static tv.tiercast.forwarder.linux.TrafficControl.NO_RATE;

import java.nio.ByteBuffer;
import java.util.Set;
import tv.tiercast.forwarder.linux.TrafficControl.Fate;
import tv.tiercast.forwarder.linux.TrafficControl.Filter;

/**
 * Follows a packet through one filter's actions, as the kernel does: they run until one says other than "pipe", and every
 * verdict but "continue" ends the search among the filters.
 */
final class FilterActions {
    private static final int KIND = 1;
    private static final int OPTIONS = 2;
    private static final int MAX_ACTIONS = 32;
    private static final int POLICE_RESULT = 5;
    private static final int EGRESS_REDIRECT = 1;

    private static final int CONTINUE = -1;
    private static final int PASS = 0;
    private static final int RECLASSIFY = 1;
    private static final int DROP = 2;
    private static final int PIPE = 3;

    /** These keep their verdict in attribute 1, and the next in attribute 2. Any other is taken to let the next action run. */
    private static final Set<String> VERDICT_FIRST = Set.of("connmark", "csum", "ct", "nat");

    private static final Set<String> VERDICT_SECOND =
            Set.of("gact", "mirred", "skbedit", "skbmod", "vlan", "mpls", "sample", "simple", "tunnel_key");

    private int verdict = PIPE;
    private boolean sure = true;
    private long policeKbps = NO_RATE;
    private boolean unread;
    private boolean redirected;
    private int redirectsTo;

    /** Does nothing for an absent policer. One that lets the excess go on may or may not set a limit. */
    void police(NetlinkAttributes policer) {
        ByteBuffer settings = policer.get(1).bytes();
        if (settings.limit() > 0) {
            policeKbps = Math.min(policeKbps, KernelTrafficControl.kbps(policer, 1, 28, 8));
            verdict = policer.get(POLICE_RESULT).number();
            sure &= settings.getInt(4) == DROP || settings.getInt(4) == RECLASSIFY;
        }
    }

    void runAll(NetlinkAttributes actions) {
        for (int order = 0; order <= MAX_ACTIONS && verdict == PIPE && !redirected; order++) {
            String kind = actions.get(order).get(KIND).text();
            NetlinkAttributes options = actions.get(order).get(OPTIONS);
            if (kind.equals("police")) {
                police(options);
            } else if (VERDICT_FIRST.contains(kind) || VERDICT_SECOND.contains(kind)) {
                ByteBuffer settings =
                        options.get(VERDICT_FIRST.contains(kind) ? 1 : 2).bytes();
                verdict = settings.getInt(8);
                redirected = kind.equals("mirred") && settings.getInt(20) == EGRESS_REDIRECT;
                redirectsTo = redirected ? settings.getInt(24) : 0;
            } else {
                unread |= !kind.isEmpty();
            }
        }
    }

    Filter filter(boolean matchesAll) {
        Fate fate = redirected
                ? Fate.REDIRECTED
                : switch (verdict) {
                    case CONTINUE -> Fate.CONTINUES;
                    case DROP -> Fate.DROPPED;
                    default -> Fate.PASSES;
                };
        // After a jump, another chain, a new search or an unread verdict, the packet may still meet any filter.
        boolean ends = fate != Fate.PASSES || verdict == PASS || (verdict == PIPE && !unread);
        return new Filter(matchesAll && sure && ends, policeKbps, fate, redirectsTo);
    }
}
