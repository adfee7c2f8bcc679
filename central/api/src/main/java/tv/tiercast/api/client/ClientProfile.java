package tv.tiercast.api.client;

import com.google.common.net.InetAddresses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Profile;
import tv.tiercast.api.model.ProfileController;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.model.RevokedName;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/** One self-contained file that says where a cluster is, whom to trust and who we are. */
public record ClientProfile(Profile contents) {
    public static final String VARIABLE = "TIERCAST_CLUSTER";
    private static final String SCHEME = "https://";

    public static ClientProfile of(List<Member> controllers, String caPem, String token) {
        return new ClientProfile(Profile.newBuilder()
                        .setFormat(JsonFiles.FORMAT)
                        .setCa(caPem)
                        .setToken(token)
                        .build())
                .withControllers(controllers);
    }

    public static ClientProfile load(Path file) {
        Profile profile = JsonFiles.read(file, Profile.newBuilder()).build();
        if (profile.getControllersCount() == 0 || profile.getCa().isEmpty()) {
            throw new BadInputException(file + ": a cluster profile needs 'controllers' and 'ca'");
        }
        Profile.Builder tidy = profile.toBuilder();
        for (ProfileController.Builder controller : tidy.getControllersBuilderList()) {
            if (!controller.getUrl().matches("https://[\\w.:\\[\\]-]+:\\d{1,5}")) {
                throw new BadInputException(file + ": '" + controller.getUrl() + "' is not https://HOST:PORT");
            }
            controller.setUrl(SCHEME + addressOf(controller.getUrl())); // 0.1 wrote IPv6 without brackets
        }
        return new ClientProfile(tidy.build());
    }

    /** The file given, or else the one that {@value #VARIABLE} names, or else {@link #defaultFile}. */
    public static Path locate(@Nullable Path given) {
        String named = System.getenv(VARIABLE);
        Path file = given != null ? given : named == null || named.isEmpty() ? null : Path.of(named);
        if (file != null) {
            return Files.isDirectory(file) ? file.resolve("cluster.json") : file;
        }
        if (!Files.exists(defaultFile())) {
            throw new BadInputException("no cluster to talk to: start one with 'tiercast demo --keep', or name its"
                    + " profile with --cluster FILE or $" + VARIABLE);
        }
        return defaultFile();
    }

    /** {@code ~/.config/tiercast/cluster.json}, or the like under {@code $XDG_CONFIG_HOME}. */
    public static Path defaultFile() {
        String configHome = System.getenv("XDG_CONFIG_HOME");
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        Path folder = configHome == null || configHome.isEmpty() ? Path.of(home, ".config") : Path.of(configHome);
        return folder.resolve("tiercast").resolve("cluster.json");
    }

    public void save(Path file) {
        JsonFiles.write(file, contents);
    }

    public ClientProfile withToken(String token) {
        return new ClientProfile(contents.toBuilder().setToken(token).build());
    }

    /** Adds the revocations of controllers to those that it has. No other node is ever sent a token. */
    public ClientProfile distrusting(RevocationList revocations) {
        Map<String, Long> beforeMsByName = Stream.of(contents.getDistrusted(), revocations)
                .flatMap(list -> list.getRevokedList().stream())
                .filter(revoked -> revoked.getName().startsWith("controller-"))
                .collect(Collectors.toMap(
                        RevokedName::getName, RevokedName::getIssuedBeforeWallMs, Math::max, TreeMap::new));
        Profile.Builder next = contents.toBuilder().clearDistrusted();
        beforeMsByName.forEach((name, wallMs) ->
                next.getDistrustedBuilder().addRevokedBuilder().setName(name).setIssuedBeforeWallMs(wallMs));
        return new ClientProfile(next.build());
    }

    public ClientProfile without(int controller) {
        List<ProfileController> others = contents.getControllersList().stream()
                .filter(listed -> listed.getId() != controller)
                .toList();
        return new ClientProfile(contents.toBuilder()
                .clearControllers()
                .addAllControllers(others)
                .build());
    }

    public ClientProfile withControllers(List<Member> members) {
        Profile.Builder next = contents.toBuilder().clearControllers();
        members.forEach(
                member -> next.addControllersBuilder().setId(member.id()).setUrl(SCHEME + member.apiAddress()));
        return new ClientProfile(next.build());
    }

    /**
     * A link that opens the console signed in. The token is in the fragment, which a browser sends to
     * nobody. A controller on loopback also speaks plain HTTP, which spares a certificate warning.
     */
    public String consoleUrl() {
        return consoleUrl(contents.getControllers(0).getId());
    }

    public String consoleUrl(int controller) {
        String url = contents.getControllersList().stream()
                .filter(listed -> listed.getId() == controller)
                .findFirst()
                .orElse(contents.getControllers(0))
                .getUrl();
        String host = addressOf(url).host();
        boolean local = InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isLoopbackAddress();
        return (local ? url.replace("https:", "http:") : url) + "/#token=" + contents.getToken();
    }

    private static Address addressOf(String url) {
        return Address.parse(url.substring(SCHEME.length()));
    }

    /** Leaves the token out. */
    @Override
    public String toString() {
        return contents.getControllersList().stream()
                .map(ProfileController::getUrl)
                .toList()
                .toString();
    }
}
