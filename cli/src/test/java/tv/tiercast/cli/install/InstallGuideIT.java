package tv.tiercast.cli.install;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.lab.fleet.Ports;

/** Runs the shell blocks of the install guide, from the release archive, outside the checkout. */
class InstallGuideIT {
    private static final String ARCHIVE = "tiercast-0.3.0.tar.gz";

    @Test
    void theGuideEndsWithAWatchingViewer(@TempDir Path home) throws Exception {
        Files.copy(Distribution.ROOT.resolve("cli/target").resolve(ARCHIVE), home.resolve(ARCHIVE));
        String guide = Guides.commandsOf("install.md");
        Path output = home.resolve("output.txt");

        try (Ports ports = Ports.claim()) {
            Process shell = new ProcessBuilder(
                            "bash", "-ec", "trap 'kill $(jobs -p)' EXIT\n" + onFreePorts(guide, ports))
                    .directory(home.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            boolean ended = shell.waitFor(4, MINUTES);
            shell.descendants().forEach(ProcessHandle::destroyForcibly);
            shell.destroyForcibly();

            assertThat(ended && shell.exitValue() == 0)
                    .as(Files.readString(output))
                    .isTrue();
        }
        assertThat(Files.readString(output)).containsPattern("channel 2 .*kbit/s");
        assertThat(home.resolve("tiercast-0.3.0/systemd/tiercast-agent.service"))
                .exists();
        assertThat(home.resolve("tiercast-0.3.0/protocol/src/main/protobuf/tiercast/viewer.proto"))
                .exists();
    }

    private static String onFreePorts(String guide, Ports ports) {
        Map<String, String> free = new HashMap<>();
        for (int port : List.of(7100, 7101, 7102, 7110, 7111, 7112, 7120, 7121, 7122, 7500, 7510, 7600)) {
            free.put("127.0.0.1:" + port, ports.take().toString());
        }
        return Pattern.compile("127\\.0\\.0\\.1:\\d+").matcher(guide).replaceAll(address -> free.get(address.group()));
    }
}
