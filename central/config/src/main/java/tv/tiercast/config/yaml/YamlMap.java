package tv.tiercast.config.yaml;

import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.resolver.Resolver;
import tv.tiercast.config.field.Fields;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/** A YAML map whose errors name file and line. It reads nodes only, so a file cannot make it construct objects. */
public final class YamlMap implements Fields {
    private static final int MAX_MIB = 32;

    private final YamlValue self;
    private final Map<String, YamlValue> keys = new LinkedHashMap<>();
    private final Map<String, YamlValue> values = new LinkedHashMap<>();

    YamlMap(Path file, YamlValue self, List<NodeTuple> entries) {
        this.self = self;
        for (NodeTuple entry : entries) {
            YamlValue key = new YamlValue(file, "a key", entry.getKeyNode());
            YamlValue earlier = keys.put(key.text(), key);
            if (earlier != null) {
                throw key.error("'" + key.text() + "' is already given on line " + earlier.line());
            }
            values.put(key.text(), new YamlValue(file, "'" + key.text() + "'", entry.getValueNode()));
        }
    }

    /** Reads a UTF-8 file of at most 32 MiB. An empty file is an empty map. */
    public static YamlMap load(Path file) {
        return parse(file, TextFile.read(file, MAX_MIB));
    }

    /** Reads text as if it were in {@code file}, which names it in errors and anchors its relative paths. */
    public static YamlMap parse(Path file, String text) {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(MAX_MIB << 20);
        options.setMaxAliasesForCollections(100_000);
        try {
            Node root = new Composer(new ParserImpl(new ShortLookahead(file, text), options), new Resolver(), options)
                    .getSingleNode();
            return root == null ? parse(file, "{}") : new YamlValue(file, "the file", root).map();
        } catch (MarkedYAMLException e) {
            Mark at = e.getProblemMark();
            Mark from = e.getContextMark();
            String context = from == null ? "" : " (" + e.getContext() + " from line " + (from.getLine() + 1) + ")";
            throw BadInputException.at(file, at == null ? 1 : at.getLine() + 1, e.getProblem() + context);
        } catch (YAMLException e) {
            throw new BadInputException(file + ": " + e.getMessage(), e);
        }
    }

    /** Refuses any other key. Returns this map. */
    public YamlMap allow(String... known) {
        return allow(List.of(known));
    }

    public YamlMap allow(Collection<String> known) {
        keys.forEach((name, key) -> {
            if (!known.contains(name)) {
                // In braces, YAML reads 1,000 as the value 1 and the key 000.
                String hint = name.matches("\\d{1,3}") ? " (write a number with no comma in it)" : "";
                throw key.error("unknown key " + Written.quoted(name) + hint + "; the keys here are "
                        + String.join(", ", known));
            }
        });
        return this;
    }

    /** In the file's order. */
    public List<String> keys() {
        return List.copyOf(keys.keySet());
    }

    @Override
    public boolean has(String key) {
        return values.containsKey(key);
    }

    public Optional<YamlValue> get(String key) {
        return Optional.ofNullable(values.get(key));
    }

    public YamlValue require(String key) {
        return get(key).orElseThrow(() -> error("'" + key + "' is missing"));
    }

    @Override
    public String text(String key) {
        return require(key).text();
    }

    @Override
    public int integer(String key, int min, int max) {
        return require(key).integer(min, max);
    }

    @Override
    public double number(String key, double min, double max) {
        return require(key).number(min, max);
    }

    @Override
    public double quantity(String key, double min, double max) {
        return require(key).quantity(min, max);
    }

    @Override
    public <T> T parse(String key, Function<String, T> parser) {
        return require(key).parse(parser);
    }

    @Override
    public String text(String key, String otherwise) {
        return get(key).map(YamlValue::text).orElse(otherwise);
    }

    public int integer(String key, int otherwise, int min, int max) {
        return get(key).map(value -> value.integer(min, max)).orElse(otherwise);
    }

    @Override
    public double number(String key, double otherwise, double min, double max) {
        return get(key).map(value -> value.number(min, max)).orElse(otherwise);
    }

    @Override
    public boolean bool(String key, boolean otherwise) {
        return get(key).map(YamlValue::bool).orElse(otherwise);
    }

    /** Empty if the key is absent. */
    public YamlMap map(String key) {
        return get(key).map(YamlValue::map).orElseGet(() -> new YamlMap(Path.of(""), self, List.of()));
    }

    /** Empty if the key is absent. */
    public List<YamlValue> list(String key) {
        return get(key).map(YamlValue::list).orElse(List.of());
    }

    /** An error at the line where this map starts, for the caller to throw. */
    @Override
    public BadInputException error(String message) {
        return self.error(message);
    }
}
