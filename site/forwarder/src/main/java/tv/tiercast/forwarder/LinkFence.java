package tv.tiercast.forwarder;

import java.util.HashMap;
import java.util.Map;
import tv.tiercast.runtime.Link;

/**
 * Makes a speaker's newer link fence its older ones. A peer that has given up on a link dials again, and its kernel may
 * deliver the old link's last bytes long after that. Any thread may call it.
 */
final class LinkFence {
    /** What a link is used for. One process may have one of each. */
    enum Use {
        LANE,
        PULSE,
        RELAY,
        MONITOR,
        /** A monitor that names no run is known by its site. */
        MONITOR_OF_SITE
    }

    private record Speaker(Use use, long id) {}

    private static final class Peer {
        final Map<Link, Long> opened = new HashMap<>();
        final Map<Speaker, Long> newest = new HashMap<>();
        final Map<Link, Speaker> speakers = new HashMap<>();
    }

    /** By the name in their certificates, so that none can fence another's links. */
    private final Map<String, Peer> peers = new HashMap<>();

    private long links;

    synchronized void onOpen(Link link) {
        peers.computeIfAbsent(link.peer().name(), name -> new Peer()).opened.put(link, ++links);
    }

    /** The link has shown who speaks on it. */
    synchronized void identify(Link link, Use use, long id) {
        Peer peer = peers.get(link.peer().name());
        Long opened = peer == null ? null : peer.opened.get(link);
        if (peer != null && opened != null) {
            peer.newest.merge(peer.speakers.computeIfAbsent(link, first -> new Speaker(use, id)), opened, Math::max);
        }
    }

    synchronized boolean isFenced(Link link) {
        Peer peer = peers.get(link.peer().name());
        Speaker speaker = peer == null ? null : peer.speakers.get(link);
        return peer != null
                && speaker != null
                && peer.opened.getOrDefault(link, 0L) < peer.newest.getOrDefault(speaker, 0L);
    }

    /** A closed link goes on fencing for as long as an older one is open. */
    synchronized void onClose(Link link) {
        Peer peer = peers.get(link.peer().name());
        if (peer != null) {
            peer.opened.remove(link);
            peer.speakers.remove(link);
            long oldest = peer.opened.values().stream().reduce(Long.MAX_VALUE, Math::min);
            peer.newest.values().removeIf(opened -> opened < oldest);
            if (peer.opened.isEmpty()) {
                peers.remove(link.peer().name());
            }
        }
    }
}
