package tv.tiercast.config.table;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;

/** A catalog with one row per tier, as docs/configuration.md describes it. */
public final class CatalogTable {
    private static final String SCORE = "score_";

    /**
     * A channel, whose tiers have address 0 where the table gives none.
     *
     * @param row its first, for later errors
     */
    public record Channel(ChannelConfig config, Row row) {}

    private record Entry(ChannelConfig.Builder channel, SortedMap<Integer, TierConfig> tiers, Row row) {}

    private final Map<String, String> deviceByColumn = new LinkedHashMap<>();
    private final Map<String, Entry> byName = new LinkedHashMap<>();
    private final Map<Integer, String> nameByNumber = new HashMap<>();
    private final boolean numbered;

    private CatalogTable(Table table, Collection<String> devices) {
        numbered = table.columns().contains("number");
        devices.forEach(device -> deviceByColumn.put(scoreColumn(device), device));
        for (String column : table.columns()) {
            if (column.startsWith(SCORE) && !deviceByColumn.containsKey(column)) {
                throw table.error(
                        "column " + column + " names no device; the devices are " + String.join(", ", devices));
            }
        }
    }

    /** Without a {@code number} column, channels are numbered from 1 in the order in which they first appear. */
    public static List<Channel> read(Path file, Collection<String> devices, Consumer<String> warnings) {
        List<String> optional = new ArrayList<>(TierFields.NAMES);
        optional.addAll(List.of("complexity", "number"));
        devices.forEach(device -> optional.add(scoreColumn(device)));
        Table table = Table.open(
                file, new Headings(List.of("channel", "kbps", "height", "fps", "codec"), optional), warnings);
        CatalogTable catalog = new CatalogTable(table, devices);
        table.forEach(catalog::add);
        if (catalog.byName.isEmpty()) {
            throw table.error("the catalog has no tiers");
        }
        List<Channel> channels = new ArrayList<>();
        for (Entry entry : catalog.byName.values()) {
            channels.add(new Channel(
                    entry.channel().addAllTiers(entry.tiers().values()).build(), entry.row()));
        }
        return channels;
    }

    private void add(Row row) {
        Entry entry = byName.computeIfAbsent(row.text("channel").toLowerCase(Locale.ROOT), name -> begin(row));
        ChannelConfig.Builder channel = entry.channel();
        String earlier =
                " for channel " + channel.getName() + " in line " + entry.row().line();
        if (complexity(row, channel.getComplexity()) != channel.getComplexity()) {
            throw row.error("complexity was " + channel.getComplexity() + earlier);
        }
        if (row.has("number") && number(row) != channel.getNumber()) {
            throw row.error("number was " + channel.getNumber() + earlier);
        }
        TierConfig tier = tier(row);
        if (entry.tiers().put(tier.getKbps(), tier) != null) {
            throw row.error("channel " + channel.getName() + " already has a tier of " + tier.getKbps() + " kbit/s");
        }
        if (entry.tiers().size() > Ladder.MAX_TIERS) {
            throw row.error("channel " + channel.getName() + " has more than " + Ladder.MAX_TIERS + " tiers");
        }
    }

    private Entry begin(Row row) {
        int number = numbered ? number(row) : byName.size() + 1;
        if (number > Ledger.MAX_CHANNEL) {
            throw row.error("a catalog may have at most " + Ledger.MAX_CHANNEL + " channels");
        }
        String other = nameByNumber.put(number, row.text("channel"));
        if (other != null) {
            throw row.error("number " + number + " is already channel " + other + "'s");
        }
        return new Entry(
                ChannelConfig.newBuilder()
                        .setNumber(number)
                        .setName(row.text("channel"))
                        .setComplexity(complexity(row, 1)),
                new TreeMap<>(),
                row);
    }

    private TierConfig tier(Row row) {
        TierConfig.Builder tier = TierFields.read(row, OptionalDouble.empty());
        deviceByColumn.forEach((column, device) -> {
            if (row.has(column)) {
                tier.putScores(device, row.number(column, 1, 5));
            }
        });
        if (tier.getHeight() > 0 && Codec.named(tier.getCodec()) == null && tier.getScoresCount() == 0) {
            throw row.error("codec must be h264 or hevc, not " + row.quoted("codec")
                    + "; any other needs measured scores, in columns such as score_tv");
        }
        return TierFields.finish(tier, deviceByColumn.values());
    }

    private static String scoreColumn(String device) {
        return SCORE + device.toLowerCase(Locale.ROOT);
    }

    private static int number(Row row) {
        return row.integer("number", 1, Ledger.MAX_CHANNEL);
    }

    private static double complexity(Row row, double otherwise) {
        return row.number("complexity", otherwise, 0.01, 100);
    }
}
