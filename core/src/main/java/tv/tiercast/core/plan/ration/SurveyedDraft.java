package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;
import tv.tiercast.core.plan.solve.MenuSearch;

/** A draft and its survey, kept in step while one record is planned. */
final class SurveyedDraft {
    /** A live site does not search longer than this for better than the greedy plan: about 0.1 ms. */
    private static final long MAX_SEARCH_STEPS = 4000;

    final Draft draft;
    final SiteSurvey survey;
    private final Int2ObjectOpenHashMap<ChannelAudience> audiences;
    private final MenuSearch search = new MenuSearch();
    private boolean parkedAnyone;
    private boolean strandedAnyone;

    SurveyedDraft(Draft draft, SiteSurvey survey, int expectedChannels) {
        this.draft = draft;
        this.survey = survey;
        this.audiences = new Int2ObjectOpenHashMap<>(expectedChannels);
    }

    ChannelAudience audience(Ladder ladder) {
        ChannelAudience audience = audiences.get(ladder.number());
        if (audience == null) {
            audience = new ChannelAudience(draft, ladder);
            audiences.put(ladder.number(), audience);
        }
        return audience;
    }

    Menu menu(Ladder ladder, Census census) {
        return draft.cache.menu(ladder, census, search);
    }

    /** Surveys a channel as it is, without moving anyone. */
    void survey(ChannelAudience audience) {
        if (audience.seats.isEmpty()) {
            survey.put(audience.ladder.number(), null);
        } else {
            put(audience, menu(audience.ladder, audience.census));
        }
    }

    /** Surveys a channel whose viewers have changed, with each in the best of its open groups. */
    void refresh(ChannelAudience audience) {
        survey(audience);
        ChannelSurvey channel = survey.get(audience.ladder.number());
        if (channel != null && !audience.isAtRest()) {
            carry(channel, channel.openTiers);
        }
    }

    /** Has a channel carry these tiers. */
    void carry(ChannelSurvey channel, int tiers) {
        ChannelAudience audience = audience(channel.ladder);
        int movesBefore = audience.moves();
        if (audience.arrange(tiers, channel.menu.tiers(channel.menu.last()))) {
            parkedAnyone = true;
            strandedAnyone |= audience.strandedAny();
            survey(audience);
        } else if (audience.moves() != movesBefore) {
            put(audience, channel.menu);
        }
    }

    /** Whether anyone was put on the slate, if only for a while. */
    boolean parkedAnyone() {
        return parkedAnyone;
    }

    /**
     * Solves the knapsack on the seats' preferences, and carries the result out. The result is maximal, so nobody is
     * left below what it is entitled to who could have more at the cost of lower priorities alone.
     *
     * @param afresh whether to come within 1% of the budget of the optimum, whatever the channels carry now
     * @return whether everyone has all that it is entitled to
     */
    boolean fit(long budgetKbps, boolean afresh) {
        if (draft.loadKbps() <= budgetKbps && survey.isServed()) {
            return true;
        }
        ChannelSurvey[] channels = survey.channels.toArray(new ChannelSurvey[0]);
        Menu[] menus = new Menu[channels.length];
        MenuPosition[] positions = new MenuPosition[channels.length];
        for (int c = 0; c < channels.length; c++) {
            menus[c] = channels[c].menu;
            positions[c] = channels[c].position;
        }
        Knapsack knapsack = Knapsack.of(menus);
        int[] items = afresh
                ? knapsack.solve(budgetKbps, budgetKbps / 100, MAX_SEARCH_STEPS)
                : knapsack.refill(positions, budgetKbps);

        record Waste(ChannelSurvey channel, int tiers, int kbps) {}
        List<Waste> wastes = new ArrayList<>();
        long roomKbps = budgetKbps;
        boolean served = true;
        for (int c = 0; c < channels.length; c++) {
            roomKbps -= menus[c].kbps(items[c]);
            served &= items[c] == menus[c].last();
            if (!channels[c].isAsGoodAs(items[c])) {
                carry(channels[c], menus[c].tiers(items[c]));
            } else if (channels[c].openKbps > menus[c].kbps(items[c])) {
                int kbps = channels[c].openKbps - menus[c].kbps(items[c]);
                wastes.add(new Waste(channels[c], menus[c].tiers(items[c]), kbps));
            }
        }
        // These channels lose nothing by carrying less. As many as the room allows are spared the moves.
        wastes.sort(Comparator.comparingInt(Waste::kbps));
        for (Waste waste : wastes) {
            if (waste.kbps <= roomKbps) {
                roomKbps -= waste.kbps;
            } else {
                carry(waste.channel, waste.tiers);
            }
        }
        return served;
    }

    /** Whether anyone was parked who could have ridden up from its lowest tier instead. */
    boolean strandedAnyone() {
        return strandedAnyone;
    }

    ChannelSurvey surveyOf(int channel) {
        return Objects.requireNonNull(survey.get(channel));
    }

    private void put(ChannelAudience audience, Menu menu) {
        Ladder ladder = audience.ladder;
        int open = draft.openTiers(ladder);
        MenuPosition position = MenuPosition.of(menu, audience.census, open);
        survey.put(ladder.number(), new ChannelSurvey(ladder, position, open, draft.lineup.maxGroups()));
    }
}
