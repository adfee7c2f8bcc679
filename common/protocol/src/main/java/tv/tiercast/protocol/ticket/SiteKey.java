package tv.tiercast.protocol.ticket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.viewer.TicketClaims;
import tv.tiercast.runtime.BadInputException;

/** Makes and checks the tickets of one site. An agent holds only these, so it cannot vouch for another site. */
public final class SiteKey {
    private static final Pattern PORT = Pattern.compile("\\p{Graph}{0,32}");

    private final int site;
    private final TicketKey key;
    private final HashFunction hmac;

    /** Wraps a key that was already derived for the site, as an agent receives it. */
    public SiteKey(int site, TicketKey derived) {
        this.site = site;
        this.key = derived;
        this.hmac = Hashing.hmacSha256(derived.getSecret().toByteArray());
    }

    /** HMAC-SHA256(master secret, "tiercast site N"). It keeps the master's id. */
    public static SiteKey derive(TicketKey master, int site) {
        byte[] secret = Hashing.hmacSha256(master.getSecret().toByteArray())
                .hashString("tiercast site " + site, US_ASCII)
                .asBytes();
        return new SiteKey(
                site, master.toBuilder().setSecret(ByteString.copyFrom(secret)).build());
    }

    /** Null if none of them has this id. */
    public static @Nullable SiteKey find(List<SiteKey> keys, int id) {
        for (SiteKey key : keys) {
            if (key.id() == id) {
                return key;
            }
        }
        return null;
    }

    public int id() {
        return key.getId();
    }

    /** What a controller sends to the site's agent. */
    public TicketKey toMessage() {
        return key;
    }

    /** Makes a ticket without an issue time, which yields to any that has one. It lasts until a Unix time, or for 0 as long as its key. */
    public Ticket issue(long viewer, Priority priority, long expiresS) {
        return issue(
                viewer, priority, TicketTerm.newBuilder().setExpiresS(expiresS).build(), "");
    }

    /** Makes a ticket. The port names the line that its viewer shares with other screens, and is empty for a line of its own. */
    public Ticket issue(long viewer, Priority priority, TicketTerm term, String port) {
        return issue(viewer, priority, term, port, List.of());
    }

    /** The same for a viewer that may ask only for the channels of these packages, if there are any. */
    public Ticket issue(long viewer, Priority priority, TicketTerm term, String port, List<String> packages) {
        if (packages.size() > PackageNames.MAX_PER_TICKET) {
            throw new BadInputException("a ticket names at most " + PackageNames.MAX_PER_TICKET + " packages");
        }
        if (!PORT.matcher(port).matches()) {
            throw new BadInputException("a port's name has at most 32 printable ASCII characters, and no spaces");
        }
        TicketClaims claims = TicketClaims.newBuilder()
                .setViewer(viewer)
                .setSite(site)
                .setPriority(priority)
                .setIssuedUs(term.getIssuedUs())
                .setExpiresS(term.getExpiresS())
                .setKeyId(id())
                .setPort(port)
                .setSharesStream(term.getSharesStream())
                .addAllPackages(packages)
                .build();
        if (!Ticket.wellFormed(claims)) {
            throw new BadInputException("a ticket needs a priority and a viewer from 1 to " + Ticket.MAX_VIEWER);
        }
        ByteString claimBytes = claims.toByteString();
        return new Ticket(claims, claimBytes, secretFor(claimBytes));
    }

    /** The secret that a genuine ticket with these claims has. */
    public ByteString secretFor(ByteString claimBytes) {
        return ByteString.copyFrom(hmac.hashBytes(claimBytes.toByteArray()).asBytes(), 0, DatagramKey.BYTES);
    }
}
