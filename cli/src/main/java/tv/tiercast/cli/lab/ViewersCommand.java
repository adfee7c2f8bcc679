package tv.tiercast.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.cli.WarmStart;
import tv.tiercast.client.Viewer;
import tv.tiercast.lab.audience.ShareNode;
import tv.tiercast.lab.audience.ShareSettings;
import tv.tiercast.lab.audience.SiteRoute;
import tv.tiercast.lab.audience.SocketDrops;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.video.VideoNetwork;
import tv.tiercast.lab.video.VideoShare;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "viewers",
        header = "Plays one share of a scenario's simulated viewers.",
        description = "'tiercast run' starts these for you. The share joins its first audience, takes the start time"
                + " from the runner, records what its viewers send and hear, and exits when the run is over.")
public final class ViewersCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO.yaml", description = "The same scenario as the runner's.")
    private Path scenarioFile;

    @Option(names = "--sites", paramLabel = "N", description = "The size of the whole fleet, if not the scenario's.")
    private @Nullable Integer sites;

    @Option(names = "--seed", paramLabel = "N", description = "The run's seed, if not the scenario's.")
    private @Nullable Long seed;

    @Option(names = "--name", paramLabel = "NAME", description = "This share's name, unique in the run.")
    private String name = "viewers";

    @Option(
            names = "--route",
            required = true,
            paramLabel = "SITES=AGENT,FORWARDER",
            description = "Sites to play, with their agent's UDP address and their forwarder's address. Repeatable.")
    private List<String> routes;

    @Option(names = "--keys", required = true, paramLabel = "DIR", description = "A monitor's key folder.")
    private Path keys;

    @Option(
            names = "--ticket-keys",
            required = true,
            paramLabel = "FILE",
            description = "The cluster's " + MasterKeys.FILE_NAME + ", from which viewers' tickets are made.")
    private Path ticketKeys;

    @Option(names = "--runner", required = true, paramLabel = "HOST:PORT", description = "Where the runner listens.")
    private Address runner;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "The run's folder, if this machine has it. Without it the history goes to the runner.")
    private @Nullable Path out;

    @Option(names = "--threads", paramLabel = "N", description = "Threads that play viewers.")
    private int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

    @Override
    public Integer call() throws IOException {
        Scenario scenario = Scenario.load(scenarioFile);
        scenario = sites == null ? scenario : scenario.withSites(sites);
        scenario = seed == null ? scenario : scenario.withSeed(seed);
        ShareSettings settings = new ShareSettings(
                name,
                scenario,
                routes.stream().map(SiteRoute::parse).toList(),
                MasterKeys.newest(MasterKeys.read(ticketKeys)),
                runner,
                threads);
        Credentials credentials = Credentials.load(keys);
        checkCertificate(credentials.identity(), settings);
        WarmStart.begin(Scenario.class, Checker.class, Viewer.class);
        try (RealPlatform platform = RealPlatform.start(credentials)) {
            HistoryStore store = out == null ? null : HistoryStore.inRunFolder(out);
            VideoShare video =
                    scenario.video() == null || out == null ? null : new VideoShare(new VideoNetwork(scenario, out));
            ShareNode share = new ShareNode(
                    platform, settings, store, SocketDrops.ofThisMachine(), video == null ? event -> {} : video);
            CompletableFuture<?> videoFailure = video == null ? new CompletableFuture<>() : video.failure();
            if (CompletableFuture.anyOf(share.finished(), platform.failure(), videoFailure)
                            .join()
                    instanceof OperationFailedException failure) {
                throw failure;
            }
            return 0;
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void checkCertificate(Identity identity, ShareSettings settings) {
        settings.routes().stream()
                .flatMapToInt(
                        route -> route.sites().clip(settings.scenario().sites().count()).stream())
                .filter(site -> !identity.is(Identity.Role.MONITOR, site))
                .findFirst()
                .ifPresent(site -> {
                    throw new BadInputException(
                            "the certificate in " + keys + " is not that of a monitor of site " + site);
                });
    }
}
