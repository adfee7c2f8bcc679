package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.List;

/** The groups that a site keeps joined for viewers to come. No port gets them, and they take no room that a viewer needs. */
final class ReservedFeeds {
    private final UpstreamMemberships upstream;
    private final List<Feed> held = new ArrayList<>();

    ReservedFeeds(UpstreamMemberships upstream) {
        this.upstream = upstream;
    }

    /** Call it before viewers' needs are weighed. Nothing is left upstream if {@link #takeRoom} takes it again. */
    void yieldRoom() {
        held.forEach(upstream::release);
        held.clear();
    }

    /** Call it after {@link #yieldRoom}. */
    long unwatchedKbps(List<Feed> feeds) {
        return feeds.stream()
                .filter(feed -> upstream.viewers(feed.flow()) == 0)
                .mapToLong(Feed::kbps)
                .sum();
    }

    void takeRoom(List<Feed> feeds, long roomKbps) {
        for (Feed feed : feeds) {
            if (upstream.viewers(feed.flow()) == 0 && upstream.wantedKbps() + feed.kbps() <= roomKbps) {
                upstream.want(feed, Integer.MAX_VALUE);
                held.add(feed);
            }
        }
    }
}
