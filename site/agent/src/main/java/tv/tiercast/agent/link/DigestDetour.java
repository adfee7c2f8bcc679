package tv.tiercast.agent.link;

import java.util.ArrayDeque;
import java.util.List;
import tv.tiercast.protocol.site.FromSite;

/**
 * Sends digests to a shard's leader through its followers too, if they are stuck on the direct link. One lost segment holds
 * up all that is behind it, and a leader that misses a digest by 450 ms must plan without measurements.
 */
final class DigestDetour {
    /** Echoes come every 100 ms. */
    private static final long OVERDUE_MS = 200;

    /** Nothing in a digest is fresh by then. */
    private static final long USELESS_MS = 5_000;

    private final ArrayDeque<FromSite> unechoed = new ArrayDeque<>();

    void onSentToLeader(FromSite digest) {
        unechoed.add(digest);
    }

    /** A follower's echo shows that the delay is the leader's link's, and not our own or the whole site's. */
    void advance(ControllerLink leader, List<ControllerLink> followers, long nowMs) {
        for (FromSite digest = unechoed.peek(); digest != null; digest = unechoed.peek()) {
            long sentMs = digest.getNowMs();
            if (!leader.echoes.hasRead(sentMs) && nowMs - sentMs < USELESS_MS) {
                if (nowMs - sentMs < OVERDUE_MS || followers.stream().noneMatch(link -> link.echoes.hasRead(sentMs))) {
                    return;
                }
                FromSite copy = digest.toBuilder().setRelay(true).build();
                followers.forEach(link -> link.send(copy));
            }
            unechoed.remove();
        }
    }

    /** Another leader has had digests of its own. */
    void clear() {
        unechoed.clear();
    }
}
