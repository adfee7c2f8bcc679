package tv.tiercast.cli.operate;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.api.enrol.MachineKeys;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.cli.Screen;
import tv.tiercast.cli.Warnings;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.TextFile;
import tv.tiercast.runtime.keys.Credentials;

@Command(
        name = "keys",
        description = {
            "Makes and renews a cluster's keys and certificates.",
            "",
            "All but join and refresh work on the operator's folder, and need no running cluster."
                    + " Keep the folder safe; give each node only its own subfolder."
        })
public final class KeysCommand {
    private static final String FOLDER = "The folder that 'keys create' made.";
    private static final String DAYS = "" + ClusterKeys.DEFAULT_DAYS;
    private static final String TOKEN_VARIABLE = "TIERCAST_ENROL_TOKEN";

    /**
     * It spares all copying of keys to sites. It is off by default because whoever steals a controller's keys can then also
     * sign for any site, until 15 minutes after their revocation. Turn it on for more than a few sites. See
     * journal/enrolment.md.
     */
    private static final String ENROL_SITES = "--enrol-sites";

    private static final String ENROLS =
            "Give each controller a key that can sign only sites' certificates, so that sites can enrol with tokens.";

    @Spec
    private CommandSpec spec;

    /** The roles that 'keys enrol' gives. Controllers come from 'keys create' and 'cluster add'. */
    enum NodeRole {
        AGENT,
        FORWARDER,
        MONITOR,
        RELAY
    }

    @Command(
            name = "create",
            description = "Makes the authority, the controllers' keys, the ticket key and two API tokens.")
    void create(
            @Parameters(paramLabel = "DIR", description = "A new folder.") Path folder,
            @Option(
                            names = "--controller",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description =
                                    "Once for each controller, usually three. It takes PORT for its peers, the next"
                                            + " for agents and the next for the API; or write HOST:PEERS,SITES,API."
                                            + " Put ZONE= first to name its data centre.")
                    List<String> controllers,
            @Option(names = ENROL_SITES, description = ENROLS) boolean enrolsSites) {
        List<Member> members = IntStream.range(0, controllers.size())
                .mapToObj(id -> MemberAddresses.parse(id, controllers.get(id)))
                .toList();
        ClusterKeys keys = ClusterKeys.create(folder, members, enrolsSites);
        members.forEach(member -> say(keys.controllerKeys(member.id()) + "  copy to "
                + member.peerAddress().host() + ", then run 'tiercast init' there"));
        say(keys.profile() + "  the operator's profile, for --cluster or $TIERCAST_CLUSTER");
        say(keys.readOnlyProfile() + "  a profile that can change nothing");
    }

