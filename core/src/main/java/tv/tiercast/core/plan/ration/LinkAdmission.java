package tv.tiercast.core.plan.ration;

import static java.util.Objects.requireNonNull;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.GrantedTiers;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.site.SiteRequest;

/** A channel that a shared link does not carry needs the site's own room on it. */
public final class LinkAdmission {
    private LinkAdmission() {}

    /**
     * Null if the request fits. Its device must have a tier of its channel.
     *
     * @param isWatched whether the site has admitted a viewer to a channel
     */
    public static @Nullable Refusal refusalOf(Lineup lineup, SiteRequest request, IntPredicate isWatched) {
        int channel = request.getChannel();
        GrantedTiers granted = lineup.granted();
        boolean open = lineup.hasTierFor(channel, request.getDevice());
        if (open && granted.hasRoomFor(channel, isWatched)) {
            return null;
        }
        Lineup whole = lineup.unshared();
        int lowestKbps = requireNonNull(whole.ladder(channel)).playableKbps(whole.device(request.getDevice()))[0];
        return RequestScreening.refusal(request, Reason.BUDGET)
                .setNeededKbps(Math.max(granted.roomKbpsFor(channel), lowestKbps))
                .setFreeKbps(open ? (int) granted.freeKbps(isWatched) : 0)
                .setPriority(request.getPriority())
                .setDevice(request.getDevice())
                .setOnSharedLink(true)
                .build();
    }
}
