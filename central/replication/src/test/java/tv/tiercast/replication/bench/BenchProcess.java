package tv.tiercast.replication.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs one {@link BenchNode}, which ends by itself when its input closes. */
final class BenchProcess {
    private final Process process;
    private final Writer input;
    private final BufferedReader output;

    record Report(
            long commits, long p50Us, long p99Us, long maxUs, long gapUs, long takeovers, long served, long led) {}

    BenchProcess(Path folder, int id, List<String> peers) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@cli/src/dist/conf/common.options",
                "@cli/src/dist/conf/controller.options",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                BenchNode.class.getName(),
                folder.toString(),
                Integer.toString(id)));
        command.addAll(peers);
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        folder.resolve(id + ".log").toFile()))
                .start();
        input = process.outputWriter(UTF_8);
        output = process.inputReader(UTF_8);
    }

    Report setLoad(int perShardSecond, int entryBytes) throws IOException {
        input.write(perShardSecond + " " + entryBytes + "\n");
        input.flush();
        long[] n = Stream.of(output.readLine().split(" ", -1))
                .mapToLong(Long::parseLong)
                .toArray();
        return new Report(n[0], n[1], n[2], n[3], n[4], n[5], n[6], n[7]);
    }

    Duration cpu() {
        return process.info().totalCpuDuration().orElseThrow();
    }

    void signal(String name) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                .start()
                .waitFor();
    }

    void kill() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }
}
