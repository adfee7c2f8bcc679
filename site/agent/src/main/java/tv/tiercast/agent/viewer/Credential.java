package tv.tiercast.agent.viewer;

import java.util.List;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Priority;

/** What the agent keeps of a ticket. It counts only once the sender has proved that it holds {@code key}. */
public record Credential(
        DatagramKey key,
        Priority priority,
        int keyId,
        long issuedUs,
        long expiresS,
        String port,
        boolean sharesStream,
        List<String> packages) {
    /** Whether the ledger, which keeps no secret, would take the two for one ticket. They end at the same moment. */
    boolean hasTermOf(Credential other) {
        return issuedUs == other.issuedUs && expiresS == other.expiresS && keyId == other.keyId;
    }
}
