package tv.tiercast.cli.up;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.cli.ReadyFile;

/**
 * Starts each node in a session of its own, so that it outlives the supervisor. A label on its command line says whose it
 * is and how it was started, so there is no record that a crash or a full disk could lose.
 */
final class LinuxProcesses implements NodeProcesses {
    private final Path runFolder;
    private final HeapShares heaps;
    private final long capabilities;
    private final String label;
    private final IntSupplier enrolledSite;

    LinuxProcesses(Path runFolder, HeapShares heaps, IntSupplier enrolledSite) throws IOException {
        this.enrolledSite = enrolledSite;
        this.runFolder = runFolder;
        this.heaps = heaps;
        this.capabilities = OwnProcess.capabilities();
        this.label = "-Dtiercast.node=" + digest(runFolder.toRealPath()) + "/";
    }

    static String launcher() {
        return home().resolve("bin/tiercast").toString();
    }

    private static Path home() {
        return Path.of(System.getProperty("tiercast.home"));
    }

    @Override
    public Map<String, Running> left() {
        Pattern labelled = Pattern.compile("\0" + Pattern.quote(label) + "([\\w-]+)/(\\w+)\0");
        Map<String, Running> found = new HashMap<>();
        // A node's child has the same command line until it runs its own program.
        ProcessHandle.allProcesses().forEach(process -> {
            Matcher parts = labelled.matcher(ownCommandLine(process));
            if (parts.find()
                    && process.parent()
                            .filter(parent ->
                                    labelled.matcher(ownCommandLine(parent)).find())
                            .isEmpty()) {
                found.put(parts.group(1), new Node(parts.group(1), parts.group(2), process, null));
            }
        });
        return found;
    }

    @Override
    public Running start(NodeLaunch launch) throws IOException {
        List<String> words = new ArrayList<>(Capability.prefixForOnly(launch.kind().needs, capabilities));
        words.addAll(List.of("setsid", launcher()));
        words.addAll(launch.arguments());
        ProcessBuilder builder = new ProcessBuilder(words).inheritIO().redirectInput(new File("/dev/null"));
        String fingerprint = fingerprint(launch) + siteMark();
        String options = "-XX:ErgoHeapSizeLimit=" + heaps.limitMib(launch.kind()) + "m " + launch.javaOptions() + " "
                + label + launch.name() + "/" + fingerprint;
        builder.environment().merge("TIERCAST_JAVA_OPTS", options, (common, own) -> common + " " + own);
        Path ready = runFolder.resolve(launch.name());
        builder.environment().put(ReadyFile.VARIABLE, ready.toString());
        ready.toFile().delete();
        Process child = builder.start();
        return new Node(launch.name(), fingerprint, child.toHandle(), child);
    }

    private String fingerprint(NodeLaunch launch) {
        Stream<File> build = Stream.of("lib", "conf")
                .flatMap(folder ->
                        Stream.ofNullable(home().resolve(folder).toFile().listFiles()))
                .flatMap(Stream::of);
        List<String> files = Stream.concat(build, launch.namedFiles())
                .map(file -> file + " " + file.length() + " " + file.lastModified())
                .sorted()
                .toList();
        return digest(List.of(
                launch.arguments(),
                launch.javaOptions(),
                Objects.toString(System.getenv("TIERCAST_JAVA_OPTS")),
                files));
    }

    private String siteMark() {
        return "_" + Integer.toHexString(enrolledSite.getAsInt());
    }

    private static String digest(Object text) {
        return Long.toHexString(
                Hashing.sha256().hashString(text.toString(), UTF_8).asLong());
    }

    /** Empty for a stranger's process, which could bear any label. Root stops the nodes of the folder's owner. */
    private String ownCommandLine(ProcessHandle process) {
        try {
            UserPrincipal user = Files.getOwner(Path.of("/proc/" + process.pid()));
            boolean own = user.equals(Files.getOwner(Path.of("/proc/self"))) || user.equals(Files.getOwner(runFolder));
            return own ? read(process, "cmdline") : "";
        } catch (IOException ended) {
            return "";
        }
    }

    private static String read(ProcessHandle process, String file) throws IOException {
        return Files.readString(Path.of("/proc/" + process.pid(), file), ISO_8859_1);
    }

    /**
     * Java takes a process for alive until its new parent has collected it, which some never do. Linux calls it a zombie
     * as soon as its first thread has ended, but it holds its ports and locks until the last one has.
     */
    static boolean hasEnded(String status) {
        return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    }

    private final class Node implements Running {
        private final String name;
        private final String fingerprint;
        private final ProcessHandle process;
        private final @Nullable Process child;

        Node(String name, String fingerprint, ProcessHandle process, @Nullable Process child) {
            this.name = name;
            this.fingerprint = fingerprint;
            this.process = process;
            this.child = child;
        }

        @Override
        public boolean isAlive() {
            if (child != null) {
                return child.isAlive();
            }
            try {
                return process.isAlive() && !hasEnded(read(process, "status"));
            } catch (IOException ended) {
                return false;
            }
        }

        @Override
        public boolean isReady() {
            return ReadyFile.names(runFolder.resolve(name), process.pid());
        }

        @Override
        public boolean matches(NodeLaunch launch) {
            return fingerprint.startsWith(fingerprint(launch) + "_");
        }

        @Override
        public boolean servesAnotherSite() {
            return !fingerprint.endsWith(siteMark());
        }

        @Override
        public void stop(boolean forcibly) {
            if (forcibly) {
                process.destroyForcibly();
            } else {
                process.destroy();
            }
        }

        @Override
        public String describe() {
            return name + " (process " + process.pid()
                    + (child == null || child.isAlive() ? "" : ", exit status " + child.exitValue()) + ")";
        }
    }
}
