package tv.tiercast.runtime;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.keys.Revocation;

/**
 * Holds all of a node's links to their certificates for as long as they are open, as TLS does only at the start. The
 * revocations that it knows only ever grow, so they may come from anywhere, in any order. Any thread may call it.
 */
public final class LinkGuard {
    /** A certificate's expiry raises an alarm this long before, unless it renews by itself. */
    public static final Duration EXPIRY_WARNING = Duration.ofDays(30);

    private static final Logger LOG = LoggerFactory.getLogger(LinkGuard.class);

    /** After a renewal, each sweep replaces one in this many of the redialled links that show the old certificate. */
    private static final int REOPENED_ONE_IN = 10;

    /** That pace can take 20 s or more, so links whose own certificate ends this soon do not wait for their turn. */
    private static final Duration TOO_LATE_TO_WAIT = Duration.ofMinutes(1);

    private record Ends(Identity own, Identity peer, Instant opened) {
        /** An enrolled peer should have renewed by then. If it has not, it is tried again in half the time that is left. */
        boolean areOutdated(Identity present, Instant now) {
            return !own.serial().equals(present.serial())
                    || (peer.issuer() != null
                            && now.isAfter(peer.overdue())
                            && now.plus(Duration.between(opened, now)).isAfter(peer.expires()));
        }
    }

    private final Predicate<Revocation> genuine;
    private final Map<Link, Ends> links = new LinkedHashMap<>();
    private final Map<Link, Consumer<List<String>>> informed = new HashMap<>();
    private final Map<Link, Runnable> redialled = new HashMap<>();
    private final Map<String, Revocation> byName = new ConcurrentSkipListMap<>();

    /** Peers whose links closed near their expiry, and that have neither come back nor been revoked. */
    private final Map<String, Identity> lapsed = new HashMap<>();

    private volatile List<Identity> expiring = List.of();
    private volatile Instant swept = Instant.MIN;

    public LinkGuard(Predicate<Revocation> genuine) {
        this.genuine = genuine;
    }

    /** Watches a new link, or returns why it must not open. */
    public synchronized @Nullable String admit(Link link, Identity own, Identity peer, Instant now) {
        Ends ends = new Ends(own, peer, now);
        String objection = objection(ends, now);
        if (objection == null) {
            links.put(link, ends);
            lapsed.remove(peer.name());
        }
        return objection;
    }

    /** Whether a link's peer would still be admitted, for keys that outlive that link. It waits for no lock. */
    public boolean trusts(Identity peer) {
        Instant now = swept;
        return byName.isEmpty() ? !now.isAfter(peer.expires()) : objection(new Ends(peer, peer, now), now) == null;
    }

    public synchronized void onClosed(Link link) {
        Ends ends = links.remove(link);
        // A peer closes its links when its certificate expires, and may do so before our sweep.
        if (ends != null
                && expiring.contains(ends.peer)
                && peersNamed(ends.peer.name()).isEmpty()) {
            lapsed.put(ends.peer.name(), ends.peer);
        }
        informed.remove(link);
        redialled.remove(link);
    }

    /** After a renewal, {@code redial} is run once, on any thread, to replace this link with one that shows the new certificate. */
    synchronized void onRenewal(Link link, Runnable redial) {
        if (links.containsKey(link)) {
            redialled.put(link, redial);
        }
    }

    /** Sends the revocations on this link, now and whenever they change. Its own is the last that a peer hears. */
    public synchronized void keepInformed(Link link, Function<List<String>, byte[]> frameOf) {
        if (links.containsKey(link.carrier())) {
            Consumer<List<String>> inform = all -> link.send(frameOf.apply(all), Link.Precedence.AHEAD);
            informed.put(link.carrier(), inform);
            if (!byName.isEmpty()) {
                inform.accept(revocations());
            }
        }
    }

    public synchronized List<String> revocations() {
        return byName.values().stream().map(Revocation::toText).toList();
    }

    /** Takes the genuine ones that are news, and closes the links that they cover. Returns whether there were any. */
    public boolean revoke(List<String> heard) {
        if (heard.isEmpty()) {
            return false;
        }
        List<Revocation> news = new ArrayList<>();
        try {
            for (String text : heard) {
                Revocation revocation = Revocation.parse(text);
                if (isNews(revocation)) {
                    if (!genuine.test(revocation)) {
                        throw new BadInputException("the authority did not sign that of " + revocation.name());
                    }
                    news.add(revocation);
                }
            }
        } catch (BadInputException e) {
            LOG.warn("Ignoring the rest of a list of revocations: {}", e.getMessage());
        }
        return enforce(news);
    }

