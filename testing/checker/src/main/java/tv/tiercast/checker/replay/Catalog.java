package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;

/** The tiers that each device can play, with their scores worked out apart from the product's code. */
public final class Catalog {
    private static final double DEFAULT_LOSS_EVENTS = 0.67;

    private final NetworkConfig network;
    private final Map<String, Int2ObjectMap<PlayableTiers>> menus = new HashMap<>();
    private final Long2IntOpenHashMap charges = new Long2IntOpenHashMap(0);
    private final LongSet reserved = new LongOpenHashSet(0);
    private int highestKbps;
    private long reservedKbps;

    private final SiteTiers tiers;

    Catalog(NetworkConfig network) {
        this(network, SiteTiers.getDefaultInstance());
    }

    private Catalog(NetworkConfig network, SiteTiers tiers) {
        this.tiers = tiers;
        this.network = network;
        for (TierCharge charge : tiers.getChargesList()) {
            charges.put((long) charge.getChannel() << 32 | charge.getKbps(), charge.getChargedKbps());
            highestKbps = Math.max(highestKbps, charge.getChargedKbps());
        }
        for (ReservedTier tier : tiers.getReservedList()) {
            reservedKbps += costKbps(tier.getChannel(), tier.getKbps());
            reserved.add((long) tier.getChannel() << 32 | tier.getKbps());
        }
        for (ChannelConfig channel : network.getChannelsList()) {
            channel.getTiersList().forEach(tier -> highestKbps = Math.max(highestKbps, tier.getKbps()));
            for (DeviceConfig device : network.getDevicesList()) {
                menus.computeIfAbsent(device.getName(), name -> new Int2ObjectOpenHashMap<>())
                        .put(channel.getNumber(), menu(channel, device));
            }
        }
    }

    /** At a site, a tier that is dead or disabled is no option, unless a device has no other. Its lowest then shows nothing. */
    public Catalog at(SiteTiers site) {
        return site.equals(tiers) ? this : new Catalog(network, site);
    }

    public SiteTiers tiers() {
        return tiers;
    }

    public NetworkConfig network() {
        return network;
    }

    /** What the site pays for its reserved tiers, with viewers or without. */
    public long reservedKbps() {
        return reservedKbps;
    }

    /** The viewer's own, or that of the channel if it is higher. */
    public int priority(ReplayedViewer viewer, int channel) {
        for (int i = 0; i < tiers.getFavouredCount(); i++) {
            if (tiers.getFavoured(i).getChannel() == channel
                    && tiers.getFavoured(i).getPriorityValue() != 0) {
                return Math.min(viewer.priority(), tiers.getFavoured(i).getPriorityValue());
            }
        }
        return viewer.priority();
    }

    /** What a group adds to the uplink's load. That is its rate, unless its stream brings more or it is reserved. */
    public int costKbps(int channel, int kbps) {
        return costKbps(Branches.UPLINK, channel, kbps);
    }

    /** A reserved tier is paid in advance on the uplink only. */
    public int costKbps(int link, int channel, int kbps) {
        long group = (long) channel << 32 | kbps;
        if (link == Branches.UPLINK && !reserved.isEmpty() && reserved.contains(group)) {
            return 0;
        }
        return charges.isEmpty() ? kbps : charges.getOrDefault(group, kbps);
    }

    public boolean isUnavailable(int channel, int kbps) {
        return tiers.getDeadList().stream().anyMatch(tier -> tier.getChannel() == channel && tier.getKbps() == kbps)
                || tiers.getDisabledList().stream()
                        .anyMatch(tier -> tier.getChannel() == channel && tier.getKbps() == kbps);
    }

    public boolean lacksTierBelow(int channel, int kbps) {
        return tiers.getDeadList().stream().anyMatch(tier -> tier.getChannel() == channel && tier.getKbps() < kbps)
                || tiers.getDisabledList().stream()
                        .anyMatch(tier -> tier.getChannel() == channel && tier.getKbps() < kbps);
    }

    public PlayableTiers menu(int channel, String device) {
        return menus.getOrDefault(device, Int2ObjectMaps.emptyMap()).getOrDefault(channel, PlayableTiers.NOTHING);
    }

    /** Whether a ticket with these packages may ask for the channel. */
    public boolean entitles(List<String> packages, int channel) {
        return packages.isEmpty()
                || network.getPackagesList().stream()
                        .anyMatch(each -> packages.contains(each.getName())
                                && each.getChannelsList().contains(channel));
    }

    /** The sum of all its tiers' rates. */
    public long wholeKbps() {
        return network.getChannelsList().stream()
                .flatMap(channel -> channel.getTiersList().stream())
                .mapToLong(TierConfig::getKbps)
                .sum();
    }

