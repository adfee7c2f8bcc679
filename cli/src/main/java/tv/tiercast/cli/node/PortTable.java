package tv.tiercast.cli.node;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Table;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.LiveFiles;
import tv.tiercast.runtime.keys.SecretFiles;

/**
 * Each viewer's port on the bridge, from a table that the operator may change while the forwarder runs. The last good table
 * is kept in the data folder, so that a bad export takes no picture away, at once or at the next start.
 */
final class PortTable {
    static final String COPY = "last-good-ports.csv";

    private static final Logger LOG = LoggerFactory.getLogger(PortTable.class);
    private static final Headings HEADINGS = new Headings(List.of("viewer", "port"), List.of());

    private final Path file;
    private final Path copy;
    private final Executor saver;

    private PortTable(Path file, Path copy, Executor saver) {
        this.file = file;
        this.copy = copy;
        this.saver = saver;
    }

    /** The saver writes the copies, in order, so that a disk that hangs holds up no new table. */
    static LiveFiles<Map<Long, String>> open(Path file, Path dataFolder, Executor saver) {
        PortTable table = new PortTable(file, dataFolder.resolve(COPY), saver);
        return table.saved()
                .map(saved -> LiveFiles.resume("ports table", List.of(file), saved, table::read))
                .orElseGet(() -> LiveFiles.read("ports table", List.of(file), () -> table.read(Map.of()), table::read));
    }

    private Map<Long, String> read(Map<Long, String> earlier) {
        String text = Table.text(file);
        List<String> notes = new ArrayList<>();
        Map<Long, String> ports = parse(file, text, notes);
        long kept = earlier.keySet().stream().filter(ports::containsKey).count();
        if (2 * kept < earlier.size() && !saved().equals(Optional.of(ports))) {
            throw new BadInputException(file + " gives a port to only " + kept + " of the " + earlier.size()
                    + " viewers that had one, as a failed export would. If that is meant, copy it to " + copy + " too");
        }
        notes.forEach(LOG::info);
        saver.execute(() -> save(text));
        return ports;
    }

    private Optional<Map<Long, String>> saved() {
        try {
            return Files.exists(copy)
                    ? Optional.of(parse(copy, Table.text(copy), new ArrayList<>()))
                    : Optional.empty();
        } catch (BadInputException | UncheckedIOException damaged) {
            return Optional.empty(); // the next good table replaces it
        }
    }

    private void save(String text) {
        try {
            SecretFiles.write(copy, text);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot keep a copy of the ports table for the next start: {}", e.getMessage());
        }
    }

    /** An export also lists spare lines and subscribers who have none yet, and may list a subscriber twice. */
    private static Map<Long, String> parse(Path file, String text, List<String> notes) {
        Map<Long, String> ports = new HashMap<>();
        List<Long> halfEmpty = new ArrayList<>();
        Table.parse(file, text, HEADINGS, notes::add).forEach(row -> {
            if (!row.has("viewer") || !row.has("port")) {
                halfEmpty.add(row.line());
                return;
            }
            long viewer = row.identifier("viewer");
            String port = row.parse("port", LinuxBridge::requireName);
            String other = ports.put(viewer, port);
            if (other != null && !other.equals(port)) {
                throw row.error("viewer " + viewer + " is listed twice, at " + other + " and at " + port);
            }
        });
        if (!halfEmpty.isEmpty()) {
            notes.add(file + ": left out the lines without a viewer or a port: " + Concerns.few(halfEmpty));
        }
        return ports;
    }
}
