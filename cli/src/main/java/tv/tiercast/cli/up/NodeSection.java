package tv.tiercast.cli.up;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import tv.tiercast.cli.Main;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;

/** A node's part of a site's file. Its keys are the flags of the node's command, so a new flag needs nothing here. */
final class NodeSection {
    private static final String JAVA_OPTIONS = "java_options";
    private static final Set<String> OTHER_JOBS = Set.of("help", "version", "config", "rejoin", "withdraw");

    private final NodeKind kind;
    private final YamlMap section;
    private final CommandLine parser;
    private final Map<String, List<String>> values = new TreeMap<>();

    NodeSection(NodeKind kind, YamlMap section) {
        this.kind = kind;
        this.section = section;
        this.parser = Main.commandLine(UnaryOperator.identity(), kind.word());
        Map<String, OptionSpec> options = new TreeMap<>();
        parser.getSubcommands().values().stream()
                .flatMap(command -> command.getCommandSpec().options().stream())
                .forEach(option -> options.put(option.longestName().substring(2).replace('-', '_'), option));
        options.keySet().removeAll(OTHER_JOBS);
        section.allow(Stream.concat(options.keySet().stream(), Stream.of(JAVA_OPTIONS))
                .toList());
        options.forEach((key, option) -> section.get(key).ifPresent(given -> values.put(key, wordsOf(option, given))));
    }

    /** Supplies a key that the file leaves out. */
    NodeSection orElse(String key, List<?> usual) {
        values.putIfAbsent(key, usual.stream().map(Object::toString).toList());
        return this;
    }

    List<String> get(String key) {
        return values.getOrDefault(key, List.of());
    }

    List<NodeLaunch> launches() {
        List<String> arguments = new ArrayList<>(List.of(kind.word()));
        values.forEach((key, words) -> words.forEach(word -> arguments.add("--" + key.replace('_', '-') + "=" + word)));
        try {
            parser.parseArgs(arguments.toArray(String[]::new));
        } catch (CommandLine.ParameterException e) {
            throw section.error("the " + kind.word() + " would not start: " + e.getMessage());
        }
        return kind.processNames().stream()
                .map(name -> new NodeLaunch(name, kind, arguments, section.text(JAVA_OPTIONS, "")))
                .toList();
    }

    private static List<String> wordsOf(OptionSpec option, YamlValue given) {
        if (option.typeInfo().isBoolean()) {
            return List.of(Boolean.toString(given.bool()));
        }
        return (option.isMultiValue() ? given.oneOrMore() : List.of(given))
                .stream()
                        .map(each -> isPath(option, each) ? each.path().toString() : each.text())
                        .toList();
    }

    /** As in a shell, a program's bare name is looked up in PATH. */
    private static boolean isPath(OptionSpec option, YamlValue given) {
        return option.auxiliaryTypes()[0] == Path.class
                || (option.paramLabel().equals("PROGRAM") && given.text().contains("/"));
    }
}
