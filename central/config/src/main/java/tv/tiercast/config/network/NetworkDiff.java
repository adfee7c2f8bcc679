package tv.tiercast.config.network;

import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.ChannelPackage;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.Policy;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;

/** What differs between two configurations, a line for each thing. */
public final class NetworkDiff {
    private final List<String> lines = new ArrayList<>();

    private NetworkDiff() {}

    /** Both must have passed {@link NetworkCheck}. */
    public static List<String> between(NetworkConfig old, NetworkConfig next) {
        NetworkDiff diff = new NetworkDiff();
        diff.fields("policy", old.getPolicy(), next.getPolicy());
        diff.lists(
                old.getDevicesList(),
                next.getDevicesList(),
                DeviceConfig::getName,
                device -> "device " + device.getName(),
                diff::fields);
        diff.lists(
                old.getChannelsList(),
                next.getChannelsList(),
                ChannelConfig::getNumber,
                channel -> "channel " + channel.getNumber() + " (" + channel.getName() + ")",
                diff::channel);
        diff.lists(
                old.getDisabledTiersList(),
                next.getDisabledTiersList(),
                tier -> tier,
                tier -> "the disabling of channel " + tier.getChannel() + " at " + tier.getKbps() + " kbit/s",
                diff::fields);
        diff.lists(
                old.getSitesList(),
                next.getSitesList(),
                SiteConfig::getId,
                site -> "site " + site.getId() + (site.getName().isEmpty() ? "" : " (" + site.getName() + ")"),
                diff::site);
        diff.lists(
                old.getPackagesList(),
                next.getPackagesList(),
                ChannelPackage::getName,
                each -> "package " + each.getName(),
                diff::channelsOf);
        return diff.lines;
    }

    private interface Comparison<T> {
        void compare(String what, T old, T next);
    }

    private <T> void lists(
            List<T> old, List<T> next, Function<T, Object> key, Function<T, String> title, Comparison<T> comparison) {
        Map<Object, T> left = new LinkedHashMap<>(Maps.uniqueIndex(old, key::apply));
        for (T item : next) {
            T before = left.remove(key.apply(item));
            if (before == null) {
                lines.add("+ " + title.apply(item));
            } else if (!before.equals(item)) {
                comparison.compare(title.apply(item), before, item);
            }
        }
        left.values().forEach(item -> lines.add("- " + title.apply(item)));
    }

    private void channel(String what, ChannelConfig old, ChannelConfig next) {
        fields(
                what,
                old.toBuilder().clearTiers().build(),
                next.toBuilder().clearTiers().build());
        lists(
                old.getTiersList(),
                next.getTiersList(),
                TierConfig::getKbps,
                tier -> what + ", tier " + tier.getKbps() + " kbit/s at " + GroupAddress.of(tier),
                this::fields);
    }

    private void site(String what, SiteConfig old, SiteConfig next) {
        fields(
                what,
                old.toBuilder().clearLinks().build(),
                next.toBuilder().clearLinks().build());
        lists(
                old.getLinksList(),
                next.getLinksList(),
                LinkConfig::getName,
                link -> what + ", link " + link.getName(),
                this::fields);
    }

    private void channelsOf(String what, ChannelPackage old, ChannelPackage next) {
        lists(
                List.copyOf(new TreeSet<>(old.getChannelsList())),
                List.copyOf(new TreeSet<>(next.getChannelsList())),
                number -> number,
                number -> what + ", channel " + number,
                (same, before, after) -> {});
    }

    private void fields(String what, Message old, Message next) {
        for (FieldDescriptor field : old.getDescriptorForType().getFields()) {
            String before = text(old, field);
            String after = text(next, field);
            if (!before.equals(after)) {
                lines.add("~ " + what + ": " + field.getName() + " " + before + " -> " + after);
            }
        }
    }

    private static String text(Message message, FieldDescriptor field) {
        if (message instanceof TierConfig tier && field.getNumber() == TierConfig.ADDRESS_FIELD_NUMBER) {
            return GroupAddress.format(tier.getAddress());
        }
        if (message instanceof TierConfig tier && field.getNumber() == TierConfig.SOURCE_FIELD_NUMBER) {
            return tier.getSource() == 0 ? "any" : GroupAddress.formatSource(tier.getSource());
        }
        if (message instanceof TierConfig tier && field.isMapField()) {
            return new TreeMap<>(tier.getScoresMap()).toString();
        }
        if (message instanceof Policy policy && field.isMapField()) {
            return new TreeMap<>(policy.getPortKbpsMap()).toString();
        }
        if (message instanceof DeviceConfig device && field.getNumber() == DeviceConfig.SWITCHES_CODEC_FIELD_NUMBER) {
            return device.hasSwitchesCodec() ? String.valueOf(device.getSwitchesCodec()) : "unstated";
        }
        Object value = message.getField(field);
        return value instanceof String name ? "'" + name + "'" : value.toString();
    }
}
