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
        List<String> packages) {}
