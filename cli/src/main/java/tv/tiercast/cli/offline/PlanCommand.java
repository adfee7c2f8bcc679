package tv.tiercast.cli.offline;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.cli.Warnings;
import tv.tiercast.config.table.CatalogTable;
import tv.tiercast.config.table.ViewerTable;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.CodecRule;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "plan",
        description = "Plans one site offline with the agents' planner.",
        footer = "%nExample: tiercast plan examples/viewers.csv --budget-mbps 20")
public final class PlanCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "VIEWERS.csv",
            description = "Columns: viewer, channel, device, priority, bandwidth_kbps, loss_percent.")
    private Path viewers;

    @Option(
            names = "--budget-mbps",
            required = true,
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "The site's uplink budget.")
    private double budgetMbps;

    @Option(
            names = "--catalog",
            paramLabel = "CHANNELS.csv",
            description =
                    "One row per tier: channel, kbps, height, fps, codec, complexity. Without it, the built-in ch001 to ch400.")
    private @Nullable Path catalog;

    @Option(names = "--max-groups", paramLabel = "N", description = "The most tiers carried of one channel.")
    private int maxGroups = BuiltIn.policy().getMaxGroups();

    @Option(
            names = "--headroom",
            paramLabel = "X",
            description = "A tier needs this many times its rate of a viewer's bandwidth.")
    private double headroom = LinkFilter.HEADROOM;

    @Option(names = "--json", description = "Prints one JSON value, with every viewer's options.")
    private boolean json;

    @Override
    public void run() {
        long budgetKbps = (long) (Ranges.check("--budget-mbps", budgetMbps, 0, 1e7) * 1000 + 1e-6);
        Lineup lineup = lineup();
        PlanReport report = new PlanReport(
                lineup,
                ViewerTable.read(viewers, lineup, Ranges.check("--headroom", headroom, 1, 10), new Warnings(spec)),
                budgetKbps);
        spec.commandLine().getOut().println(json ? report.toJson() : report.toText());
    }

    private Lineup lineup() {
        NetworkConfig.Builder network = BuiltIn.network(catalog == null ? BuiltIn.CHANNELS : 0).toBuilder();
        network.getPolicyBuilder().setMaxGroups((int) Ranges.check("--max-groups", maxGroups, 1, Ladder.MAX_TIERS));
        if (catalog != null) {
            List<String> devices =
                    network.getDevicesList().stream().map(DeviceConfig::getName).toList();
            NetworkConfig empty = network.build();
            for (CatalogTable.Channel channel : CatalogTable.read(catalog, devices, new Warnings(spec))) {
                try {
                    Ladder.check(channel.config(), empty);
                } catch (BadInputException e) {
                    throw channel.row().error(String.valueOf(e.getMessage()));
                }
                network.addChannels(channel.config());
            }
        }
        return Lineup.of(CodecRule.settle(network.build()));
    }
}
