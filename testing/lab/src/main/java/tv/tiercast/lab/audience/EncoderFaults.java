package tv.tiercast.lab.audience;

import java.util.List;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.ledger.SiteTiers;

/** What a scenario's events do to the tiers that reach one site. */
final class EncoderFaults {
    private EncoderFaults() {}

    static SiteTiers at(List<Event> events, Lineup lineup, int site, double nowS) {
        SiteTiers.Builder tiers = SiteTiers.newBuilder();
        for (Event event : events) {
            if (event.action() instanceof Action.StopTier stop
                    && event.isActive(nowS)
                    && stop.sites().contains(site)) {
                channels(lineup, stop.channel(), stop.kbps())
                        .forEach(channel -> tiers.addDead(TierFacts.dead(channel, stop.kbps())));
            }
        }
        return TierFacts.tidied(tiers.build());
    }

    private static List<Integer> channels(Lineup lineup, int named, int kbps) {
        return lineup.ladders().stream()
                .filter(ladder -> (named == Action.ANY_CHANNEL || named == ladder.number()) && ladder.tierOf(kbps) >= 0)
                .map(Ladder::number)
                .toList();
    }
}
