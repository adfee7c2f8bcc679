package tv.tiercast.lab.video;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import tv.tiercast.runtime.OperationFailedException;

/** The other programs that real video needs. */
final class Programs {
    private static final Map<String, String> PACKAGES =
            Map.of("unshare", "util-linux", "ip", "iproute2", "tc", "iproute2", "nft", "nftables", "ffmpeg", "ffmpeg");

    private Programs() {}

    /** With the folders that only root's path usually has. */
    static String searchPath() {
        return System.getenv().getOrDefault("PATH", "") + ":/usr/sbin:/sbin";
    }

    static void requireAll(String searchPath) {
        Map<String, String> missing = new TreeMap<>(PACKAGES);
        missing.keySet()
                .removeIf(name -> Pattern.compile(":")
                        .splitAsStream(searchPath)
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, name))));
        if (!missing.isEmpty()) {
            throw new OperationFailedException("real video needs Linux, and " + String.join(", ", missing.keySet())
                    + "; on Debian or Ubuntu, run 'sudo apt install "
                    + String.join(" ", new TreeSet<>(missing.values())) + "'");
        }
    }

    /** Runs one to its end, and returns all that it printed. */
    static String run(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            process.getOutputStream().close();
            try (InputStream output = process.getInputStream()) {
                String said = new String(output.readAllBytes(), UTF_8);
                if (process.onExit().join().exitValue() != 0) {
                    throw new OperationFailedException(String.join(" ", command) + " failed: "
                            + said.substring(Math.max(0, said.length() - 500)).strip());
                }
                return said;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
