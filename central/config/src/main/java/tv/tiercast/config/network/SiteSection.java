package tv.tiercast.config.network;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tv.tiercast.config.field.Fields;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Row;
import tv.tiercast.config.table.Table;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.lineup.Regions;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** A network file's sites: a list, or the name of a table. */
final class SiteSection {
    private static final List<String> FIELDS = List.of("site", "name", "region", "uplink_mbps", "tv_share");
    static final double MAX_UPLINK_MBPS = NetworkCheck.MAX_UPLINK_KBPS / 1000.0;
    static final double LEAST = 0.001;

    private final Map<String, String> firstSpellings = new HashMap<>();

    private SiteSection() {}

    /** The sink takes each site, and the place that it came from. */
    static void read(YamlValue sites, BiConsumer<SiteConfig, Fields> sink, Consumer<String> warnings) {
        SiteSection section = new SiteSection();
        if (sites.isList()) {
            for (YamlValue item : sites.list()) {
                YamlMap entry = item.map()
                        .allow(Stream.concat(FIELDS.stream(), Stream.of("links"))
                                .toList());
                SiteSet numbers = entry.parse("site", SiteSection::numbers);
                SiteConfig.Builder site = section.site(entry).addAllLinks(LinkSection.read(entry.list("links")));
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
        requireAllSharesOrNone(rows);
        requireNoMergedRegions(rows);
        if (!rows.get(0).has("tv_share") && table.columns().contains("tv_share")) {
            warnings.accept(
                    String.valueOf(table.error("tv_share is empty in every row, so TV may use each whole uplink")
                            .getMessage()));
        }
    }

    private static void requireAllSharesOrNone(List<Row> rows) {
        List<Row> empty = rows.stream().filter(row -> !row.has("tv_share")).toList();
        if (!empty.isEmpty() && empty.size() < rows.size()) {
            throw empty.get(0)
                    .error("tv_share is empty here"
                            + (empty.size() == 1 ? "" : " and in " + (empty.size() - 1) + " more rows")
                            + ", while other sites have one; write 1 where TV may use the whole uplink");
        }
    }

    /** A spreadsheet saves merged cells as the first one and empty ones below it, whose sites a region's cut would miss. */
    private static void requireNoMergedRegions(List<Row> rows) {
        for (int row = 1; row < rows.size(); row++) {
            Row above = rows.get(row - 1);
            if (!rows.get(row).has("region")
                    && !Regions.key(above.text("region", "")).isEmpty()) {
                throw rows.get(row)
                        .error("region is empty below " + above.quoted("region")
                                + ", as a merged cell would be; write it in every row, or - for no region");
            }
        }
    }

    static SiteSet numbers(String text) {
        if (text.contains(",") && Written.isAmbiguous(text, SiteSet.MAX_SITE)) {
            throw new BadInputException(
                    "site '" + text + "' is ambiguous: write one number with no comma, or two with a space after it");
        }
        return SiteSet.parse(text);
    }

    private SiteConfig.Builder site(Fields fields) {
        String region = Written.noDitto(fields, "region", fields.text("region", ""));
        String key = Regions.key(region);
        return SiteConfig.newBuilder()
                .setName(fields.text("name", ""))
                .setRegion(key.isEmpty() ? region : firstSpellings.computeIfAbsent(key, unseen -> region))
                .setUplinkKbps(Math.round(fields.quantity("uplink_mbps", LEAST, MAX_UPLINK_MBPS) * 1000))
                .setTvShare(fields.number("tv_share", 1, LEAST, 1));
    }
}
