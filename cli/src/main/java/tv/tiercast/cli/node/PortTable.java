package tv.tiercast.cli.node;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.config.table.PortsReader;
import tv.tiercast.config.table.Table;
import tv.tiercast.forwarder.plane.PortMap;
import tv.tiercast.protocol.PackedPorts;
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

    private final Path file;
    private final Path copy;
    private final Executor saver;
    private final UnaryOperator<String> checkName;

    private PortTable(Path file, Path copy, Executor saver, UnaryOperator<String> checkName) {
        this.checkName = checkName;
        this.file = file;
        this.copy = copy;
        this.saver = saver;
    }

    /** The saver writes the copies, in order, so that a disk that hangs holds up no new table. */
    static LiveFiles<PortMap> open(Path file, Path dataFolder, Executor saver, UnaryOperator<String> checkName) {
        PortTable table = new PortTable(file, dataFolder.resolve(COPY), saver, checkName);
        return saved(table.copy, checkName)
                .map(saved -> LiveFiles.resume("ports table", List.of(file), saved, table::read))
                .orElseGet(() ->
                        LiveFiles.read("ports table", List.of(file), () -> table.read(PortMap.EMPTY), table::read));
    }

    private PortMap read(PortMap earlier) {
        String text = Table.text(file);
        List<String> notes = new ArrayList<>();
        PortMap rows = PortMap.of(PortsReader.read(file, text, checkName, notes::add));
        long kept = earlier.ports().keySet().stream()
                .filter(rows.ports()::containsKey)
                .count();
        if (PackedPorts.isDamaging(kept, earlier.ports().size())
                && !saved(copy, checkName).equals(Optional.of(rows))) {
            throw new BadInputException(file + " gives a port to only " + kept + " of the "
                    + earlier.ports().size()
                    + " viewers that had one, as a failed export would. If that is meant, copy it to " + copy + " too");
        }
        notes.forEach(LOG::info);
        saver.execute(() -> save(text));
        return rows;
    }

    static Optional<PortMap> saved(Path copy, UnaryOperator<String> checkName) {
        try {
            return Files.exists(copy)
                    ? Optional.of(PortMap.of(PortsReader.readSaved(copy, Table.text(copy), checkName)))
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
}
