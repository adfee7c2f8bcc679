package tv.tiercast.lab.compare.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.compare.Comparison;
import tv.tiercast.lab.compare.ComparisonTimeline;
import tv.tiercast.lab.compare.Moves;
import tv.tiercast.lab.compare.Picture;
import tv.tiercast.lab.compare.RuleOutcome;
import tv.tiercast.lab.compare.Viewing;
import tv.tiercast.lab.scenario.Scenario;

/** A comparison's figures, under the names of a run's summary where it has them. The table and the page read this. */
public final class ComparisonJson {
    private ComparisonJson() {}

    public static ObjectNode of(Comparison comparison) {
        Scenario scenario = comparison.population().scenario();
        Lineup lineup = comparison.population().lineup();
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("scenario", scenario.name());
        json.put("seed", scenario.seed());
        json.put("sites", scenario.sites().count());
        json.put(
                "viewers",
                scenario.allSites().stream()
                        .mapToLong(comparison.population()::viewerCount)
                        .sum());
        json.put("duration_s", scenario.durationS());
        json.put("sampled_moments", comparison.timeline().sampledS().length);
        json.put("ignored_events", comparison.timeline().ignoredEvents());
        ObjectNode rules = json.putObject("rules");
        comparison
                .outcomes()
                .forEach((contender, outcome) -> outcome(rules.putObject(contender.label()), outcome, lineup));
        picture(rules.putObject("optimum"), comparison.optimum(), lineup);
        return json;
    }

    private static void outcome(ObjectNode json, RuleOutcome outcome, Lineup lineup) {
        Viewing all = outcome.always().all();
        Moves moves = outcome.moves();
        picture(json, outcome.always(), lineup);
        json.put("below_goal_viewer_seconds", Math.round(seconds(all) * (1 - all.atGoalShare())));
        json.put("lost_viewer_seconds", Math.round(seconds(all) * (all.starvedShare() + all.darkShare())));
        double switching = all.looks() == 0 ? 0 : outcome.switchingSeconds() / seconds(all);
        json.put("switching_share", round(switching));
        json.put("lost_picture_share", round(all.starvedShare() + all.darkShare() + switching));
        json.put("moves_per_viewer_hour", perHour(moves.total(), all));
        json.put("reversals_per_viewer_hour", perHour(moves.reversals(), all));
        ObjectNode movesByDevice = json.putObject("moves_by_device");
        for (int device = 0; device < lineup.deviceCount(); device++) {
            Viewing viewing = outcome.always().ofDevice(device);
            if (viewing.looks() > 0) {
                movesByDevice
                        .putObject(lineup.deviceName(device))
                        .put("moves_per_viewer_hour", perHour(moves.ofDevice(device), viewing))
                        .put("reversals_per_viewer_hour", perHour(moves.reversalsOfDevice(device), viewing));
            }
        }
        ObjectNode byReason = json.putObject("moves_by_reason");
        moves.byReason().forEach((reason, count) -> byReason.put(reason.name().toLowerCase(Locale.ROOT), count));
        json.putObject("most_moves_of_a_viewer")
                .put("all", moves.most())
                .put("down", moves.mostDown())
                .put("up", moves.mostUp());
        json.put("link_changes_per_viewer_hour", perHour(outcome.linkChanges(), all));
        json.put("train_datagrams_per_viewer_hour", perHour(outcome.trainDatagrams(), all));
        json.put("refusals", outcome.refusals());
        json.put("recovery_s", outcome.recoveryS());
        json.put("over_budget_site_seconds", outcome.overBudgetSiteSeconds());
        picture(json.putObject("sampled"), outcome.sampled(), lineup);
    }

    private static void picture(ObjectNode json, Picture picture, Lineup lineup) {
        json.put("uplink_mbps_mean", round(picture.meanUplinkMbps()));
        json.put("starved_share", round(picture.all().starvedShare()));
        json.put("dark_share", round(picture.all().darkShare()));
        json.put(
                "lost_picture_share",
                round(picture.all().starvedShare() + picture.all().darkShare()));
        json.putObject("at_goal_share");
        json.putObject("mean_score");
        viewing(json, "all", picture.all());
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            viewing(json, Priorities.label(Priorities.ofRank(rank)), picture.ofRank(rank));
        }
        ObjectNode byDevice = json.putObject("by_device");
        for (int device = 0; device < lineup.deviceCount(); device++) {
            viewing(byDevice, lineup.deviceName(device), picture.ofDevice(device));
        }
    }

    private static void viewing(ObjectNode json, String name, Viewing viewing) {
        if (viewing.looks() > 0) {
            json.withObjectProperty("at_goal_share").put(name, round(viewing.atGoalShare()));
            json.withObjectProperty("mean_score").put(name, round(viewing.meanScore()));
        }
    }

    private static double seconds(Viewing viewing) {
        return viewing.looks() / (double) ComparisonTimeline.TICKS_PER_S;
    }

    private static double perHour(long count, Viewing viewing) {
        return viewing.looks() == 0 ? 0 : round(3600.0 * count / seconds(viewing));
    }

    private static double round(double value) {
        return Math.round(value * 1e5) / 1e5;
    }
}
