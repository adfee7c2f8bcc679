package tv.tiercast.cli.node;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.client.Viewer;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Row;
import tv.tiercast.config.table.Table;
import tv.tiercast.config.table.ViewerTable;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Priority;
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
    private static final String IGMP_DEVICE = "igmp_device";
    private static final Headings HEADINGS = new Headings(List.of("viewer", "port"), List.of(IGMP_DEVICE));
    private static final Headings BOX_HEADINGS =
            new Headings(List.of("viewer", "port"), List.of(IGMP_DEVICE, "priority", "line_mbps"));

    /** @param ports as a data plane takes them, with {@link BoxScreen#RELAYED} for the boxes */
    record Rows(Map<Long, String> ports, List<BoxScreen> boxes) {
        /** One table serves all sites, so a box is of the site whose bridge has its port. */
        List<BoxScreen> boxesAt(Predicate<String> hasPort) {
            return boxes.stream().filter(box -> hasPort.test(box.port())).toList();
        }
    }

    private final Path file;
    private final Path copy;
    private final Executor saver;

    private PortTable(Path file, Path copy, Executor saver) {
        this.file = file;
        this.copy = copy;
        this.saver = saver;
    }

    /** The saver writes the copies, in order, so that a disk that hangs holds up no new table. */
    static LiveFiles<Rows> open(Path file, Path dataFolder, Executor saver) {
        PortTable table = new PortTable(file, dataFolder.resolve(COPY), saver);
        return table.saved()
                .map(saved -> LiveFiles.resume("ports table", List.of(file), saved, table::read))
                .orElseGet(() -> LiveFiles.read(
                        "ports table", List.of(file), () -> table.read(new Rows(Map.of(), List.of())), table::read));
    }

    private Rows read(Rows earlier) {
        String text = Table.text(file);
        List<String> notes = new ArrayList<>();
        Rows rows = parse(file, text, notes);
        long kept =
                earlier.ports.keySet().stream().filter(rows.ports::containsKey).count();
        if (2 * kept < earlier.ports.size() && !saved().equals(Optional.of(rows))) {
            throw new BadInputException(file + " gives a port to only " + kept + " of the " + earlier.ports.size()
                    + " viewers that had one, as a failed export would. If that is meant, copy it to " + copy + " too");
        }
        notes.forEach(LOG::info);
        saver.execute(() -> save(text));
        return rows;
    }

    private Optional<Rows> saved() {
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
    private static Rows parse(Path file, String text, List<String> notes) {
        Map<Long, String> ports = new HashMap<>();
        Map<Long, BoxScreen> boxes = new LinkedHashMap<>();
        List<Long> halfEmpty = new ArrayList<>();
        // Without boxes, an export's other columns mean nothing, whatever they resemble.
        boolean hasBoxes =
                Table.parse(file, text, HEADINGS, note -> {}).columns().contains(IGMP_DEVICE);
        Table.parse(file, text, hasBoxes ? BOX_HEADINGS : HEADINGS, notes::add).forEach(row -> {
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
            BoxScreen box = row.has(IGMP_DEVICE) ? boxIn(row, viewer, port) : null;
            if (other != null && !Objects.equals(box, boxes.get(viewer))) {
                throw row.error("viewer " + viewer + " is listed twice, with another device, priority or rate");
            }
            if (box != null) {
                boxes.put(viewer, box);
            }
        });
        if (!halfEmpty.isEmpty()) {
            notes.add(file + ": left out the lines without a viewer or a port: " + Concerns.few(halfEmpty));
        }
        boxes.keySet().forEach(viewer -> ports.put(viewer, BoxScreen.RELAYED));
        return new Rows(ports, List.copyOf(boxes.values()));
    }

    private static BoxScreen boxIn(Row row, long viewer, String port) {
        String device = row.text(IGMP_DEVICE).toLowerCase(Locale.ROOT);
        if (device.length() > Viewer.MAX_DEVICE_CHARS) {
            throw row.error("a device's name has at most " + Viewer.MAX_DEVICE_CHARS + " characters");
        }
        return new BoxScreen(
                viewer, port, device, row.has("priority") ? ViewerTable.priorityIn(row) : Priority.STANDARD, (int)
                        Math.round(1_000 * row.number("line_mbps", 0, 0.1, 100_000)));
    }
}
