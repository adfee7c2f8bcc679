package tv.tiercast.config.network;

import com.google.common.base.Joiner;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.CodecRule;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;

/** Writes a configuration as one self-contained network file, which reads back to the same. */
public final class NetworkExport {
    private NetworkExport() {}

    public static String toYaml(NetworkConfig network) {
        Map<String, Object> minScore = new LinkedHashMap<>();
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            minScore.put(
                    Priorities.label(Priorities.ofRank(rank)),
                    network.getPolicy().getMinScore(rank));
        }
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("min_score", minScore);
        root.put("max_groups", network.getPolicy().getMaxGroups());
        root.put("loss_events_constant", network.getPolicy().getLossEventsConstant());
        putUnless(false, root, "require_addresses", network.getPolicy().getRequireAddresses());
        putUnless(
                List.of(),
                root,
                "joins_may_park",
                new ArrayList<>(network.getPolicy().getJoinsMayParkList()));
        Map<String, Object> portMbps = new TreeMap<>();
        network.getPolicy().getPortKbpsMap().forEach((pattern, kbps) -> portMbps.put(pattern, kbps / 1000.0));
        putUnless(Map.of(), root, "port_mbps", portMbps);
        boolean mixesCodecs = CodecRule.matters(network);
        root.put(
                "devices",
                network.getDevicesList().stream()
                        .map(device -> device(device, mixesCodecs))
                        .toList());
        root.put(
                "channels",
                network.getChannelsList().stream().map(NetworkExport::channel).toList());
        Map<String, Object> packages = new LinkedHashMap<>();
        network.getPackagesList()
                .forEach(each -> packages.put(each.getName(), new ArrayList<>(each.getChannelsList())));
        putUnless(Map.of(), root, "packages", packages);
        root.put(
                "sites",
                network.getSitesList().stream().map(NetworkExport::site).toList());
        DumperOptions options = new DumperOptions();
        options.setSplitLines(false);
        options.setIndicatorIndent(2);
        options.setIndentWithIndicator(true);
        return "# Version " + network.getVersion() + " of the network.\n" + new Yaml(options).dump(root);
    }

    private static Map<String, Object> site(SiteConfig site) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("site", site.getId());
        putUnless("", fields, "name", site.getName());
        putUnless("", fields, "region", site.getRegion());
        fields.put("uplink_mbps", mbps(site.getUplinkKbps()));
        fields.put("tv_share", number(site.getTvShare()));
        putUnless(
                List.of(),
                fields,
                "links",
                site.getLinksList().stream().map(NetworkExport::link).toList());
        return fields;
    }

    private static Map<String, Object> link(LinkConfig link) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", link.getName());
        putUnless("", fields, "under", link.getUnder());
        fields.put("mbps", mbps(link.getKbps()));
        fields.put("tv_share", number(link.getTvShare()));
        putUnless(List.of(), fields, "ports", new ArrayList<>(link.getPortsList()));
        return fields;
    }

    private static Number mbps(long kbps) {
        BigDecimal mbps = BigDecimal.valueOf(kbps, 3);
        // Three decimals could be read as thousands.
        return mbps.stripTrailingZeros().scale() == 3 ? mbps.setScale(4) : number(mbps.doubleValue());
    }

    private static Map<String, Object> device(DeviceConfig device, boolean mixesCodecs) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", device.getName());
        fields.put("distance_heights", number(device.getDistanceHeights()));
        fields.put("screen_lines", device.getScreenLines());
        putUnless(List.of(), fields, "codecs", new ArrayList<>(device.getCodecsList()));
        if (mixesCodecs || device.hasSwitchesCodec()) {
            fields.put("switches_codec", CodecRule.switches(device));
        }
        putUnless(0, fields, "max_height", device.getMaxHeight());
        putUnless(List.of(), fields, "hdr", new ArrayList<>(device.getHdrList()));
        return fields;
    }

    private static Map<String, Object> channel(ChannelConfig channel) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("number", channel.getNumber());
        fields.put("name", channel.getName());
        fields.put("complexity", number(channel.getComplexity()));
        putUnless("", fields, "priority", channel.getPriority());
        putUnless(0, fields, "reserve_kbps", channel.getReserveKbps());
        fields.put(
                "tiers",
                channel.getTiersList().stream().map(NetworkExport::tier).toList());
        return fields;
    }

    private static Map<String, Object> tier(TierConfig tier) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("kbps", tier.getKbps());
        putUnless("", fields, "track_kbps", Joiner.on('/').join(tier.getTrackKbpsList()));
        putUnless(0, fields, "width", tier.getWidth());
        putUnless(0, fields, "height", tier.getHeight());
        putUnless(0L, fields, "fps", number(tier.getFps()));
        putUnless(false, fields, "interlaced", tier.getInterlaced());
        putUnless("", fields, "hdr", tier.getHdr());
        fields.put("codec", tier.getCodec());
        putUnless("", fields, "sound_codec", tier.getSoundCodec());
        if (!tier.getInvented()) {
            fields.put("address", GroupAddress.of(tier).toString());
        }
        putUnless(Map.of(), fields, "scores", new TreeMap<>(tier.getScoresMap()));
        return fields;
    }

    private static void putUnless(Object unset, Map<String, Object> fields, String key, Object value) {
        if (!value.equals(unset)) {
            fields.put(key, value);
        }
    }

    private static Number number(double value) {
        return value == Math.rint(value) ? (Number) Long.valueOf((long) value) : (Number) Double.valueOf(value);
    }
}
