package tv.tiercast.cli.up;

import java.io.File;
import java.util.List;
import java.util.stream.Stream;

/** One process that a site's file asks for. Its arguments begin with its command. */
record NodeLaunch(String name, NodeKind kind, List<String> arguments, String javaOptions) {
    /** A node reads some of these only at its start. */
    Stream<File> namedFiles() {
        return arguments.stream()
                .map(argument -> new File(argument.substring(argument.indexOf('=') + 1)))
                .filter(file -> file.isAbsolute() && file.isFile());
    }

    /** For a forwarder: the command that repeats its upstream joins while it is down. */
    NodeLaunch rejoin() {
        return new NodeLaunch(
                "rejoin",
                kind,
                Stream.concat(arguments.stream(), Stream.of("--rejoin")).toList(),
                "");
    }
}
