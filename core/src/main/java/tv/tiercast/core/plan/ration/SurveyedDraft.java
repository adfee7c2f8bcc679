package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Menu;

/** A draft and its survey, kept in step while one record is planned. */
final class SurveyedDraft {
    final Draft draft;
    final SiteSurvey survey;
    private final Int2ObjectOpenHashMap<ChannelAudience> audiences;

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

    /** The menu of a channel with some of its viewers' wishes granted. */
    Menu offer(ChannelSurvey channel, Census census) {
        if (channel.offered == null || !channel.offered.isOf(census)) {
            channel.offered = menu(channel.ladder, census);
        }
        return channel.offered;
    }

    private Menu menu(Ladder ladder, Census census) {
        return draft.cache.menu(ladder, census, survey.search);
    }

    /** Surveys a channel as it is, without moving anyone. */
    void survey(ChannelAudience audience) {
        if (audience.size() == 0) {
            survey.put(audience.ladder.number(), null);
        } else {
            ChannelSurvey last = survey.get(audience.ladder.number());
            Census census = audience.census;
            put(audience, last != null && last.menu.isOf(census) ? last.menu : menu(audience.ladder, census));
        }
    }

    /** The same for one whose seats the draft has replaced behind its audience's back. */
    void surveyAnew(int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder != null) {
            audiences.remove(channel);
            survey(audience(ladder));
        }
    }

    /** Surveys a channel whose viewers have changed, with each in the best of its open groups. */
    void refresh(ChannelAudience audience) {
        survey(audience);
        useOpenGroups(audience);
    }

    /** The same for a channel that has just been surveyed. */
    void useOpenGroups(ChannelAudience audience) {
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
            survey(audience);
        } else if (audience.moves() != movesBefore) {
            put(audience, channel.menu);
        }
    }

    /** See {@link ChannelAudience#endRides}. */
    void endRides(ChannelSurvey channel, int tier) {
        ChannelAudience audience = audience(channel.ladder);
        audience.endRides(tier);
        put(audience, channel.menu);
    }

    /** Carries out {@link SiteSurvey#fit}, if there is need. */
    boolean fit(long budgetKbps, SiteSurvey.Fit fit) {
        return (draft.loadKbps() <= budgetKbps && survey.isServed()) || survey.fit(budgetKbps, fit, this::carry);
    }

    ChannelSurvey surveyOf(int channel) {
        return Objects.requireNonNull(survey.get(channel));
    }

    private void put(ChannelAudience audience, Menu menu) {
        Ladder ladder = audience.ladder;
        ChannelSurvey channel =
                new ChannelSurvey(ladder, menu, audience.census, draft.openTiers(ladder), draft.lineup.maxGroups());
        channel.content = audience.isContent();
        survey.put(ladder.number(), channel);
    }
}
