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
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.cli.Screen;
import tv.tiercast.cli.Warnings;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;

@Command(
        name = "keys",
        description = {
            "Makes and renews a cluster's keys and certificates.",
            "",
            "These work on a folder, and need no running cluster. Keep the folder safe; give each node only its own subfolder."
        })
public final class KeysCommand {
    private static final String FOLDER = "The folder that 'keys create' made.";
    private static final String DAYS = "" + ClusterKeys.DEFAULT_DAYS;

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
                                            + " for agents and the next for the API; or write HOST:PEERS,SITES,API.")
                    List<String> controllers) {
        List<Member> members = IntStream.range(0, controllers.size())
                .mapToObj(id -> MemberAddresses.parse(id, controllers.get(id)))
                .toList();
        ClusterKeys keys = ClusterKeys.create(folder, members);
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
                    int days) {
        ClusterKeys keys = ClusterKeys.open(folder);
        List<String> chosen = names != null
                ? names
                : keys.nodes(new Warnings(spec)).stream().map(Identity::name).toList();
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