    /** The dearest tier of any channel. */
    public int highestKbps() {
        return highestKbps;
    }

    /** {@code priority} is 1 for critical to 4 for basic. */
    public double minScore(int priority) {
        return priority >= 1 && priority <= network.getPolicy().getMinScoreCount()
                ? network.getPolicy().getMinScore(priority - 1)
                : 4.0;
    }

    /** The rates of all the patterns that match a port's name. */
    IntStream portKbps(String port) {
        return network.getPolicy().getPortKbpsMap().entrySet().stream()
                .filter(rate -> port.matches(Pattern.quote(rate.getKey()).replace("*", "\\E[^/]*\\Q")))
                .mapToInt(Map.Entry::getValue);
    }

    /** Whether the policy lets a request of this priority park lower ones. It names priorities from the highest down. */
    public boolean mayPark(int priority) {
        return priority <= network.getPolicy().getJoinsMayParkCount();
    }

    public int maxGroups() {
        return network.getPolicy().getMaxGroups();
    }

    private PlayableTiers menu(ChannelConfig channel, DeviceConfig device) {
        var decoded = channel.getTiersList().stream()
                .filter(tier -> plays(device, tier))
                .toList();
        boolean oneCodec = device.hasSwitchesCodec() && !device.getSwitchesCodec();
        var sameCodec = decoded.stream()
                .filter(tier -> !oneCodec || hasCodecOfCheapest(tier, decoded))
                .toList();
        var living = sameCodec.stream()
                .filter(tier -> !isUnavailable(channel.getNumber(), tier.getKbps()))
                .toList();
        var playable = living.isEmpty() ? sameCodec.stream().limit(1).toList() : living;
        double lossEvents = network.getPolicy().getLossEventsConstant();
        return new PlayableTiers(
                playable.stream().mapToInt(TierConfig::getKbps).toArray(),
                playable.stream()
                        .mapToDouble(tier -> isUnavailable(channel.getNumber(), tier.getKbps())
                                ? 1
                                : tier.getScoresOrDefault(device.getName(), score(channel, tier, device)))
                        .toArray(),
                lossEvents == 0 ? DEFAULT_LOSS_EVENTS : lossEvents);
    }

    private static boolean plays(DeviceConfig device, TierConfig tier) {
        boolean soundOnly = tier.getHeight() == 0;
        return soundOnly
                || ((device.getCodecsCount() == 0 || device.getCodecsList().contains(tier.getCodec()))
                        && (device.getMaxHeight() == 0 || lines(tier) <= device.getMaxHeight())
                        && (tier.getHdr().isEmpty() || device.getHdrList().contains(tier.getHdr())));
    }

    /** Pictures are compared with pictures, and radio with radio. HE-AAC is AAC. */
    private static boolean hasCodecOfCheapest(TierConfig tier, List<TierConfig> rising) {
        TierConfig cheapest = rising.stream()
                .filter(other -> (other.getHeight() == 0) == (tier.getHeight() == 0))
                .findFirst()
                .orElseThrow();
        return tier.getCodec().equals(cheapest.getCodec())
                || List.of("aac", "he-aac").containsAll(List.of(tier.getCodec(), cheapest.getCodec()));
    }

    /** Of the smallest 16:9 screen that shows the picture whole. */
    private static int lines(TierConfig tier) {
        return Math.max(tier.getHeight(), tier.getWidth() * 9 / 16);
    }

    private static double picturesPerSecond(TierConfig tier) {
        return tier.getFps() * (tier.getInterlaced() ? 2 : 1);
    }

    private static double score(ChannelConfig channel, TierConfig tier, DeviceConfig device) {
        double distance = device.getDistanceHeights() / 1.5;
        double lines = Math.min(lines(tier), device.getScreenLines());
        double resolution = 1 / (1 + Math.pow(408 / (lines * Math.pow(distance, 0.35)), 2.17));
        double halfQualityKbps = 1390
                * channel.getComplexity()
                * (tier.getCodec().equals("hevc") ? 0.554 : 1)
                * Math.pow(Math.sqrt((double) lines(tier) * tier.getHeight()) / 1080, 1.15)
                / Math.sqrt(distance);
        double coding = 1 / (1 + Math.pow(halfQualityKbps / tier.getKbps(), 1.79));
        double sourceFps = channel.getTiersList().stream()
                .mapToDouble(Catalog::picturesPerSecond)
                .max()
                .orElseThrow();
        double motion = Math.expm1(-picturesPerSecond(tier) / 9.6) / Math.expm1(-sourceFps / 9.6);
        return 1 + 3.73 * resolution * coding * motion;
    }
}
