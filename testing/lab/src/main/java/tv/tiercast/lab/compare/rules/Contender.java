package tv.tiercast.lab.compare.rules;

import java.util.Locale;
import java.util.Map;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.optimum.Demand;
import tv.tiercast.lab.population.Population;

/** The rules that a comparison plays. */
public enum Contender {
    TIERCAST("the agent's link filter and planner"),
    TIERCAST_RECEIVER("tiercast, where viewers know only what our own receiver can measure"),
    NAIVE("the highest tier under the last sample; one cap for the site under shortage"),
    PLAYER("a player's averages, with phones capped at 2,500 and tablets at 4,500 kbit/s; the same site cap"),
    PLAYER_TV_CAPPED("player, with TVs capped at 9,000 kbit/s too"),
    PLAYER_AT_GOAL("player, with each viewer capped at its own cheapest tier at goal"),
    ROUTER("tiers as in player; groups admitted in priority order, and the rest dark");

    private static final Map<String, Integer> HANDHELD_CAPS = Map.of("phone", 2_500, "tablet", 4_500);
    private static final int TV_CAP_KBPS = 9_000;

    private final String description;

    Contender(String description) {
        this.description = description;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String description() {
        return description;
    }

    public GroupingRule start(Population population, int site) {
        return switch (this) {
            case TIERCAST -> new TiercastRule(population, site, false);
            case TIERCAST_RECEIVER -> new TiercastRule(population, site, true);
            case NAIVE -> new Baseline(LastSample::new, viewer -> Integer.MAX_VALUE, new SiteCap(0));
            case PLAYER -> player(viewer -> deviceCapKbps(viewer, Integer.MAX_VALUE));
            case PLAYER_TV_CAPPED -> player(viewer -> deviceCapKbps(viewer, TV_CAP_KBPS));
            case PLAYER_AT_GOAL -> player(viewer -> cheapestAtGoalKbps(viewer, population.lineup()));
            case ROUTER ->
                new Baseline(
                        PlayerAverages::new,
                        viewer -> deviceCapKbps(viewer, Integer.MAX_VALUE),
                        new AdmissionControl());
        };
    }

    private static GroupingRule player(Baseline.Cap cap) {
        return new Baseline(PlayerAverages::new, cap, new SiteCap(PlayerAverages.SWITCH_INTERVAL_MS));
    }

    private static int deviceCapKbps(ComparedViewer viewer, int otherwise) {
        return HANDHELD_CAPS.getOrDefault(viewer.profile().device(), otherwise);
    }

    private static int cheapestAtGoalKbps(ComparedViewer viewer, Lineup lineup) {
        Ladder ladder = viewer.wanted();
        Demand ideal = Demand.of(lineup, ladder, viewer.rank(), viewer.device(), Integer.MAX_VALUE, 0);
        int tier = 0;
        while (tier < ladder.size() - 1 && ideal.score(tier) < ideal.goal()) {
            tier++;
        }
        return ladder.kbps(tier);
    }
}
