package tv.tiercast.cli.node;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.cli.HeapHeadroom;
import tv.tiercast.cli.ReadyFile;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.config.network.BoxAddresses;
import tv.tiercast.relay.RelayNode;
import tv.tiercast.relay.RelaySettings;
import tv.tiercast.relay.linux.BridgeLines;
import tv.tiercast.relay.linux.JoinedInterface;
import tv.tiercast.relay.linux.LoopbackSigns;
import tv.tiercast.relay.linux.PhonePort;
import tv.tiercast.relay.start.KeyFrameServer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.LiveFiles;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "relay",
        description = {
            "Runs a relay, which serves set-top boxes that know only IGMP, and players that know only HTTP.",
            "",
            "Run two on the forwarder's machine, with the same flags. One serves, and the other stands by."
        })
public final class RelayCommand implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(RelayCommand.class);

    /** The rest of the heap is for the frames that wait to be sent, and for the collector. */
    private static final int HEAP_PARTS_PER_CACHE = 3;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--keys",
            required = true,
            paramLabel = "DIR",
            description = "The relay's folder from 'tiercast keys enrol'.")
    private Path keys;

    /** As groups, so that a site's file which lacks the bridge is refused when it is read. */
    static final class Wiring {
        @Option(
                names = "--uplink",
                required = true,
                paramLabel = "NAME",
                description = "The bridge's port towards the head-end.")
        private String uplink;

        @ArgGroup(multiplicity = "1")
        private Duty duty;
    }

    static final class Duty {
        @Option(names = "--bridge", paramLabel = "NAME", description = "The bridge that the forwarder steers.")
        private @Nullable String bridge;

        @Option(
                names = "--serve-key-frames",
                paramLabel = "HOST:PORT",
                description = "Be such a relay, and serve no site. It joins tiers on --uplink, and needs no --bridge.")
        private @Nullable Address servesKeyFrames;
    }

    @ArgGroup(exclusive = false, multiplicity = "1")
    private Wiring wiring;

    @Option(
            names = "--channels",
            paramLabel = "FILE",
            description = "The addresses that boxes join: an M3U list, or a table with the columns number and address.")
    private @Nullable Path channels;

    // Lets VLC, Kodi and browsers play. It is off since only the operator knows an address that they can reach, and has
    // a
    // certificate for it. Turn it on at a site with such viewers. See journal/phones.md.
    @Option(names = "--http", paramLabel = "HOST:PORT", description = "Serve phones here, as HTTP-TS and HLS.")
    private @Nullable Address http;

    @Mixin
    private PlayerTlsOptions tls;

    @Option(
            names = "--slate",
            paramLabel = "FILE",
            description = "A loop in MPEG-TS, in place of the built-in 'Back shortly'.")
    private @Nullable Path slate;

    @Option(names = "--site", paramLabel = "N", description = "Its site, if its certificate has several.")
    private @Nullable Integer site;

    @Option(names = "--forwarder", paramLabel = "HOST:PORT", description = "The site's forwarder.")
    private Address forwarder = Address.loopback(7600);

    @Option(names = "--agent", paramLabel = "HOST:PORT", description = "The site's agent.")
    private Address agent = Address.loopback(7500);

    @Option(names = "--standby", paramLabel = "HOST:PORT", description = "The site's standby agent.")
    private @Nullable Address standby;

    // Takes a change to a channel that the site does not carry from over a second to a quarter. It is off since it
    // needs a machine that has room for every tier. Turn it on where there is one. See journal/first-picture.md.
    @Option(
            names = "--key-frames-from",
            paramLabel = "HOST:PORT",
            description = "A relay upstream that serves key frames. Repeat it for a second.")
    private List<Address> keyFrameServers = List.of();

    @Override
    public void run() {
        HeapHeadroom.keep();
        String bridge = wiring.duty.bridge;
        Address servesKeyFrames = wiring.duty.servesKeyFrames;
        if (servesKeyFrames != null && channels == null && http == null && keyFrameServers.isEmpty()) {
            serveKeyFrames(servesKeyFrames);
        } else if (bridge != null) {
            serveSite(bridge);
        } else {
            throw new BadInputException(
                    "give --bridge for a site's relay, or only --keys and --uplink with --serve-key-frames");
        }
    }

    private void serveKeyFrames(Address address) {
        Credentials credentials = Credentials.load(keys);
        if (credentials.identity().role() != Identity.Role.RELAY) {
            throw new BadInputException("the certificate in " + keys + " is not that of a relay");
        }
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            JoinedInterface tiers = new JoinedInterface(wiring.uplink);
            tiers.showTo(new KeyFrameServer(platform, address, tiers));
            ReadyFile.announce(spec, "serving key frames on " + address);
            platform.awaitFailure();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // it only prints
    private void serveSite(String bridge) {
        if (http == null && (channels == null || tls.isGiven())) {
            throw new BadInputException(
                    "give --channels for boxes, --http for phones, or both; the flags for TLS need --http");
        }
        Credentials credentials = Credentials.load(keys);
        int number = siteOf(credentials.identity());
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            Slate builtIn = Slate.builtIn();
            RelaySettings settings = new RelaySettings(
                    number,
                    forwarder,
                    agent,
                    standby,
                    channels == null
                            ? Map::of
                            : follow(platform, "channel list", channels, file -> BoxAddresses.read(file, LOG::info)),
                    slate == null ? () -> builtIn : follow(platform, "slate", slate, Slate::read),
                    Runtime.getRuntime().maxMemory() / HEAP_PARTS_PER_CACHE,
                    keyFrameServers);
            PhonePort door = http == null ? null : new PhonePort(platform, http, tls.settings());
            RelayNode relay = new RelayNode(
                    platform,
                    settings,
                    new BridgeLines(bridge, wiring.uplink, platform.newLoop("survey")),
                    new LoopbackSigns(bridge),
                    door);
            relay.ready.thenRun(() -> ReadyFile.announce(spec, "on " + bridge));
            platform.awaitFailure();
        }
    }

    private int siteOf(Identity identity) {
        if (identity.role() == Identity.Role.RELAY
                && site == null
                && identity.sites().size() != 1) {
            throw new BadInputException("the certificate in " + keys + " has several sites; name one with --site");
        }
        int number = site != null ? site : identity.sites().stream().findFirst().orElse(0);
        if (!identity.is(Identity.Role.RELAY, number)) {
            throw new BadInputException("the certificate in " + keys + " is not that of a relay of site " + number);
        }
        return number;
    }

    private static <T> LiveFiles<T> follow(RealPlatform platform, String what, Path file, Function<Path, T> reader) {
        LiveFiles<T> live = LiveFiles.read(what, List.of(file), () -> reader.apply(file), last -> reader.apply(file));
        platform.follow(live);
        return live;
    }
}
