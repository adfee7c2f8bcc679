package tv.tiercast.runtime;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.keys.Revocation;

/**
 * Holds all of a node's links to their certificates for as long as they are open, as TLS does only at the start. The
 * revocations that it knows only ever grow, so they may come from anywhere, in any order. Any thread may call it.
 */
public final class LinkGuard {
    private static final Logger LOG = LoggerFactory.getLogger(LinkGuard.class);

    /** After a renewal, each sweep closes one in this many of the links that show the old certificate. */
    private static final int REOPENING_SWEEPS = 10;

    private record Ends(Identity own, Identity peer) {}

    private final Predicate<Revocation> genuine;
    private final Map<Link, Ends> links = new LinkedHashMap<>();
    private final Map<String, Revocation> byName = new TreeMap<>();
    private volatile List<String> revocations = List.of();

    public LinkGuard(Predicate<Revocation> genuine) {
        this.genuine = genuine;
    }

    /** Watches a new link, or returns why it must not open. */
    public synchronized @Nullable String admit(Link link, Identity own, Identity peer, Instant now) {
        Ends ends = new Ends(own, peer);
        String objection = objection(ends, now);
        if (objection == null) {
            links.put(link, ends);
        }
        return objection;
    }

    public synchronized void onClosed(Link link) {
        links.remove(link);
    }

    /** The certificates at the far ends of the open links. */
    public synchronized List<Identity> peers() {
        return links.values().stream().map(Ends::peer).distinct().toList();
    }

    /** As text, to pass on. The list is replaced, by another object, only when it changes. */
    public List<String> revocations() {
        return revocations;
    }

    public void revoke(List<String> heard) {
        revoke(heard, link -> {});
    }

    /** Takes the genuine ones that are news, and closes the links that they cover, each after {@code farewell}. */
    public void revoke(List<String> heard, Consumer<Link> farewell) {
        List<Revocation> news = new ArrayList<>();
        for (String text : heard.subList(0, Math.min(heard.size(), Revocation.MAX_NAMES))) {
            try {
                Revocation revocation = Revocation.parse(text);
                if (isNews(revocation)) {
                    if (!genuine.test(revocation)) {
                        throw new BadInputException("the authority did not sign that of " + revocation.name());
                    }
                    news.add(revocation);
                }
            } catch (BadInputException e) {
                LOG.warn("Ignoring the rest of a list of revocations: {}", e.getMessage());
                break;
            }
        }
        if (!news.isEmpty()) {
            enforce(news, farewell);
        }
    }

    /** Closes the links whose certificates have expired, and a few of those from before {@code own}, to be redialled. */
    public synchronized void sweep(Identity own, Instant now) {
        int reopenings = Math.max(1, links.size() / REOPENING_SWEEPS);
        for (Map.Entry<Link, Ends> open : List.copyOf(links.entrySet())) {
            String objection = objection(open.getValue(), now);
            if (objection != null) {
                close(open.getKey(), objection);
            } else if (!open.getValue().own.serial().equals(own.serial()) && reopenings-- > 0) {
                links.remove(open.getKey());
                open.getKey().close();
            }
        }
    }

    public synchronized boolean isRevoked(Identity certificate) {
        Revocation revocation = byName.get(certificate.name());
        return revocation != null && revocation.covers(certificate);
    }

    private synchronized boolean isNews(Revocation revocation) {
        Revocation known = byName.get(revocation.name());
        return known == null || known.issuedBefore().isBefore(revocation.issuedBefore());
    }

    private synchronized void enforce(List<Revocation> news, Consumer<Link> farewell) {
        for (Revocation revocation : news) {
            if (isNews(revocation)) {
                byName.put(revocation.name(), revocation);
                LOG.info("Certificates of {} from before {} are revoked", revocation.name(), revocation.issuedBefore());
            }
        }
        revocations = byName.values().stream().map(Revocation::toText).toList();
        for (Map.Entry<Link, Ends> open : List.copyOf(links.entrySet())) {
            if (isRevoked(open.getValue().peer)) {
                farewell.accept(open.getKey());
                close(open.getKey(), open.getValue().peer.certificate() + " is revoked");
            }
        }
    }

    /** A node that is itself revoked keeps its links, to pass that on. */
    private @Nullable String objection(Ends ends, Instant now) {
        for (Identity end : List.of(ends.peer, ends.own)) {
            if (now.isAfter(end.expires())) {
                return end.certificate() + " expired at " + end.expires();
            }
        }
        return isRevoked(ends.peer) ? ends.peer.certificate() + " is revoked" : null;
    }

    private void close(Link link, String cause) {
        LOG.warn("Closing a link: {}", cause);
        links.remove(link);
        link.close();
    }
}