    /** What the open links' peers of this name have shown. */
    public synchronized List<Identity> peersNamed(String name) {
        return links.values().stream()
                .map(Ends::peer)
                .filter(peer -> peer.name().equals(name))
                .toList();
    }

    /** As of the last sweep: this node's and its peers' certificates that expire soon or have, the soonest first. */
    public List<Identity> expiring() {
        return expiring;
    }

    /** Closes the links whose certificates have expired, and has a few of those from before a renewal replaced. */
    public synchronized void sweep(Identity own, Instant now) {
        swept = now;
        int reopenings = Math.max(1, redialled.size() / REOPENED_ONE_IN);
        for (Map.Entry<Link, Ends> open : List.copyOf(links.entrySet())) {
            Ends ends = open.getValue();
            String objection = objection(ends, now);
            if (now.isAfter(ends.peer.expires())) {
                lapsed.put(ends.peer.name(), ends.peer);
            }
            if (objection != null) {
                close(open.getKey(), objection);
            } else if (redialled.containsKey(open.getKey())
                    && ends.areOutdated(own, now)
                    && (reopenings-- > 0 || now.plus(TOO_LATE_TO_WAIT).isAfter(ends.own.expires()))) {
                requireNonNull(redialled.remove(open.getKey())).run();
            }
        }
        lapsed.values().removeIf(this::isRevoked);
        expiring = Stream.of(Stream.of(own), links.values().stream().map(Ends::peer), lapsed.values().stream())
                .flatMap(some -> some)
                .filter(certificate -> now.isAfter(certificate.overdue()))
                .distinct()
                .filter(certificate -> !isRenewed(certificate))
                .sorted(Comparator.comparing(Identity::expires))
                .toList();
    }

    /** Whether a link shows its successor. Only enrolled nodes count, since offline keys may be copied to several machines. */
    private boolean isRenewed(Identity old) {
        return old.issuer() != null
                && peersNamed(old.name()).stream()
                        .anyMatch(shown -> shown.issued().equals(old.issued())
                                && shown.expires().isAfter(old.expires()));
    }

    private synchronized boolean isNews(Revocation revocation) {
        Revocation known = byName.get(revocation.name());
        return known == null || known.issuedBefore().isBefore(revocation.issuedBefore());
    }

    private synchronized boolean enforce(List<Revocation> heard) {
        boolean changed = false;
        for (Revocation revocation : heard) {
            if (isNews(revocation)) {
                changed = true;
                byName.put(revocation.name(), revocation);
                LOG.info("Certificates of {} from before {} are revoked", revocation.name(), revocation.issuedBefore());
            }
        }
        if (changed) {
            List<String> all = revocations();
            informed.values().forEach(inform -> inform.accept(all));
            for (Map.Entry<Link, Ends> open : List.copyOf(links.entrySet())) {
                if (isRevoked(open.getValue().peer)) {
                    close(open.getKey(), open.getValue().peer.certificate() + " is revoked");
                }
            }
        }
        return changed;
    }

    /** A node that is itself revoked keeps its links, to pass that on. */
    private @Nullable String objection(Ends ends, Instant now) {
        for (Identity end : List.of(ends.peer, ends.own)) {
            if (now.isAfter(end.expires())) {
                return end.certificate() + " expired at " + end.expires();
            }
        }
        Identity.Issuer issuer = ends.peer.issuer();
        if (issuer != null && isPastItsGrace(issuer, now)) {
            return ends.peer.certificate() + " was signed by " + issuer.controller() + ", which is revoked";
        }
        return isRevoked(ends.peer) ? ends.peer.certificate() + " is revoked" : null;
    }

    private boolean isPastItsGrace(Identity.Issuer issuer, Instant now) {
        Revocation revocation = byName.get(issuer.controller());
        return revocation != null
                && revocation.covers(issuer)
                && now.isAfter(revocation.issuedBefore().plus(Revocation.SITES_GRACE));
    }

    private boolean isRevoked(Identity certificate) {
        for (String name : certificate.names()) {
            Revocation revocation = byName.get(name);
            if (revocation != null && revocation.covers(certificate)) {
                return true;
            }
        }
        return false;
    }

    private void close(Link link, String cause) {
        LOG.warn("Closing a link: {}", cause);
        onClosed(link);
        link.close();
    }
}
