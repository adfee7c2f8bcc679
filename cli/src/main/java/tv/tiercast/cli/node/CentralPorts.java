package tv.tiercast.cli.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import tv.tiercast.forwarder.plane.PortMap;
import tv.tiercast.forwarder.plane.UploadedPorts;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.runtime.BadInputException;

/** Each site's ports, for a forwarder that has no file of its own. */
final class CentralPorts implements UploadedPorts {
    private final Path dataFolder;
    private final Consumer<String> checkName;
    private final Map<Integer, PortMap> bySite = new ConcurrentHashMap<>();

    CentralPorts(Path dataFolder, Consumer<String> checkName) {
        this.dataFolder = dataFolder;
        this.checkName = checkName;
    }

    PortMap of(int site) {
        return bySite.getOrDefault(site, PortMap.EMPTY);
    }

    @Override
    public void take(int site, List<PortRow> rows) {
        rows.stream().map(PortRow::getPort).distinct().forEach(checkName);
        bySite.put(site, PortMap.of(rows));
    }

    /** The first start without a file is guarded as a new file would be. */
    @Override
    public void onLoaded() {
        Path copy = dataFolder.resolve(PortTable.COPY);
        Set<Long> before = PortTable.saved(copy, name -> name)
                .orElse(PortMap.EMPTY)
                .ports()
                .keySet();
        long kept = before.stream()
                .filter(viewer ->
                        bySite.values().stream().anyMatch(table -> table.ports().containsKey(viewer)))
                .count();
        if (PackedPorts.isDamaging(kept, before.size())) {
            throw new BadInputException(
                    "the uploaded ports tables give a port to only " + kept + " of the " + before.size()
                            + " viewers in this forwarder's last file. Run it with --ports until 'tiercast ports' has uploaded them;"
                            + " or, if that is meant, delete " + copy);
        }
        try {
            Files.deleteIfExists(copy);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
