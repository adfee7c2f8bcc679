package tv.tiercast.cli.node;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;
import tv.tiercast.agent.AgentNode;
import tv.tiercast.agent.AgentSettings;
import tv.tiercast.agent.LaneSettings;
import tv.tiercast.agent.StartingRole;
import tv.tiercast.agent.web.WebGateway;
import tv.tiercast.api.enrol.HeardControllers;
import tv.tiercast.cli.HeapHeadroom;
import tv.tiercast.cli.Main;
import tv.tiercast.cli.ReadyFile;
import tv.tiercast.cli.rehearsal.Rehearsals;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.runtime.real.WebSettings;

@Command(
        name = "agent",
        description = {
            "Runs a site agent, which plans one or many sites and serves their viewers.",
            "The flags describe one thread; --config describes several. An agent needs no disk.",
            "Start two for the same sites: one stands by, and takes over if the other fails."
        })
public final class AgentCommand implements Runnable {
    private static final int LONGEST_STOP_S = 7;

    @ParentCommand
    private Main main;

    @Spec
    private CommandSpec spec;

    @Option(names = "--config", paramLabel = "FILE", description = "A YAML file, in place of all other flags.")
    private @Nullable Path config;

    @Option(names = "--keys", paramLabel = "DIR", description = "The agent's folder from 'tiercast keys enrol'.")
    private @Nullable Path keys;

    @Option(
            names = "--controller",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Site ports of the controllers. The agent learns of the others from any one.")
    private @Nullable List<Address> controllers;

    @Option(names = "--forwarder", paramLabel = "HOST:PORT", description = "The forwarder of these sites.")
    private @Nullable Address forwarder;

    @Option(names = "--sites", paramLabel = "SITES", description = "Such as 0-59. Default: those of its certificate.")
    private @Nullable SiteSet sites;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The UDP port for viewers.")
    private Address listen = Address.loopback(7500);

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Where viewers reach that port, if not at the --listen address.")
    private @Nullable Address advertise;

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            description = "any (the default) stands by for sites that have an agent; standby also gives another agent"
                    + " 15 s to take new sites; take_over takes the sites from a healthy agent.")
    private StartingRole role = StartingRole.ANY;

    // Lets browsers be viewers. It is off since it opens a port that a site with only UDP clients does not need. Turn
    // it
    // on for web players. See journal/web-players-and-their-proxy.md.
    @Option(names = "--http", description = "Also serve web players, on the TCP port of the same number.")
    private boolean http;

    @Mixin
    private PlayerTlsOptions tls;

    @Override
    public void run() {
        HeapHeadroom.keep();
        if (config != null
                && spec.commandLine().getParseResult().matchedOptionsSet().size() > 1) {
            throw new BadInputException("--config takes the place of all other flags");
        }
        AgentFile file = config != null ? AgentFile.read(config) : fromFlags();
        file.requireSafeWeb();
        LargeNodeOptions.takeIfNeeded(
                sitesOf(file).count(),
                spec.root().commandLine().getParseResult().originalArgs());
        Credentials credentials = Credentials.load(file.keys());
        checkCertificate(credentials.identity(), file);
        CompletableFuture<Object> failed = new CompletableFuture<>();
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            AgentNode agent = new AgentNode(main.adapt(platform), file.settings(), notingIn(file.keys()));
            WebSettings web = file.web();
            if (web != null) {
                WebGateway.start(platform, agent.entrances(), web);
            }
            Runtime.getRuntime().addShutdownHook(new Thread(() -> handOver(agent, failed)));
            ReadyFile.announce(spec, "viewers at " + agent.viewerAddresses());
            Rehearsals.begin(credentials);
            platform.awaitFailure();
        } finally {
            failed.complete(true);
        }
    }

    private static Consumer<Topology> notingIn(Path keys) {
        HeardControllers heard = new HeardControllers(keys);
        Executor disk = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
                .setNameFormat("noting")
                .setDaemon(true)
                .build());
        return topology -> disk.execute(() -> heard.note(topology));
    }

    /** A stuck lane must not keep the process from ending. */
    private static void handOver(AgentNode agent, CompletableFuture<Object> failed) {
        if (!failed.isDone()) {
            CompletableFuture.anyOf(agent.handOver(), failed)
                    .completeOnTimeout(true, LONGEST_STOP_S, TimeUnit.SECONDS)
                    .join();
        }
    }

    private AgentFile fromFlags() {
        if (keys == null || controllers == null || forwarder == null) {
            throw new BadInputException("give --keys, --controller and --forwarder, or else --config");
        }
        Path folder = keys;
        SiteSet served = Objects.requireNonNullElseGet(
                sites, () -> Credentials.load(folder).identity().sites());
        if (served.equals(SiteSet.ALL)) {
            throw new BadInputException("name the sites to serve with --sites, such as --sites 0-59");
        }
        LaneSettings lane = new LaneSettings(served, listen, advertise, forwarder, Map.of(), false);
        boolean web = http || tls.isGiven();
        return new AgentFile(keys, new AgentSettings(controllers, List.of(lane), role), web ? tls.settings() : null);
    }

    private static IntStream sitesOf(AgentFile file) {
        return file.settings().lanes().stream().flatMapToInt(lane -> lane.sites().stream());
    }

    private static void checkCertificate(Identity identity, AgentFile file) {
        sitesOf(file)
                .filter(site -> !identity.is(Identity.Role.AGENT, site))
                .findFirst()
                .ifPresent(site -> {
                    throw new BadInputException(
                            "the certificate in " + file.keys() + " is not that of an agent of site " + site);
                });
    }
}
