package tv.tiercast.controller.link;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.BadInputException;

/**
 * What each site may still send to this controller, over however many links. It keeps a flood from being parsed, and out of the
 * inbox that a shard's sites share. Any thread may use it.
 */
final class SiteTraffic {
    /** The most that a message may weigh, by {@link WireWeight}. It has room for the largest step, or a catalog. */
    static final int MAX_WEIGHT = 9 << 20;

    /** The same for any but a bare append. A summary's vitals go into every overview. */
    private static final int MAX_REPORT_WEIGHT = 2 << 20;

    /** Twice what the site may have logged, since it also sends repeats and summaries. */
    private static final long BYTES_PER_SECOND = 4 << 20;

    private static final long BURST_MS = 4_000;
    /** Room for a frame's time and a request for a catalog. */
    private static final int HEADER_BYTES = 64;

    // What else these cost a replica, in bytes' worth.
    private static final int MESSAGE_COST = 1 << 10;
    private static final int SIGNATURES_COST = 16 << 10;

    sealed interface Account {}

    private record OfSite(int site) implements Account {}

    private record OfStrangeSites(String certificate) implements Account {}

    private record OfNoSite(String certificate) implements Account {}

    private final Map<Account, Allowance> accounts = new ConcurrentHashMap<>();

    private final long startMs;

    SiteTraffic(long startMs) {
        this.startMs = startMs;
    }

    /** An agent pays by itself for sites that are not its own, or were never configured. */
    static Account accountOf(int site, AgentLink agent, ClusterView fleet) {
        boolean known = fleet.hasSite(site) || fleet.originOf(site).getConfigVersion() != 0;
        return known && agent.mayServe(site) ? new OfSite(site) : new OfStrangeSites(agent.certificate());
    }

    /**
     * Parses a message, or returns null if its account is spent.
     *
     * @throws BadInputException if it is too large
     */
    @Nullable
    FromSite read(ByteString encoded, Account account, long nowMs) throws IOException {
        int length = Math.min(encoded.size(), MAX_WEIGHT);
        if (!draw(account, length + MESSAGE_COST, nowMs)) {
            return null;
        }
        int weight = WireWeight.of(encoded, FromSite.getDescriptor(), MAX_WEIGHT);
        charge(account, Math.min(weight, MAX_WEIGHT) - length);
        requireWithin(weight, MAX_WEIGHT);
        FromSite message = UnreadFrame.parse(encoded);
        if (weight > MAX_REPORT_WEIGHT && encoded.size() - message.getAppend().getSerializedSize() > MESSAGE_COST) {
            requireWithin(weight, MAX_REPORT_WEIGHT);
        }
        if (message.hasHello() || message.hasAttach()) {
            charge(account, SIGNATURES_COST);
        }
        return message;
    }

    /**
     * Parses the part of a frame that is for no site.
     *
     * @throws BadInputException if it is too large, or its sender's account is spent
     */
    AgentFrame readRest(ByteString encoded, String certificate, long nowMs) throws IOException {
        OfNoSite account = new OfNoSite(certificate);
        // Anything shorter has room for neither a sealed catalog nor a revocation.
        if (encoded.size() > HEADER_BYTES) {
            if (!draw(account, SIGNATURES_COST, nowMs)) {
                throw new BadInputException("it sends catalogs or revocations too often");
            }
            int weight = WireWeight.of(encoded, AgentFrame.getDescriptor(), MAX_WEIGHT);
            charge(account, Math.min(weight, MAX_WEIGHT));
            requireWithin(weight, MAX_WEIGHT);
        }
        return AgentFrame.parseFrom(encoded);
    }

    private static void requireWithin(int weight, int limit) {
        if (weight > limit) {
            throw new BadInputException(
                    "a message is too large: it may have " + limit + " bytes, and a row for every 16");
        }
    }

    private boolean draw(Account account, int amount, long nowMs) {
        Allowance allowance = allowanceOf(account);
        synchronized (allowance) {
            return allowance.draw(amount, nowMs - startMs);
        }
    }

    /** Adds to a draw that was allowed. */
    private void charge(Account account, int amount) {
        Allowance allowance = allowanceOf(account);
        synchronized (allowance) {
            allowance.refund(-amount);
        }
    }

    private Allowance allowanceOf(Account account) {
        return accounts.computeIfAbsent(account, unused -> new Allowance(BYTES_PER_SECOND, BURST_MS));
    }
}
