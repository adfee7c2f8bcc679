package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Planning while nobody waits for uplink: each viewer concerned is granted its goal, in an open group if there is one.
 * Everyone then has all that it is entitled to, so a full solve would change nothing, and nobody else is looked at unless a
 * channel has too many groups.
 */
public final class AmplePlan {
    /** It does not do, and the draft must be thrown away. */
    public static final int NO_ROOM = -1;

    private AmplePlan() {}

    /**
     * Returns how many requests it has settled, or {@link #NO_ROOM}. It stops before a viewer's second request. It must
     * leave room under {@code capKbps} for any one tier, so that it cannot have taken the room of someone who waits for
     * the next review.
     *
     * @param changedViewers null for all
     */
    public static int plan(Draft draft, @Nullable LongList changedViewers, List<SiteRequest> requests, long capKbps) {
        long maxLoadKbps = maxLoadKbps(draft, capKbps);
        if (draft.loadKbps() > maxLoadKbps) {
            return NO_ROOM;
        }
        if (changedViewers == null) {
            draft.prefetch();
            for (int slot = 0; slot < draft.ledger.size(); slot++) {
                if (ladderIfWanting(draft, draft.standInAt(slot)) != null) {
                    serve(draft, draft.seatOf(draft.ledger.viewer(slot)));
                }
            }
        } else {
            for (int i = 0; i < changedViewers.size(); i++) {
                serve(draft, draft.seatOf(changedViewers.getLong(i)));
            }
        }
        LongSet askers = new LongOpenHashSet(0);
        for (SiteRequest request : requests) {
            boolean mayNotFit = !askers.isEmpty() && draft.loadKbps() + draft.cache.topKbps > maxLoadKbps;
            if (mayNotFit || !askers.add(request.getViewer())) {
                break;
            }
            Seat present = draft.seatOf(request.getViewer());
            if (RequestScreening.passes(draft, request, present)) {
                Seat seat = draft.seatFor(request);
                if (!RequestScreening.findsGroup(draft, request, seat)) {
                    break; // or a later request could free a group in the record that refuses one
                }
                draft.replace(present, seat);
                serve(draft, seat);
            }
        }
        for (int channel : draft.editedChannels().toIntArray()) {
            if (!regroup(draft, channel)) {
                return NO_ROOM;
            }
        }
        return draft.loadKbps() <= maxLoadKbps ? askers.size() : NO_ROOM;
    }

    /** The most that a site can carry while any one tier would still fit. */
    public static long maxLoadKbps(Draft draft, long capKbps) {
        return capKbps - capKbps / 100 - draft.cache.topKbps;
    }

    private static void serve(Draft draft, Seat seat) {
        Ladder ladder = ladderIfWanting(draft, seat);
        if (ladder != null) {
            draft.grant(seat, ladder, seat.hope().bestOf(seat.hope().options(), Preference.PARKED));
        }
    }

    /** A seat's channel, if that has a better tier for it. */
    private static @Nullable Ladder ladderIfWanting(Draft draft, Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder == null) {
            return null;
        }
        draft.classify(seat, ladder);
        return seat.wish().options() == 0 || seat.isAtGoal(ladder) ? null : ladder;
    }

    /** Keeps a channel within max_groups. False if that would park someone, or leave it above its link. */
    private static boolean regroup(Draft draft, int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder == null || Integer.bitCount(draft.openTiers(ladder)) <= draft.lineup.maxGroups()) {
            return true;
        }
        ChannelAudience audience = new ChannelAudience(draft, ladder);
        Menu menu = draft.cache.menu(ladder, audience.census, new MenuSearch());
        int tiers = menu.tiers(menu.last());
        return menu.givesAllAnOption(menu.last()) && !audience.arrange(tiers, tiers);
    }
}
