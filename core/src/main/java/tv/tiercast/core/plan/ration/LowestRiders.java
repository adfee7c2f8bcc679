package tv.tiercast.core.plan.ration;

import java.util.List;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;

/**
 * A fit leaves viewers on their lowest tier, which takes one of max_groups. Where a link has fallen and that would cost another
 * viewer its group, they first ride up.
 */
final class LowestRiders {
    private LowestRiders() {}

    static void freeGroups(SurveyedDraft site) {
        for (ChannelSurvey channel :
                site.survey.isServed() ? List.<ChannelSurvey>of() : List.copyOf(site.survey.channels)) {
            int tiers = channel.menu.tiers(channel.menu.last());
            if (!channel.served && Integer.bitCount(tiers) == site.draft.lineup.maxGroups()) {
                rideIfBetterThan(tiers, site, channel);
            }
        }
    }

    private static void rideIfBetterThan(int tiers, SurveyedDraft site, ChannelSurvey channel) {
        ChannelAudience audience = site.audience(channel.ladder);
        Census census = new Census(audience.size());
        for (int i = 0; i < audience.size(); i++) {
            census.add(audience.seat(i).ridingPreference(), audience.seat(i).viewers());
        }
        Menu menu = site.offer(channel, census);
        if (MenuPosition.of(menu, census, tiers).isBeatenBy(menu.last(), Levels.LAST)) {
            for (int i = 0; i < audience.size(); i++) {
                Seat seat = audience.seat(i);
                if (UplinkOffer.rides(seat, menu.tiers(menu.last()))) {
                    audience.ride(seat, menu.tiers(menu.last()));
                }
            }
            site.refresh(audience);
        }
    }
}
