package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;

/**
 * The site's {@link ChannelClaims}, sorted by the room that they need. A request asks several times which channels have a claim
 * that fits. Few do, and the others are then not looked at.
 */
final class ClaimIndex {

    private final BitSet changed = new BitSet();
    private final Int2ObjectOpenHashMap<ChannelClaims> byChannel = new Int2ObjectOpenHashMap<>();
    private final ChannelsByRate[] raisable = new ChannelsByRate[Priorities.COUNT];
    private final ChannelsByRate[] resumable = new ChannelsByRate[Priorities.COUNT];
    private final long[] stayKbps = new long[Priorities.COUNT];

    ClaimIndex(long reservedKbps) {
        Arrays.fill(stayKbps, reservedKbps);
        Arrays.setAll(raisable, rank -> new ChannelsByRate());
        Arrays.setAll(resumable, rank -> new ChannelsByRate());
    }

    void noteChange(int channel) {
        changed.set(channel);
    }

    /** Looks again at the channels that have changed. */
    void update(SiteSurvey survey, Function<ChannelSurvey, ChannelClaims> claimsOf) {
        for (int number = changed.nextSetBit(0); number >= 0; number = changed.nextSetBit(number + 1)) {
            ChannelSurvey channel = survey.get(number);
            replace(number, channel == null ? null : claimsOf.apply(channel));
        }
        changed.clear();
    }

    ChannelClaims of(int channel) {
        return byChannel.get(channel);
    }

    /** The site's load if a rank and those above it stay where they are, and all others fall. */
    long stayKbps(int rank) {
        return stayKbps[rank];
    }

    /** The channels in which a viewer of a rank could be raised, by {@link ChannelClaims#leastStepKbps}. */
    ChannelsByRate raisable(int rank) {
        return raisable[rank];
    }

    /** The channels in which one is parked, by {@link ChannelClaims#leastResumingKbps}. */
    ChannelsByRate resumable(int rank) {
        return resumable[rank];
    }

    private void replace(int number, @Nullable ChannelClaims claims) {
        ChannelClaims replaced = claims == null ? byChannel.remove(number) : byChannel.put(number, claims);
        ChannelClaims before = replaced == null ? ChannelClaims.NONE : replaced;
        ChannelClaims after = claims == null ? ChannelClaims.NONE : claims;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            stayKbps[rank] += after.stayKbps(rank) - before.stayKbps(rank);
            raisable[rank].move(number, before.leastStepKbps(rank), after.leastStepKbps(rank));
            resumable[rank].move(number, before.leastResumingKbps(rank), after.leastResumingKbps(rank));
        }
    }
}
