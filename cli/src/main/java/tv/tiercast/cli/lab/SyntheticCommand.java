package tv.tiercast.cli.lab;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.synthetic.SyntheticRun;
import tv.tiercast.replication.Cluster;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "synthetic",
        description = "Loads controllers with the records and summaries of a scenario's sites, with no viewers, agents"
                + " or forwarders. For sizing and profiling: it checks no promise.",
        subcommands = {SyntheticCommand.Init.class, SyntheticCommand.Play.class})
public final class SyntheticCommand {
    static final class Fleet {
        @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
        private Path file;

        @Mixin
        private FleetSizeOption sites;

        @Option(
                names = "--seed",
                paramLabel = "N",
                description = "In place of the scenario's. Give init and play the same.")
        private @Nullable Long seed;

        Scenario scenario() {
            Scenario scenario = sites.applyTo(Scenario.load(file));
            return seed == null ? scenario : scenario.withSeed(seed);
        }
    }

    @Command(name = "init", description = "Does what 'tiercast init' does, with the scenario's sites and channels.")
    static final class Init implements Runnable {
        @Mixin
        private Fleet fleet;

        @Option(names = "--keys", required = true, paramLabel = "DIR", description = "A founding controller's keys.")
        private Path keys;

        @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its empty data folder.")
        private Path data;

        @Option(names = "--shards", paramLabel = "N", description = "The same for every founder.")
        private int shards = Cluster.DEFAULT_SHARDS;

        @Override
        public void run() {
            ClusterInit.init(keys, data, shards, new Population(fleet.scenario()).network());
        }
    }

    @Command(
            name = "play",
            description = "Joins the audience, plays its channel changes and the budget and tune events, and prints"
                    + " the figures as JSON. Times end when a site could deliver its record.")
    static final class Play implements Runnable {
        @Spec
        private CommandSpec spec;

        @Mixin
        private Fleet fleet;

        @Option(names = "--keys", required = true, paramLabel = "DIR", description = "An agent's keys.")
        private Path keys;

        @Option(
                names = "--controller",
                required = true,
                split = ",",
                paramLabel = "HOST:PORT",
                description = "The site port of every controller.")
        private List<Address> controllers;

        @Option(names = "--share", paramLabel = "SITES", description = "The sites that this process plays.")
        private SiteSet share = SiteSet.ALL;

        @Option(
                names = "--lanes",
                paramLabel = "N",
                showDefaultValue = Visibility.NEVER,
                description = "Owners' links to each controller. By default each site has its own.")
        private int lanes = Integer.MAX_VALUE;

        @Option(
                names = "--standbys",
                paramLabel = "N",
                description = "Standbys' links beside each owner's. By default the scenario's agents_per_site says.")
        private @Nullable Integer standbys;

        @Option(
                names = "--cluster",
                paramLabel = "FILE",
                description = "An operator's profile. Without one, link monitors report every cut.")
        private @Nullable Path profile;

        @Option(names = "--settle-s", paramLabel = "S", description = "Unmeasured time once everyone has joined.")
        private double settleS = 5;

        @Option(
                names = "--start-at",
                paramLabel = "UNIX_S",
                description = "Measures from this time at the earliest, to line up several processes.")
        private long startAtS;

        @Override
        public void run() {
            PrintWriter progress = spec.commandLine().getErr();
            Scenario scenario = fleet.scenario();
            int standing = standbys != null ? standbys : scenario.agentsPerSite() - 1;
            try (RealPlatform platform = RealPlatform.start(Credentials.load(keys));
                    OperatorClient operator =
                            profile == null ? null : new OperatorClient(ClientProfile.load(profile))) {
                if (operator != null) {
                    operator.keepWarm();
                }
                CompletableFuture<Map<String, Object>> figures = new SyntheticRun(
                                platform, scenario, share, lanes, operator)
                        .play(controllers, standing, settleS, 1000 * startAtS, progress::println);
                CompletableFuture<?> failure = CompletableFuture.runAsync(platform::awaitFailure);
                OperatorClient.await(CompletableFuture.anyOf(figures, failure));
                spec.commandLine()
                        .getOut()
                        .println(new ObjectMapper().valueToTree(figures.join()).toPrettyString());
            }
        }
    }
}
