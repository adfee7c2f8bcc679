package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.toSet;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.forwarder.PortList;

/** Where each viewer stands between two groups, and so what it needs of the uplink and of its port. */
final class Tuners {
    enum Stage {
        /** It has its group alone. */
        SETTLED,
        /** The site draws both groups, but the port has the old one alone until the handoff has been confirmed. */
        CONFIRMING,
        /** It has both groups, until the new one has brought a key frame. */
        BOTH,
        /** It has the old group alone, until just before a key frame. */
        WAITING,
        /** The site has let the old group go, but the port keeps what still comes of it until the new one is joined. */
        OPENING
    }

    /** Only {@link Tuners} changes the stage, the feeds and the port. */
    static final class Tuner {
        final long viewer;
        Stage stage = Stage.SETTLED;
        Feed old;
        Feed feed;
        int rank;

        @Nullable
        String port;

        /** When it can be expected to know of its move, and to be listening for the new group. */
        long toldUs;

        /** When it must have been swapped, even if no key frame is in sight. */
        long latestUs;

        /** Its last handoff's place among the site's. */
        long handoff;

        long dueUs;
        /** When the switch ends its handoff, if the forwarder has not. */
        long bothUntilUs;

        /** The new group has brought its port a key frame, so the viewer may have given the old one up. */
        boolean hasKeyFrame;

        /** It has both groups in room that happens to be free, and not in a handoff that the table pays for. */
        boolean borrows;

        boolean putOff;
        /** It waits, but no key frame has been seen from which to tell for how long. */
        boolean untimed;
        /** The key frame with which its picture comes back, after a swap. */
        long showsUs = Long.MIN_VALUE;
        /** When it was swapped among scene cuts, where only a key frame that is really seen brings its picture back. */
        long swappedUs = Long.MIN_VALUE;

        Tuner(long viewer, Feed feed) {
            this.viewer = viewer;
            this.old = feed;
            this.feed = feed;
        }

        /** A phone has no port, so its pictures can only come from a relay too. */
        boolean isRelayed() {
            return port == null || BoxScreen.RELAYED.equals(port);
        }

        boolean isInHandoff() {
            return stage == Stage.CONFIRMING || stage == Stage.BOTH;
        }

        /** The group that its picture comes from. */
        Feed shown() {
            return stage == Stage.SETTLED || hasKeyFrame ? feed : old;
        }
    }

    private final UpstreamMemberships upstream;
    private final PortEntries entries;
    private final Long2ObjectOpenHashMap<Tuner> byViewer = new Long2ObjectOpenHashMap<>();
    private final Set<Tuner> moving = new LinkedHashSet<>();
    private Map<Long, String> ports = Map.of();
    private PortList portList = PortList.getDefaultInstance();

    Tuners(UpstreamMemberships upstream, PortEntries entries) {
        this.upstream = upstream;
        this.entries = entries;
    }

    @Nullable
    Tuner of(long viewer) {
        return byViewer.get(viewer);
    }

    void add(long viewer, Feed feed, int rank) {
        Tuner tuner = new Tuner(viewer, feed);
        tuner.rank = rank;
        tuner.port = ports.get(viewer);
        byViewer.put(viewer, tuner);
        count(tuner, true);
    }

    void remove(Tuner tuner) {
        count(tuner, false);
        byViewer.remove(tuner.viewer);
        moving.remove(tuner);
    }

    void set(Tuner tuner, Stage stage, Feed old, Feed feed) {
        count(tuner, false);
        tuner.stage = stage;
        tuner.old = old;
        tuner.feed = feed;
        tuner.hasKeyFrame = false;
        tuner.borrows = false;
        count(tuner, true);
        if (stage == Stage.SETTLED) {
            moving.remove(tuner);
        } else {
            moving.add(tuner);
        }
    }

    void set(Tuner tuner, Stage stage) {
        set(tuner, stage, tuner.old, tuner.feed);
    }

    /** A copy. */
    Collection<Tuner> moving() {
        return List.copyOf(moving);
    }

    /** The groups that the table has given to viewers, and that the site has yet to join. */
    Set<Flow> awaited() {
        return Stream.concat(upstream.waiting(), moving.stream().map(tuner -> tuner.feed.flow()))
                .filter(flow -> !upstream.isJoined(flow))
                .collect(toSet());
    }

    void setPorts(Map<Long, String> next) {
        if (!next.equals(ports)) {
            ports = next;
            portList = PortList.newBuilder()
                    .addAllViewers(next.keySet().stream().sorted().toList())
                    .build();
            for (Tuner tuner : byViewer.values()) {
                count(tuner, false);
                tuner.port = next.get(tuner.viewer);
                count(tuner, true);
            }
        }
    }

    PortList portList() {
        return portList;
    }

    /** The groups that some port's picture comes from. */
    Set<Feed> shown() {
        return byViewer.values().stream()
                .filter(tuner -> tuner.port != null)
                .map(Tuner::shown)
                .collect(toSet());
    }

    /** The viewers whose pictures come by these entries. */
    List<Long> relyingOn(Set<Entry> some) {
        return some.isEmpty()
                ? List.of()
                : byViewer.values().stream()
                        .filter(tuner -> tuner.port != null
                                && some.contains(
                                        new Entry(tuner.port, tuner.shown().flow())))
                        .map(tuner -> tuner.viewer)
                        .limit(Concerns.MOST_DARK)
                        .toList();
    }

    private void count(Tuner tuner, boolean in) {
        Stage stage = tuner.stage;
        if (stage != Stage.WAITING) {
            countUpstream(tuner, tuner.feed, in);
        }
        if (stage != Stage.SETTLED && stage != Stage.OPENING) {
            countUpstream(tuner, tuner.old, in);
        }
        if (stage == Stage.SETTLED || stage == Stage.BOTH) {
            countOnPort(tuner.port, tuner.feed, in);
        }
        if (stage != Stage.SETTLED) {
            countOnPort(tuner.port, tuner.old, in);
        }
    }

    private void countUpstream(Tuner tuner, Feed feed, boolean in) {
        if (in) {
            upstream.want(feed, tuner.rank);
        } else {
            upstream.release(feed);
        }
    }

    private void countOnPort(@Nullable String port, Feed feed, boolean in) {
        if (port == null || port.equals(BoxScreen.RELAYED)) {
            return;
        }
        if (in) {
            entries.add(new Entry(port, feed.flow()));
        } else {
            entries.remove(new Entry(port, feed.flow()));
        }
    }
}
