package tv.tiercast.config.network;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.ChannelPackage;
import tv.tiercast.protocol.ticket.PackageNames;

/** The packages of a network file. Each lists channels by name, by number or by a range of numbers. */
final class PackageSection {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,5})(?:\\s*-\\s*(\\d{1,5}))?");

    private final Map<String, Integer> byName = new HashMap<>();
    private final NavigableSet<Integer> numbers = new TreeSet<>();

    PackageSection(List<ChannelConfig> channels) {
        channels.forEach(channel -> byName.put(channel.getName(), channel.getNumber()));
        numbers.addAll(byName.values());
    }

    List<ChannelPackage> read(YamlMap section) {
        List<ChannelPackage> packages = new ArrayList<>();
        for (String name : section.keys()) {
            YamlValue listed = section.require(name);
            ChannelPackage.Builder each = ChannelPackage.newBuilder();
            NetworkFile.located(listed::error, () -> each.setName(PackageNames.of(name)));
            listed.oneOrMore().stream()
                    .flatMap(entry -> channelsOf(entry).stream())
                    .distinct()
                    .sorted()
                    .forEach(each::addChannels);
            packages.add(each.build());
        }
        return packages;
    }

    /** A number comes before a channel that is named like one. A range may have gaps. */
    private Set<Integer> channelsOf(YamlValue entry) {
        Matcher range = RANGE.matcher(entry.text());
        if (range.matches()) {
            int first = Integer.parseInt(range.group(1));
            int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
            Set<Integer> within = first <= last ? numbers.subSet(first, true, last, true) : Set.of();
            if (!within.isEmpty()) {
                return within;
            }
        }
        Integer named = byName.get(entry.text());
        if (named == null) {
            throw entry.error("there is no channel " + Written.quoted(entry.text())
                    + "; a package is a list of names, numbers and ranges, such as [news, 7, 10-19]");
        }
        return Set.of(named);
    }
}
