package tv.tiercast.relay.linux;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.relay.RelayProcess;

/** Tells this machine's processes apart, also from those that have had their id, or have it in another container. */
final class RelayProcesses {
    private static final Logger LOG = LoggerFactory.getLogger(RelayProcesses.class);
    /** Of the fields that follow the name in /proc/PID/stat. */
    private static final int START_TIME = 19;

    private RelayProcesses() {}

    static Optional<RelayProcess> find(long id) {
        try {
            String boot =
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
            String stat = Files.readString(Path.of("/proc/" + id + "/stat"));
            String start = Splitter.on(' ')
                    .splitToList(stat.substring(stat.lastIndexOf(')') + 2))
                    .get(START_TIME);
            return Optional.of(RelayProcess.newBuilder()
                    .setId(id)
                    .setBirth(boot + " " + start)
                    .build());
        } catch (IOException gone) {
            return Optional.empty();
        }
    }

    static void kill(RelayProcess hung) {
        boolean killed = ProcessHandle.of(hung.getId())
                .filter(process -> find(process.pid()).equals(Optional.of(hung)))
                .map(ProcessHandle::destroyForcibly)
                .orElse(false);
        if (killed) {
            LOG.warn(
                    "Has ended the last relay, process {}, which hung with its phones' connections open", hung.getId());
        } else {
            LOG.warn(
                    "The last relay, process {}, has ended, or else hangs with its phones' connections open. To have a hung one ended, run both relays as one user, in one container",
                    hung.getId());
        }
    }
}
