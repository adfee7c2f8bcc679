package tv.tiercast.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the built {@code bin/tiercast} as a user would, with a home folder of its own. Closing it stops what is left. */
public final class Distribution implements AutoCloseable {
    public static final Path ROOT = Path.of(System.getProperty("tiercast.root"));
    public static final Path LAUNCHER = ROOT.resolve("cli/target/tiercast/bin/tiercast");

    private static final int PATIENCE_MINUTES = 5;

    private final Path home;
    private final List<Command> started = new ArrayList<>();

    public Distribution(Path home) {
        this.home = home;
    }

    /** Starts a command in the home folder. */
    public Command start(Object... arguments) throws IOException {
        List<String> words = new ArrayList<>(List.of(LAUNCHER.toString()));
        for (Object argument : arguments) {
            words.add(argument.toString());
        }
        return startProgram(words);
    }

    /** Starts any program in the home folder. */
    public Command startProgram(List<String> words) throws IOException {
        Path out = Files.createTempFile(home, "out", ".txt");
        Path err = Files.createTempFile(home, "err", ".txt");
        ProcessBuilder builder = new ProcessBuilder(words)
                .directory(home.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        builder.environment().put("XDG_CONFIG_HOME", home.toString());
        builder.environment().remove("TIERCAST_CLUSTER");
        if (Runtime.getRuntime().availableProcessors() <= 4) {
            // As the lab does: several nodes that optimise at once leave a small machine no core for their work.
            builder.environment()
                    .merge(
                            "TIERCAST_JAVA_OPTS",
                            "-XX:TieredStopAtLevel=1 -Dtiercast.noRehearsals=true",
                            (own, ours) -> ours + " " + own);
        }
        Command command = new Command(builder.start(), out, err);
        started.add(command);
        return command;
    }

    /** Runs a command that must succeed. */
    public Command run(Object... arguments) throws IOException, InterruptedException {
        return start(arguments).ends(0);
    }

    @Override
    public void close() {
        started.forEach(command -> command.process().destroy());
        started.forEach(command -> command.process().onExit().join());
    }

    public record Command(Process process, Path outFile, Path errFile) {
        public Command ends(int status) throws IOException, InterruptedException {
            assertThat(process.waitFor(PATIENCE_MINUTES, MINUTES)).as(all()).isTrue();
            assertThat(process.exitValue()).as(all()).isEqualTo(status);
            return this;
        }

        /** Waits until it has printed a match, on either stream. */
        public Matcher says(String regex) throws IOException, InterruptedException {
            long deadline = System.nanoTime() + MINUTES.toNanos(PATIENCE_MINUTES);
            while (true) {
                boolean alive = process.isAlive();
                Matcher match = Pattern.compile(regex).matcher(all());
                if (match.find()) {
                    return match;
                }
                assertThat(alive && System.nanoTime() < deadline)
                        .as("waiting for %s in:%n%s", regex, all())
                        .isTrue();
                Thread.sleep(100);
            }
        }

        public String all() throws IOException {
            return Files.readString(outFile) + Files.readString(errFile);
        }

        public JsonNode json() throws IOException {
            return new ObjectMapper().readTree(outFile.toFile());
        }
    }
}
