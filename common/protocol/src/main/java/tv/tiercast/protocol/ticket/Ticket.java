package tv.tiercast.protocol.ticket;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.viewer.TicketClaims;
import tv.tiercast.runtime.BadInputException;

/**
 * A viewer's credential: what the operator vouches for, and the secret that proves it.
 *
 * @param claimBytes the exact bytes from which the secret was made; a Hello carries them
 */
public record Ticket(TicketClaims claims, ByteString claimBytes, ByteString secret) {
    /** The highest viewer id: JavaScript holds every id exactly. */
    public static final long MAX_VIEWER = (1L << 53) - 1;

    private static final String PREFIX = "tc1";

    /** Reads {@code tc1.CLAIMS.SECRET}, both parts in unpadded base64url. */
    public static Ticket parse(String text) {
        String[] parts = text.strip().split("\\.", -1);
        if (parts.length != 3 || !parts[0].equals(PREFIX)) {
            throw new BadInputException("not a version 1 ticket: it must look like " + PREFIX + ".CLAIMS.SECRET");
        }
        try {
            ByteString claimBytes = ByteString.copyFrom(Base64.getUrlDecoder().decode(parts[1]));
            ByteString secret = ByteString.copyFrom(Base64.getUrlDecoder().decode(parts[2]));
            TicketClaims claims = TicketClaims.parseFrom(claimBytes);
            if (secret.size() != DatagramKey.BYTES || !wellFormed(claims)) {
                throw new BadInputException("the ticket is damaged: its secret or its claims are incomplete");
            }
            return new Ticket(claims, claimBytes, secret);
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            throw new BadInputException("the ticket is damaged: " + e.getMessage(), e);
        }
    }

    /** Whether the claims name a possible viewer and a real priority. */
    public static boolean wellFormed(TicketClaims claims) {
        return claims.getViewer() >= 1
                && claims.getViewer() <= MAX_VIEWER
                && claims.getPriority() != Priority.PRIORITY_UNSPECIFIED
                && claims.getPriority() != Priority.UNRECOGNIZED;
    }

    public long viewer() {
        return claims.getViewer();
    }

    public int site() {
        return claims.getSite();
    }

    public Priority priority() {
        return claims.getPriority();
    }

    /** The key that seals this viewer's datagrams, in both directions. */
    public DatagramKey key() {
        return DatagramKey.of(secret);
    }

    /** The one-line form, secret included, that {@link #parse} reads. */
    public String toText() {
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
        return PREFIX + "." + base64.encodeToString(claimBytes.toByteArray()) + "."
                + base64.encodeToString(secret.toByteArray());
    }

    /** Leaves the secret out. */
    @Override
    public String toString() {
        return "ticket of viewer " + viewer() + " at site " + site();
    }
}
