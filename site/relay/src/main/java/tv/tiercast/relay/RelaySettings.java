package tv.tiercast.relay;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.runtime.Address;

/**
 * How a relay is set up.
 *
 * @param standby the standby agent, in case the agent has failed before the relay has heard from it
 * @param addresses by IPv4 group; like the slate, they may change while the relay runs
 * @param cacheBytes how much of the tiers may be kept in memory, and as much again of the phones' HLS segments
 */
public record RelaySettings(
        int site,
        Address forwarder,
        Address agent,
        @Nullable Address standby,
        Supplier<Map<Integer, BoxAddress>> addresses,
        Supplier<Slate> slate,
        long cacheBytes,
        List<Address> keyFrameServers) {}
