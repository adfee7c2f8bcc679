package tv.tiercast.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.HelpCommand;
import tv.tiercast.cli.lab.CheckCommand;
import tv.tiercast.cli.lab.CompareCommand;
import tv.tiercast.cli.lab.DemoCommand;
import tv.tiercast.cli.lab.RunCommand;
import tv.tiercast.cli.lab.SimulateCommand;
import tv.tiercast.cli.lab.StagesCommand;
import tv.tiercast.cli.lab.SyntheticCommand;
import tv.tiercast.cli.lab.ViewersCommand;
import tv.tiercast.cli.monitor.MonitorCommand;
import tv.tiercast.cli.node.AgentCommand;
import tv.tiercast.cli.node.ControllerCommand;
import tv.tiercast.cli.node.ForwarderCommand;
import tv.tiercast.cli.node.RelayCommand;
import tv.tiercast.cli.node.UnbridgeCommand;
import tv.tiercast.cli.offline.PlanCommand;
import tv.tiercast.cli.offline.ScoreCommand;
import tv.tiercast.cli.operate.AccessCommand;
import tv.tiercast.cli.operate.AuditCommand;
import tv.tiercast.cli.operate.BackupCommand;
import tv.tiercast.cli.operate.BudgetCommand;
import tv.tiercast.cli.operate.BudgetsCommand;
import tv.tiercast.cli.operate.ChannelCommand;
import tv.tiercast.cli.operate.ChannelsCommand;
import tv.tiercast.cli.operate.ClusterCommand;
import tv.tiercast.cli.operate.ConfigCommand;
import tv.tiercast.cli.operate.ConsoleCommand;
import tv.tiercast.cli.operate.EnrolmentCommand;
import tv.tiercast.cli.operate.EventsCommand;
import tv.tiercast.cli.operate.InitCommand;
import tv.tiercast.cli.operate.KeysCommand;
import tv.tiercast.cli.operate.PortsCommand;
import tv.tiercast.cli.operate.PriorityCommand;
import tv.tiercast.cli.operate.ReportCommand;
import tv.tiercast.cli.operate.RestoreCommand;
import tv.tiercast.cli.operate.SiteCommand;
import tv.tiercast.cli.operate.SitesCommand;
import tv.tiercast.cli.operate.StatusCommand;
import tv.tiercast.cli.operate.TicketCommand;
import tv.tiercast.cli.operate.TimelineCommand;
import tv.tiercast.cli.operate.WhatIfCommand;
import tv.tiercast.cli.operate.WhyCommand;
import tv.tiercast.cli.up.DownCommand;
import tv.tiercast.cli.up.UpCommand;
import tv.tiercast.cli.viewer.WatchCommand;

/** Every command, grouped by the reader of the manual who needs it. */
final class CommandGroups {
    private record Group(String heading, List<Class<?>> commands) {}

    private static final List<Group> GROUPS = List.of(
            new Group(
                    "Trying it",
                    List.of(
                            DemoCommand.class,
                            PlanCommand.class,
                            ScoreCommand.class,
                            CompareCommand.class,
                            HelpCommand.class)),
            new Group(
                    "Running it: setting up",
                    List.of(
                            KeysCommand.class,
                            EnrolmentCommand.class,
                            InitCommand.class,
                            ControllerCommand.class,
                            UpCommand.class,
                            DownCommand.class,
                            AgentCommand.class,
                            ForwarderCommand.class,
                            RelayCommand.class,
                            UnbridgeCommand.class,
                            MonitorCommand.class,
                            ConfigCommand.class,
                            PortsCommand.class,
                            ClusterCommand.class,
                            AccessCommand.class,
                            BackupCommand.class,
                            RestoreCommand.class)),
            new Group(
                    "Running it: on call",
                    List.of(
                            StatusCommand.class,
                            SitesCommand.class,
                            SiteCommand.class,
                            WhyCommand.class,
                            WhatIfCommand.class,
                            BudgetCommand.class,
                            BudgetsCommand.class,
                            AuditCommand.class,
                            ConsoleCommand.class)),
            new Group(
                    "Running it: looking back",
                    List.of(
                            ReportCommand.class,
                            TimelineCommand.class,
                            ChannelsCommand.class,
                            ChannelCommand.class,
                            EventsCommand.class)),
            new Group("Connecting players", List.of(TicketCommand.class, WatchCommand.class, PriorityCommand.class)),
            new Group(
                    "Changing it: the lab",
                    List.of(
                            RunCommand.class,
                            CheckCommand.class,
                            StagesCommand.class,
                            SimulateCommand.class,
                            SyntheticCommand.class,
                            ViewersCommand.class)));

    static final List<Class<?>> ALL =
            GROUPS.stream().flatMap(group -> group.commands().stream()).toList();

    private CommandGroups() {}

    static String nameOf(Class<?> command) {
        return command.getAnnotation(Command.class).name();
    }

    /** The list of commands in {@code --help}. A command line may have been given only some of them. */
    static String describe(Help help) {
        StringBuilder text = new StringBuilder();
        for (Group group : GROUPS) {
            Map<String, Help> listed = new LinkedHashMap<>(help.subcommands());
            listed.keySet()
                    .retainAll(
                            group.commands().stream().map(CommandGroups::nameOf).toList());
            if (!listed.isEmpty()) {
                text.append(help.createHeading("%n%s:%n", group.heading())).append(help.commandList(listed));
            }
        }
        return text.toString();
    }
}
