package tv.tiercast.cli.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.relay.observe.ShadowAudience;

/** The table that a forwarder adds to while it observes. The writer may wait for the disk. */
record ObservationFile(Path file, Executor writer) {
    private static final Logger LOG = LoggerFactory.getLogger(ObservationFile.class);

    void add(String row) {
        String line = Instant.now().truncatedTo(ChronoUnit.SECONDS) + "," + row + "\n";
        writer.execute(() -> {
            try {
                String heading = file.toFile().length() == 0 ? "time," + ShadowAudience.COLUMNS + "\n" : "";
                Files.writeString(file, heading + line, CREATE, APPEND);
            } catch (IOException e) {
                LOG.warn("Cannot add to {}: {}", file, e.toString());
            }
        });
    }
}
