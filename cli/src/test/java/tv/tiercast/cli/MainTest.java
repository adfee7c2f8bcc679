package tv.tiercast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
    private final Writer out = Writer.nullWriter();
    private final StringWriter err = new StringWriter();

    @Test
    void aCommandWhoseOutputCannotBeWrittenFails() throws IOException {
        out.close();
        assertThat(run("--version")).isEqualTo(1);
        assertThat(err.toString()).contains("its output could not be written");
    }

    @Test
    void anErrorPassesNoneOfAFilesControlCharactersOn(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("network.yaml"), "\"\\e[2Jsites\": 1");
        assertThat(run("config", "validate", file.toString())).isEqualTo(2);
        assertThat(err.toString()).contains("?[2Jsites").doesNotContain("\u001b");
    }

    private int run(String... arguments) {
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err, true))
                .execute(arguments);
    }
}
