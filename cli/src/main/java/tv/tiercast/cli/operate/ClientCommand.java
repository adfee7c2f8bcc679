package tv.tiercast.cli.operate;

import com.google.protobuf.Message;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.api.wire.Staleness;
import tv.tiercast.cli.Screen;

/** A command that talks to a running cluster, and prints for people or as JSON. */
abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster;

    @Option(names = "--json", description = "Print one JSON value and nothing else.")
    boolean json;

    @Spec
    CommandSpec spec;

    /** Returns the exit status. */
    abstract int run(OperatorClient client);

    OperatorClient connect() {
        return cluster.client();
    }

    @Override
    public final Integer call() {
        OperatorClient.preload();
        try (OperatorClient client = connect()) {
            return run(client);
        }
    }

    /** Prints the answer, and returns the exit status of success. */
    <M extends Message> int show(M answer, BiConsumer<M, Screen> forPeople) {
        if (Staleness.isMarked(answer)) {
            progress("warning: no quorum could confirm the cluster's settings, so this may be out of date");
        }
        Screen screen = new Screen();
        if (!json) {
            forPeople.accept(answer, screen);
        }
        PrintWriter out = spec.commandLine().getOut();
        out.print(json ? JsonWriter.pretty(answer) + "\n" : screen.toString());
        out.flush();
        return 0;
    }

    void progress(String line) {
        spec.commandLine().getErr().println(line);
    }
}
