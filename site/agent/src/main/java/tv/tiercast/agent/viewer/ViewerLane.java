package tv.tiercast.agent.viewer;

import java.net.InetSocketAddress;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.Crew;

/**
 * What the audiences of one lane share.
 *
 * @param crew starts its threads when it is first asked for
 * @param sleptUntilMs as {@link Entrance#sleptUntilMs}
 * @param notices viewers that may be told, unasked, where an agent is
 * @param briefs viewers that may be described to the standbys
 * @param reports viewers whose reports may be passed to other agents
 * @param repeats viewers that may be told of a move again
 */
public record ViewerLane(
        Ladders ladders,
        Door door,
        BurstSender bursts,
        Supplier<Crew> crew,
        LongSupplier sleptUntilMs,
        CallQuota calls,
        Allowance notices,
        Allowance briefs,
        Allowance reports,
        Allowance repeats) {
    private static final long NOTICES_PER_S = 20_000;
    private static final long BRIEFS_PER_S = 50_000;
    /** When a whole crowd has not confirmed, the path is slow rather than lossy, and repeats would slow it more. */
    private static final long REPEATS_PER_S = 4_000;

    private static final long REPEATS_BURST_MS = 500;
    /** Two of the lane's ticks. */
    private static final long BURST_MS = 20;

    /** The lane's port, as a way to viewers that have not written to it. */
    public interface Door {
        ViewerEndpoint endpoint(InetSocketAddress address, int site, long viewer, Credential ticket);
    }

    public ViewerLane(Ladders ladders, Door door, BurstSender bursts, Supplier<Crew> crew, LongSupplier sleptUntilMs) {
        this(
                ladders,
                door,
                bursts,
                crew,
                sleptUntilMs,
                new CallQuota(),
                new Allowance(NOTICES_PER_S, BURST_MS),
                new Allowance(BRIEFS_PER_S, BURST_MS),
                new Allowance(BRIEFS_PER_S, BURST_MS),
                new Allowance(REPEATS_PER_S, REPEATS_BURST_MS));
    }
}
