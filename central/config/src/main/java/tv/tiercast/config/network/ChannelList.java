package tv.tiercast.config.network;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/**
 * An operator's M3U list. It gives names, numbers and addresses; the network file says what each entry carries. Lists
 * are made for players, so an entry that cannot be used is named and left out.
 */
final class ChannelList {
    private static final int MAX_MIB = 8;
    private static final int MAX_LINE_CHARS = 10_000;
    private static final String GROUP = "#EXTGRP:";
    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();
    private static final CharMatcher BETWEEN_WORDS = CharMatcher.anyOf(" -\u2013|:,/");

    /** A channel, and the line of its first entry. */
    record Channel(ChannelConfig config, int line) {}

    private record Draft(List<ListEntry> entries, SortedMap<Integer, TierConfig> tiers) {
        ListEntry first() {
            return entries.get(0);
        }

        /** An entry's own name may be that of its tier, such as "Sport HD", so several give the words that they share. */
        String name() {
            List<String> shared = new ArrayList<>(WORDS.splitToList(first().name()));
            entries.forEach(entry -> shared.retainAll(WORDS.splitToList(entry.name())));
            String name = BETWEEN_WORDS.trimFrom(String.join(" ", shared));
            return name.isEmpty() || entries.size() == 1 ? first().name() : name;
        }
    }

    private final Path file;
    private final Consumer<String> warnings;
    private final ListTiers rules;
    private final AddressPlan addresses = new AddressPlan(true);
    private final Map<Integer, Draft> byNumber = new LinkedHashMap<>();

    /** @param tiers the network file's {@code list_tiers} */
    ChannelList(Path file, List<YamlValue> tiers, List<String> devices, Consumer<String> warnings) {
        this.file = file;
        this.warnings = warnings;
        this.rules = new ListTiers(tiers, devices);
    }

    static boolean isOne(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).matches(".*\\.m3u8?");
    }

    /**
     * The channel of each entry that has a multicast address. One without a number takes the next that the list leaves free, even if
     * the network then leaves it out, so the numbers rest on the list alone and are the same for a relay.
     */
    Map<ListEntry, Integer> numbered() {
        Map<ListEntry, Integer> numbers = new LinkedHashMap<>();
        List<ListEntry> entries = entries();
        Set<Integer> taken = entries.stream().map(ChannelList::number).collect(Collectors.toSet());
        int free = 1;
        for (ListEntry entry : entries) {
            while (taken.contains(free)) {
                free++;
            }
            if (number(entry) == 0 && !entry.number().isEmpty()) {
                warn(
                        entry,
                        Written.quoted(entry.name()) + " gets number " + free + ", as " + Written.quoted(entry.number())
                                + " is not from 1 to " + Ledger.MAX_CHANNEL);
            }
            numbers.put(entry, number(entry) == 0 ? free++ : number(entry));
        }
        if (taken.contains(0)) {
            warnings.accept(
                    file + ": entries without tvg-chno are numbered in order, so a new one renumbers those after it");
        }
        return numbers;
    }

    /** Entries with one number are tiers of one channel. */
    List<Channel> read() {
        numbered().forEach((entry, number) -> add(entry, number, GroupAddress.parse(entry.address())));
        if (byNumber.isEmpty()) {
            throw error(1, "the list has no multicast channel that can be used");
        }
        Set<String> names = new HashSet<>();
        List<Channel> channels = new ArrayList<>();
        byNumber.forEach((number, draft) -> {
            String name = draft.name();
            channels.add(new Channel(
                    ChannelConfig.newBuilder()
                            .setNumber(number)
                            .setName(names.add(name) ? name : name + " (" + number + ")")
                            .setComplexity(1)
                            .addAllTiers(draft.tiers().values())
                            .build(),
                    draft.first().line()));
        });
        return channels;
    }

    BadInputException error(int line, String problem) {
        return BadInputException.at(file, line, problem);
    }

    private void add(ListEntry entry, int number, GroupAddress address) {
        TierConfig tier = rules.of(entry, doubt -> warn(entry, doubt))
                .map(rule -> address.setIn(rule.toBuilder()).build())
                .orElseThrow(() -> error(
                        entry.line(),
                        "a list does not say what " + Written.quoted(entry.name())
                                + " costs. Say it in the network file, such as"
                                + " 'list_tiers: [{kbps: 8000, height: 1080, fps: 25, codec: h264}]'"));
        Draft draft = byNumber.getOrDefault(number, new Draft(new ArrayList<>(), new TreeMap<>()));
        if (draft.tiers().containsKey(tier.getKbps())) {
            leaveOut(entry, "an earlier entry has the same number, and the same rate from 'list_tiers'");
            return;
        }
        try {
            addresses.add(
                    ChannelConfig.newBuilder()
                            .setName(entry.name())
                            .addTiers(tier)
                            .build(),
                    later -> {});
            draft.tiers().put(tier.getKbps(), tier);
            draft.entries().add(entry);
            byNumber.put(number, draft);
        } catch (BadInputException e) {
            leaveOut(entry, String.valueOf(e.getMessage()));
        }
    }

    /** Those that have a multicast address, in their order. */
    private List<ListEntry> entries() {
        List<ListEntry> entries = new ArrayList<>();
        String info = "";
        String group = "";
        int line = 0;
        int infoLine = 0;
        for (String text :
                TextFile.read(file, MAX_MIB).lines().map(String::strip).toList()) {
            line++;
            if (text.length() > MAX_LINE_CHARS) {
                throw error(line, "a line may have at most " + MAX_LINE_CHARS + " characters");
            } else if (hasTag(text, "#EXTINF")) {
                leaveOutUnfinished(infoLine, info);
                info = text;
                infoLine = line;
            } else if (hasTag(text, GROUP)) {
                group = text.substring(GROUP.length());
            } else if (!text.isEmpty() && !text.startsWith("#")) {
                ListEntry entry = ListEntry.parse(line, info, group, text);
                try {
                    GroupAddress unused = GroupAddress.parse(entry.address());
                    entries.add(entry);
                } catch (BadInputException e) {
                    // The address is not quoted: that of a unicast stream often holds a password.
                    leaveOut(entry, "its address is not a multicast IPv4 group and port, such as rtp://239.1.2.3:5004");
                }
                info = "";
                group = "";
            }
        }
        leaveOutUnfinished(infoLine, info);
        return entries;
    }

    private void leaveOutUnfinished(int line, String info) {
        if (!info.isEmpty()) {
            leaveOut(ListEntry.parse(line, info, "", ""), "no address follows it");
        }
    }

    private static boolean hasTag(String line, String tag) {
        return line.regionMatches(true, 0, tag, 0, tag.length());
    }

    /** 0 if it has none that can be used. */
    private static int number(ListEntry entry) {
        int number = entry.number().matches("\\d{1,9}") ? Integer.parseInt(entry.number()) : 0;
        return number > Ledger.MAX_CHANNEL ? 0 : number;
    }

    private void leaveOut(ListEntry entry, String cause) {
        warn(entry, "left out " + Written.quoted(entry.name()) + ": " + cause);
    }

    private void warn(ListEntry entry, String text) {
        warnings.accept(file + ":" + entry.line() + ": " + text);
    }
}
