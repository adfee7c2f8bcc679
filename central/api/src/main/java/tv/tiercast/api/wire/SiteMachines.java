package tv.tiercast.api.wire;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tv.tiercast.api.model.SiteMachine;
import tv.tiercast.api.model.SiteMachine.Node;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;

/** The names and roles of a site's machines, and of their nodes. */
public final class SiteMachines {
    public static final String MAIN = "main";
    public static final String STANDBY = "standby";

    private static final ImmutableList<Node> ALL =
            ImmutableList.of(Node.AGENT, Node.FORWARDER, Node.MONITOR, Node.RELAY);
    private static final Map<String, List<Node>> USUAL = Map.of(MAIN, ALL, STANDBY, List.of(Node.AGENT));

    private SiteMachines() {}

    /** With its usual roles, if it names none. */
    public static SiteMachine checked(SiteMachine machine) {
        String name = machine.getName();
        if (!name.matches("[a-z0-9]{1,24}")) {
            throw new BadInputException(
                    "a machine's name is 1 to 24 small letters and digits, such as main or standby");
        }
        List<Node> roles = machine.getRolesCount() > 0 ? machine.getRolesList() : USUAL.getOrDefault(name, List.of());
        if (roles.isEmpty() || !ALL.containsAll(roles)) {
            throw new BadInputException(
                    "the machine '" + name + "' needs roles, from agent, forwarder, monitor and relay");
        }
        return SiteMachine.newBuilder()
                .setName(name)
                .addAllRoles(ALL.stream().filter(roles::contains).toList())
                .build();
    }

    /** Such as {@code site-7-main}. */
    public static String fullName(int site, String machine) {
        return "site-" + Integer.toUnsignedString(site) + "-" + machine;
    }

    /** The name on a certificate, such as {@code site-7-main-agent}. */
    public static String nodeName(int site, String machine, Node role) {
        return fullName(site, machine) + "-" + JsonWriter.label(role);
    }

    /** The machine's full name, and every name that its certificates can have had. */
    public static Stream<String> names(int site, String machine) {
        return Stream.concat(
                Stream.of(fullName(site, machine)), ALL.stream().map(role -> nodeName(site, machine, role)));
    }

    public static Identity.Role roleOf(Node role) {
        return Identity.Role.valueOf(role.name());
    }
}
