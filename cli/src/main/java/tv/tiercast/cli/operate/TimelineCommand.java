package tv.tiercast.cli.operate;

import java.util.List;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.SiteTimeline;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.history.row.TimelineStep;

@Command(
        name = "timeline",
        description = "Plots sites' audience, budget and need over the last day, and lists their cuts and faults.")
public final class TimelineCommand extends HistoryCommand {
    @Mixin
    private SitesOptions sites;

    @Mixin
    private PeriodOptions period;

    @Option(
            names = "--steps",
            paramLabel = "N",
            description = "Divide the period into at most so many steps, of a minute or more.")
    private int steps = 100;

    @Override
    int run(OperatorClient client) {
        return showPast(
                client.call(
                        HistoryEndpoints.TIMELINE,
                        sites.during(period).setSteps(steps).build()),
                TimelineCommand::print);
    }

    private static void print(SiteTimeline timeline, Screen screen) {
        List<TimelineStep> steps = timeline.getStepsList();
        if (steps.isEmpty()) {
            screen.line("Nothing is recorded " + period(timeline.getFromMs(), timeline.getToMs()) + ".");
            return;
        }
        ToLongFunction<TimelineStep> when = TimelineStep::getFromMs;
        new Sparklines(steps.get(0).getFromMs(), timeline.getToMs(), timeline.getStepMs(), timeline.getGapsList())
                .add("Budget, Mbit/s", steps, when, step -> step.getLowestBudgetKbps() / 1000.0)
                .add("Need, Mbit/s", steps, when, step -> step.getNeedKbps() / 1000)
                .add("Load, Mbit/s", steps, when, step -> step.getLoadKbps() / 1000)
                .add("Viewers", steps, when, TimelineStep::getViewers)
                .add("Lowered", steps, when, TimelineStep::getLowered)
                .add("Parked", steps, when, TimelineStep::getParked)
                .add("Dark", steps, when, TimelineStep::getDark)
                .add("Refusals", steps, when, step -> (double) step.getRefused())
                .add("Sites cut off", steps, when, TimelineStep::getSitesCutOff)
                .print(screen);
        if (timeline.getEventsCount() > 0) {
            screen.gap()
                    .table(
                            "WHEN|>SITE|WHAT",
                            timeline.getEventsList(),
                            told -> List.of(
                                    Screen.time(told.getEvent().getAtMs()),
                                    told.getEvent().getSite(),
                                    told.getExplanation()));
        }
        if (timeline.getHasEarlierEvents()) {
            screen.line("These are the newest events; --until shows earlier ones.");
        }
    }
}
