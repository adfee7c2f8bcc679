package tv.tiercast.config.network;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tv.tiercast.config.field.Fields;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Row;
import tv.tiercast.config.table.Table;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** A network file's sites: a list, or the name of a table. */
final class SiteSection {
    private static final List<String> FIELDS = List.of("site", "name", "region", "uplink_mbps", "tv_share");
    private static final double MAX_UPLINK_MBPS = NetworkCheck.MAX_UPLINK_KBPS / 1000.0;
    private static final double LEAST = 0.001;

    private final Map<String, String> firstSpellings = new HashMap<>();

    private SiteSection() {}

    /** The sink takes each site, and the place that it came from. */
    static void read(YamlValue sites, BiConsumer<SiteConfig, Fields> sink, Consumer<String> warnings) {
        SiteSection section = new SiteSection();
        if (sites.isList()) {
            for (YamlValue item : sites.list()) {
                YamlMap entry = item.map().allow(FIELDS);
                SiteSet numbers = entry.parse("site", SiteSection::numbers);
                SiteConfig.Builder site = section.site(entry);
                numbers.stream()
                        .forEach(number -> sink.accept(site.setId(number).build(), entry));
            }
            return;
        }
        Table table =
                Table.open(NetworkFile.existing(sites), new Headings(List.of("site", "uplink_mbps"), FIELDS), warnings);
        List<Row> rows = new ArrayList<>();
        table.forEach(row -> {
            rows.add(row);
            sink.accept(
                    section.site(row)
                            .setId(row.integer("site", 0, SiteSet.MAX_SITE))
                            .build(),
                    row);
        });
        if (rows.isEmpty()) {
            throw table.error("the table has no sites");
        }
        gap(rows, "tv_share", "write 1 where TV may use the whole uplink").ifPresent(error -> {
            throw error;
        });
        gap(rows, "region", "no region's budget will reach them, so undo any merged cells, or write - for no region")
                .ifPresent(error -> warnings.accept(String.valueOf(error.getMessage())));
        if (!rows.get(0).has("tv_share") && table.columns().contains("tv_share")) {
            warnings.accept(
                    String.valueOf(table.error("tv_share is empty in every row, so TV may use each whole uplink")
                            .getMessage()));
        }
    }

    /** Says where a column is empty, if it is filled elsewhere. A spreadsheet saves merged cells that way. */
    private static Optional<BadInputException> gap(List<Row> rows, String column, String advice) {
        List<Row> empty = rows.stream().filter(row -> !row.has(column)).toList();
        if (empty.isEmpty() || empty.size() == rows.size()) {
            return Optional.empty();
        }
        return Optional.of(empty.get(0)
                .error(column + " is empty here"
                        + (empty.size() == 1 ? "" : " and in " + (empty.size() - 1) + " more rows")
                        + ", while other sites have one; " + advice));
    }

    private static SiteSet numbers(String text) {
        if (text.contains(",") && Written.isAmbiguous(text, SiteSet.MAX_SITE)) {
            throw new BadInputException(
                    "site '" + text + "' is ambiguous: write one number with no comma, or two with a space after it");
        }
        return SiteSet.parse(text);
    }

    private SiteConfig.Builder site(Fields fields) {
        String region = fields.text("region", "");
        String key = Regions.key(region);
        return SiteConfig.newBuilder()
                .setName(fields.text("name", ""))
                .setRegion(key.isEmpty() ? region : firstSpellings.computeIfAbsent(key, unseen -> region))
                .setUplinkKbps(Math.round(fields.quantity("uplink_mbps", LEAST, MAX_UPLINK_MBPS) * 1000))
                .setTvShare(fields.number("tv_share", 1, LEAST, 1));
    }
}