    @Command(
            name = "enrol",
            aliases = "enroll",
            description = "Makes the keys of an agent, a forwarder, a link monitor or a relay.")
    void enrol(
            @Parameters(index = "0", paramLabel = "DIR", description = FOLDER) Path folder,
            @Parameters(index = "1", paramLabel = "ROLE", description = "agent, forwarder, monitor or relay.")
                    NodeRole role,
            @Parameters(index = "2", paramLabel = "NAME", description = "The node's name, and its subfolder's.")
                    String name,
            @Option(
                            names = "--sites",
                            required = true,
                            paramLabel = "SITES",
                            description = "The sites that it may serve, such as 0-59.")
                    SiteSet sites,
            @Option(names = "--host", paramLabel = "HOST", description = "A name under which HTTPS clients reach it.")
                    @Nullable
                    List<String> hosts,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = DAYS,
                            description = "How long the certificate lasts.")
                    int days,
            @Option(
                            names = "--replace",
                            description = "Replace the keys of a node of that name, as when its sites change.")
                    boolean replace) {
        ClusterKeys keys = ClusterKeys.open(folder);
        if (name.startsWith("controller-")) {
            throw new BadInputException("names that start with 'controller-' are kept for controllers");
        }
        Identity identity = new Identity(Identity.Role.valueOf(role.name()), name, sites);
        say(keys.enrol(identity, hosts == null ? List.of() : hosts, days, replace) + "  give it to the "
                + JsonWriter.label(role) + " as --keys");
    }

    @Command(
            name = "renew",
            description = {
                "Gives nodes new keys and certificates.",
                "",
                "Copy each subfolder over the node's own. A running node takes it up by itself, and no viewer notices."
            })
    void renew(
            @Parameters(index = "0", paramLabel = "DIR", description = FOLDER) Path folder,
            @Parameters(index = "1..*", arity = "0..*", paramLabel = "NAME", description = "The nodes. Default: all.")
                    @Nullable
                    List<String> names,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = DAYS,
                            description = "How long the certificates last.")
                    int days,
            @Option(
                            names = ENROL_SITES,
                            description =
                                    ENROLS + " Later renewals keep it. With no NAME, only the controllers are renewed.")
                    boolean enrolsSites) {
        ClusterKeys keys = ClusterKeys.open(folder);
        if (enrolsSites) {
            keys.letControllersEnrolSites();
        }
        List<String> chosen = names != null
                ? names
                : keys.nodes(new Warnings(spec)).stream()
                        .filter(node -> !enrolsSites || node.role() == Identity.Role.CONTROLLER)
                        .map(Identity::name)
                        .toList();
        chosen.forEach(name -> say(keys.renew(name, days) + "  renewed"));
    }

    @Command(name = "list", description = "Lists the nodes' certificates, and when they expire.")
    void list(@Parameters(paramLabel = "DIR", description = FOLDER) Path folder) {
        ClusterKeys keys = ClusterKeys.open(folder);
        Warnings warnings = new Warnings(spec);
        List<Identity> nodes = keys.nodes(warnings);
        nodes.stream()
                .map(node -> keys.damage(node.name()))
                .filter(Objects::nonNull)
                .forEach(warnings);
        print(nodes);
    }

    @Command(
            name = "join",
            description = {
                "On a site's machine: makes its nodes' keys, and has the controllers sign them.",
                "",
                "It is safe to repeat. The token comes from 'tiercast enrolment tokens', and may also be in $"
                        + TOKEN_VARIABLE + "."
            })
    void join(
            @Parameters(paramLabel = "DIR", description = "It gets a subfolder for each node.") Path folder,
            @Option(names = "--token", paramLabel = "TOKEN", description = "This machine's token.") @Nullable
                    String given,
            @Option(names = "--token-file", paramLabel = "FILE", description = "A file that holds it.") @Nullable
                    Path file) {
        String token = file != null ? TextFile.read(file, 1) : given != null ? given : System.getenv(TOKEN_VARIABLE);
        if (token == null || (given != null && file != null)) {
            throw new BadInputException("give one of --token, --token-file and $" + TOKEN_VARIABLE);
        }
        MachineKeys keys = MachineKeys.join(folder, token);
        keys.roles()
                .forEach(role -> say(keys.folderOf(role) + "  give it to site " + keys.site() + "'s "
                        + Screen.words(role) + " as --keys"));
    }

    @Command(
            name = "refresh",
            description = {
                "On a site's machine: renews the certificates that are due. Running nodes take them up.",
                "",
                "Run it every five minutes, or once with --keep."
            })
    void refresh(
            @Parameters(paramLabel = "DIR", description = "The folder that 'keys join' made.") Path folder,
            @Option(names = "--keep", description = "Keep them renewed until this is stopped.") boolean keep) {
        MachineKeys keys = MachineKeys.open(folder);
        if (keep) {
            keys.renewUntilInterrupted();
        } else {
            say(keys.refresh() ? "Renewed." : "None is due.");
            print(keys.roles().stream()
                    .map(role -> Credentials.load(keys.folderOf(role)).identity())
                    .toList());
        }
    }

    private void print(List<Identity> nodes) {
        say(new Screen()
                .table(
                        "NAME|ROLE|SITES|EXPIRES",
                        nodes,
                        node -> List.of(node.name(), Screen.words(node.role()), node.sites(), node.expires()))
                .toString()
                .stripTrailing());
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }
}
