package tv.tiercast.api.enrol;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.TextFile;
import tv.tiercast.runtime.keys.SecretFiles;

/**
 * The controllers that an enrolled machine's agent has heard of, in a file beside the agent's keys. The agent hears of a
 * new one at once, whereas all the old ones may be gone before the machine next asks for certificates.
 */
public final class HeardControllers {
    private static final Logger LOG = LoggerFactory.getLogger(HeardControllers.class);
    private static final String FILE = "controllers.txt";
    private static final Pattern ID_SITES_API = Pattern.compile("(?m)^(\\d{1,9}) (\\S+) (\\S+)$");

    private final Path agentKeys;
    private String noted = "";

    public HeardControllers(Path agentKeys) {
        this.agentKeys = agentKeys;
    }

    /** It waits for the disk, and writes nothing beside keys that were made offline. */
    public synchronized void note(Topology topology) {
        String text = topology.getControllersList().stream()
                .map(each -> each.getId() + " " + each.getSiteAddress() + " " + each.getApiAddress() + "\n")
                .collect(Collectors.joining());
        if (text.equals(noted) || !Files.exists(agentKeys.resolve("..").resolve(MachineKeys.ENROLLED))) {
            return;
        }
        noted = text;
        try {
            SecretFiles.write(agentKeys.resolve(FILE), text);
        } catch (BadInputException | UncheckedIOException e) {
            LOG.warn("Cannot note the controllers for this machine's renewals: {}", e.getMessage());
        }
    }

    static List<ControllerAddresses> in(Path machine) {
        Path file = NodeKeys.folderOf(machine, Identity.Role.AGENT).resolve(FILE);
        try {
            return ID_SITES_API
                    .matcher(Files.exists(file) ? TextFile.read(file, 1) : "")
                    .results()
                    .map(line -> ControllerAddresses.newBuilder()
                            .setId(Integer.parseInt(line.group(1)))
                            .setSites(Address.parse(line.group(2)).toString())
                            .setApi(Address.parse(line.group(3)).toString())
                            .build())
                    .toList();
        } catch (BadInputException | UncheckedIOException e) {
            LOG.warn("Ignoring {}: {}", file, e.getMessage());
            return List.of();
        }
    }
}
