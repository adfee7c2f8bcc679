package tv.tiercast.lab.audience;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        Map<List<Integer>, Integer> charges = new HashMap<>();
        for (Event event : events) {
            if (event.action() instanceof Action.StopTier stop
                    && event.isActive(nowS)
                    && stop.sites().contains(site)) {
                channels(lineup, stop.channel(), stop.kbps())
                        .forEach(channel -> tiers.addDead(TierFacts.dead(channel, stop.kbps())));
            } else if (event.action() instanceof Action.OverrunTier overrun
                    && event.isActive(nowS)
                    && overrun.sites().contains(site)) {
                channels(lineup, overrun.channel(), overrun.kbps())
                        .forEach(channel ->
                                charges.merge(List.of(channel, overrun.kbps()), overrun.toKbps(), Math::max));
            }
        }
        charges.forEach((tier, kbps) -> tiers.addCharges(TierFacts.charge(tier.get(0), tier.get(1), kbps)));
        return TierFacts.tidied(tiers.build());
    }

    private static List<Integer> channels(Lineup lineup, int named, int kbps) {
        return lineup.ladders().stream()
                .filter(ladder -> (named == Action.ANY_CHANNEL || named == ladder.number()) && ladder.tierOf(kbps) >= 0)
                .map(Ladder::number)
                .toList();
    }
}
