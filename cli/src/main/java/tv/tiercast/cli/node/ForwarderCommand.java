package tv.tiercast.cli.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;
import tv.tiercast.cli.HeapHeadroom;
import tv.tiercast.cli.Main;
import tv.tiercast.cli.ReadyFile;
import tv.tiercast.cli.rehearsal.Rehearsals;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "forwarder",
        description = "Runs a forwarder, which holds sites' forwarding tables, and counts bytes or steers a switch.")
public final class ForwarderCommand implements Runnable {
    @ParentCommand
    private Main main;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--keys",
            required = true,
            paramLabel = "DIR",
            description = "The forwarder's folder from 'tiercast keys enrol'.")
    private Path keys;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where it saves its tables.")
    private Path data;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The port for agents and link monitors.")
    private Address listen = Address.loopback(7600);

    @Option(names = "--sites", paramLabel = "SITES", description = "Such as 0-59. Default: those of its certificate.")
    private @Nullable SiteSet sites;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads that share the sites; 0 for up to 4, by cores.")
    private int threads;

    @Option(
            names = "--rejoin",
            description = "In place of a forwarder that is down, repeat its bridges' joins once, and exit.")
    private boolean rejoin;

    @Mixin
    private BridgeOptions bridge;

    @Override
    public void run() {
        HeapHeadroom.keep();
        Credentials credentials = Credentials.load(keys);
        Identity identity = credentials.identity();
        SiteSet hosted = sites != null ? sites : identity.sites();
        if (identity.role() != Identity.Role.FORWARDER || !hosted.stream().allMatch(identity.sites()::contains)) {
            throw new BadInputException(
                    "the certificate in " + keys + " is not that of a forwarder of sites " + hosted);
        }
        if (rejoin) {
            spec.commandLine().getOut().println("Joins repeated: " + bridge.rejoin(hosted));
            return;
        }
        ForwarderSettings settings =
                new ForwarderSettings(listen, data, hosted, threads, ForwarderSettings.COMPACT_AFTER_BYTES);
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            ForwarderNode forwarder =
                    new ForwarderNode(main.adapt(platform), settings, bridge.open(platform, hosted, data));
            bridge.tendUplinks(hosted, forwarder);
            ReadyFile.announce(spec, "listening on " + forwarder.address());
            Rehearsals.begin(credentials);
            platform.awaitFailure();
        }
    }
}
