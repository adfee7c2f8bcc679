package tv.tiercast.runtime;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a node's certificate says of it.
 *
 * @param sites limits agents, forwarders, monitors and relays
 * @param serial in hex; empty, with no dates, until a certificate has been issued
 * @param issued for a node of an enrolled machine, when that enrolled, so that no renewal escapes a revocation
 * @param overdue when it should have been renewed, and raises an alarm
 * @param issuer null if the cluster's authority signed it
 */
public record Identity(
        Role role,
        String name,
        SiteSet sites,
        String serial,
        Instant issued,
        Instant overdue,
        Instant expires,
        @Nullable Issuer issuer) {
    /** The controller that has signed for an enrolled site, and when its own certificate was issued. */
    public record Issuer(String controller, Instant since) {}

    public Identity(Role role, String name, SiteSet sites, String serial, Instant issued, Instant expires) {
        this(role, name, sites, serial, issued, expires.minus(LinkGuard.EXPIRY_WARNING), expires, null);
    }

    public Identity(Role role, String name, SiteSet sites) {
        this(role, name, sites, "", Instant.EPOCH, Instant.MAX);
    }

    /** What a node is trusted to do. */
    public enum Role {
        CONTROLLER,
        AGENT,
        FORWARDER,
        /** Watches a forwarder's deliveries and feeds it link readings. */
        MONITOR,
        /** Speaks for the IGMP boxes of a forwarder's ports table, with the tickets that the forwarder gives it. */
        RELAY
    }

    /** Names the node and this very certificate, for logs and alarms. */
    public String certificate() {
        String node = role.name().toLowerCase(Locale.ROOT) + " " + name;
        return serial.isEmpty() ? node : node + " (certificate " + serial + ", issued " + issued + ")";
    }

    /** The names under which it can be revoked: its own and, if it was enrolled, its machine's. */
    public List<String> names() {
        String ending = "-" + role.name().toLowerCase(Locale.ROOT);
        return issuer != null && name.endsWith(ending)
                ? List.of(name, name.substring(0, name.length() - ending.length()))
                : List.of(name);
    }

    public boolean is(Role wanted, int site) {
        return role == wanted && sites.contains(site);
    }
}
