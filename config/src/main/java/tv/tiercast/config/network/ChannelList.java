package tv.tiercast.config.network;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/** An operator's M3U list. It gives names, numbers and addresses; the network file says what each entry carries. */
final class ChannelList {
    private static final int MAX_MIB = 8;
    private static final int MAX_LINE_CHARS = 10_000;
    private static final Pattern INFO = Pattern.compile("#EXTINF:((?:[^\",]++|\"[^\"]*+\")*+),(.*)");
    private static final Pattern ATTRIBUTE = Pattern.compile("(?<![\\w-])([\\w-]++)=(?:\"([^\"]*)\"|(\\S+))");
    private static final Pattern UNICAST = Pattern.compile("(?i)(?!rtp:|udp:|igmp:)[a-z]+://(?![^/]+/(rtp|udp)/).*");

    /** A channel, and the line of its first entry. */
    record Channel(ChannelConfig config, int line) {}

    private record Entry(int line, String name, Map<String, String> attributes, GroupAddress address) {
        String number() {
            return attributes.getOrDefault("tvg-chno", attributes.getOrDefault("channel-number", ""));
        }

        String words() {
            return name + " " + attributes.getOrDefault("group-title", "")
                    + ("true".equals(attributes.get("radio")) ? " radio" : "");
        }
    }

    private record Rule(Pattern match, TierConfig tier) {}

    private final Path file;
    private final Consumer<String> warnings;
    private final List<Rule> rules = new ArrayList<>();

    /** @param tiers the network file's {@code list_tiers} */
    ChannelList(Path file, List<YamlValue> tiers, List<String> devices, Consumer<String> warnings) {
        this.file = file;
        this.warnings = warnings;
        for (YamlValue written : tiers) {
            YamlMap rule = written.map()
                    .allow("match", "kbps", "height", "fps", "codec", "width", "interlaced", "hdr", "scores");
            String match = rule.has("match") ? "(?iuU)(?<!\\w)" + Pattern.quote(rule.text("match")) + "(?!\\w)" : "";
            rules.add(new Rule(
                    Pattern.compile(match),
                    TierFields.finish(ChannelSection.tier(rule, OptionalDouble.empty()), devices)));
        }
    }

    static boolean isOne(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).matches(".*\\.m3u8?");
    }

    /** Entries with one number are tiers of one channel. One without a number takes the next that the list leaves free. */
    List<Channel> read() {
        List<Entry> entries = entries();
        Set<Integer> taken = new HashSet<>();
        entries.stream().filter(entry -> !entry.number().isEmpty()).forEach(entry -> taken.add(number(entry)));
        Map<Integer, List<Entry>> byNumber = new LinkedHashMap<>();
        int free = 1;
        for (Entry entry : entries) {
            while (entry.number().isEmpty() && !taken.add(free)) {
                free++;
            }
            byNumber.computeIfAbsent(entry.number().isEmpty() ? free : number(entry), number -> new ArrayList<>())
                    .add(entry);
        }
        if (entries.stream().anyMatch(entry -> entry.number().isEmpty())) {
            warnings.accept(
                    file + ": entries without tvg-chno are numbered in order, so a new one renumbers those after it");
        }
        Set<String> names = new HashSet<>();
        List<Channel> channels = new ArrayList<>();
        byNumber.forEach((number, own) -> {
            String name = own.get(0).name();
            channels.add(new Channel(
                    ChannelConfig.newBuilder()
                            .setNumber(number)
                            .setName(names.add(name) ? name : name + " (" + number + ")")
                            .setComplexity(1)
                            .addAllTiers(tiers(own))
                            .build(),
                    own.get(0).line()));
        });
        return channels;
    }

    private List<TierConfig> tiers(List<Entry> entries) {
        Map<Integer, TierConfig> byRate = new HashMap<>();
        for (Entry entry : entries) {
            TierConfig tier = rules.stream()
                    .filter(rule -> rule.match().matcher(entry.words()).find())
                    .map(rule -> entry.address().setIn(rule.tier().toBuilder()).build())
                    .findFirst()
                    .orElseThrow(() -> error(
                            entry.line(),
                            "a list does not say what " + Written.quoted(entry.name())
                                    + " costs. Say it in the network file, such as"
                                    + " 'list_tiers: [{kbps: 8000, height: 1080, fps: 25, codec: h264}]'"));
            if (byRate.putIfAbsent(tier.getKbps(), tier) != null) {
                throw error(entry.line(), "an earlier entry has the same number, and the same rate from 'list_tiers'");
            }
        }
        return byRate.values().stream()
                .sorted(Comparator.comparingInt(TierConfig::getKbps))
                .toList();
    }

    private List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        String info = "";
        int line = 0;
        for (String text :
                TextFile.read(file, MAX_MIB).lines().map(String::strip).toList()) {
            line++;
            if (text.length() > MAX_LINE_CHARS) {
                throw error(line, "a line may have at most " + MAX_LINE_CHARS + " characters");
            } else if (text.startsWith("#EXTINF")) {
                info = text;
            } else if (!text.isEmpty() && !text.startsWith("#")) {
                if (UNICAST.matcher(text).matches()) {
                    warnings.accept(file + ":" + line + ": left out, as it is not multicast");
                } else {
                    entries.add(entry(line, info, text));
                }
                info = "";
            }
        }
        if (entries.isEmpty()) {
            throw error(1, "the list has no multicast channel");
        }
        return entries;
    }

    private Entry entry(int line, String info, String address) {
        Matcher parts = INFO.matcher(info);
        if (!parts.matches()) {
            throw error(line, "this address needs a line such as '#EXTINF:-1 tvg-chno=\"1\",Name' before it");
        }
        Map<String, String> attributes = new HashMap<>();
        ATTRIBUTE
                .matcher(parts.group(1))
                .results()
                .forEach(each -> attributes.put(
                        each.group(1).toLowerCase(Locale.ROOT),
                        each.group(each.group(2) != null ? 2 : 3).strip()));
        String name = parts.group(2).isBlank()
                ? attributes.getOrDefault("tvg-name", "")
                : parts.group(2).strip();
        try {
            return new Entry(line, name, attributes, GroupAddress.parse(address));
        } catch (BadInputException e) {
            throw error(line, String.valueOf(e.getMessage()));
        }
    }

    private int number(Entry entry) {
        int number = entry.number().matches("\\d{1,9}") ? Integer.parseInt(entry.number()) : 0;
        if (number < 1 || number > Ledger.MAX_CHANNEL) {
            throw error(
                    entry.line(),
                    "a channel's number must be 1 to " + Ledger.MAX_CHANNEL + ", not "
                            + Written.quoted(entry.number()));
        }
        return number;
    }

    BadInputException error(int line, String problem) {
        return BadInputException.at(file, line, problem);
    }
}
