package tv.tiercast.core.plan.ration;

import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;

/**
 * A fit may move a viewer up into another's group, to close its own. If that other is then raised in the same record, the rider
 * is left with a group that nobody was granted. Its channel is then regrouped, which leaves no priority worse off.
 */
final class LoneRiders {
    private LoneRiders() {}

    static void regroup(SurveyedDraft site) {
        for (int number : site.draft.editedChannels().toIntArray()) {
            ChannelSurvey channel = site.survey.get(number);
            if (channel != null && tiersOf(site.audience(channel.ladder)) != 0) {
                site.carry(channel, channel.cheapestTiers());
            }
        }
    }

    /**
     * Where devices play different tiers, such a group can be the cheapest that serves all. Returns whether it has kept a rank's
     * riders out of one. A draft that saves uplink, or gives a picture, takes no claim's room by that.
     */
    static boolean bar(SurveyedDraft site, int rank) {
        if (site.draft.loadKbps() <= site.draft.ledger.loadKbps() || site.draft.changesPictures()) {
            return false;
        }
        boolean any = false;
        for (int number : site.draft.editedChannels().toIntArray()) {
            ChannelSurvey channel = site.survey.get(number);
            any |= channel != null && site.draft.barred.bar(number, rank, tiersOf(site.audience(channel.ladder)));
        }
        return any;
    }

    /** The tiers that hold nothing but riders, and cost uplink. */
    private static int tiersOf(ChannelAudience audience) {
        int ridden = 0;
        int needed = 0;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            if (seat.ridesUp()) {
                ridden |= 1 << audience.tierOf(seat);
            } else if (seat.kbps() > 0) {
                needed |= 1 << audience.tierOf(seat);
            }
        }
        return ridden & ~needed & ~audience.ladder.reserved();
    }
}
