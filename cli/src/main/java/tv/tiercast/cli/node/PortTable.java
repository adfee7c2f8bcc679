package tv.tiercast.cli.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Table;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Loop;

/** Each viewer's port on the bridge, from a table that the operator may change while the forwarder runs. */
final class PortTable implements Supplier<Map<Long, String>> {
    private static final Logger LOG = LoggerFactory.getLogger(PortTable.class);
    private static final Headings HEADINGS = new Headings(List.of("viewer", "port"), List.of());

    private final Path file;
    private volatile Map<Long, String> ports;
    private List<Long> seen;
    private List<Long> taken;

    PortTable(Path file) {
        this.file = file;
        seen = stamp();
        taken = seen;
        ports = read();
    }

    @Override
    public Map<Long, String> get() {
        return ports;
    }

    void followOn(Loop loop) {
        loop.every(1, SECONDS, this::look);
    }

    /** A file is read once it has stood still between two looks, since half of one would take pictures away. */
    void look() {
        List<Long> before = seen;
        seen = stamp();
        if (seen.equals(before) && !seen.equals(taken)) {
            taken = seen;
            try {
                ports = read();
            } catch (BadInputException e) {
                LOG.warn("keeping the ports read earlier: {}", e.getMessage());
            }
        }
    }

    private List<Long> stamp() {
        return List.of(file.toFile().lastModified(), file.toFile().length());
    }

    private Map<Long, String> read() {
        Map<Long, String> read = new HashMap<>();
        Table.open(file, HEADINGS, LOG::info).forEach(row -> {
            Long viewer = Longs.tryParse(row.text("viewer"));
            if (viewer == null || viewer < 1) {
                throw row.error("viewer must be the number in its ticket, not " + row.quoted("viewer"));
            }
            if (read.put(viewer, row.parse("port", LinuxBridge::requireName)) != null) {
                throw row.error("viewer " + viewer + " is listed twice");
            }
        });
        return read;
    }
}
