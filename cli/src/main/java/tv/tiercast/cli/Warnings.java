package tv.tiercast.cli;

import java.io.PrintWriter;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;

/** Prints what a reader found doubtful in a file. It goes to standard error, so that JSON output stays one value. */
public final class Warnings implements Consumer<String> {
    private final PrintWriter err;

    public Warnings(CommandSpec spec) {
        this.err = spec.commandLine().getErr();
    }

    @Override
    public void accept(String warning) {
        err.println("tiercast: warning: " + warning.replaceAll("\\p{Cc}", " "));
        err.flush();
    }
}
