package tv.tiercast.config.network;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.config.field.Written;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Packages;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.ChannelPackage;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** The rules that hold for a whole network, whether it came from files or through the API. See also {@link AddressPlan}. */
public final class NetworkCheck {
    public static final long MAX_UPLINK_KBPS = 2_000_000_000L;
    public static final int MAX_NAME_CHARS = 100;

    private static final Pattern LIKE_SITE_NUMBERS = Pattern.compile("(?i)all|none|[\\d\\s,/-]+");
    private static final String HDR_RULE = "the kinds of hdr are " + String.join(", ", TierFields.HDR_KINDS);

    private final Map<Integer, SiteConfig> sitesById = new HashMap<>();
    private final Set<String> siteNames = new HashSet<>();
    private final Set<String> deviceNames = new HashSet<>();
    private final Set<Integer> channelNumbers = new HashSet<>();
    private final Set<String> channelNames = new HashSet<>();

    /** Throws {@link BadInputException} for a wrong network. */
    public static Lineup check(NetworkConfig network) {
        NetworkCheck check = new NetworkCheck();
        network.getSitesList().forEach(check::site);
        network.getDevicesList().forEach(check::device);
        network.getChannelsList().forEach(check::channel);
        require(network.getChannelsCount() > 0 || network.getSitesCount() == 0, "a network needs at least one channel");
        require(network.getDevicesCount() > 0, "a network needs at least one device");
        for (ChannelPackage each : network.getPackagesList()) {
            for (int channel : each.getChannelsList()) {
                require(
                        check.channelNumbers.contains(channel),
                        "package " + each.getName() + " has channel " + channel + ", which does not exist");
            }
        }
        Lineup lineup = Lineup.of(network);
        Packages.of(lineup);
        return lineup;
    }

    /** Checks one more site, by itself and against those before it. */
    void site(SiteConfig site) {
        String which = "site " + Integer.toUnsignedString(site.getId());
        require(SiteSet.ALL.contains(site.getId()), which + ": a site's number is at most " + SiteSet.MAX_SITE);
        require(sitesById.put(site.getId(), site) == null, which + " is defined twice");
        if (!site.getName().isEmpty()) {
            name(which + ": its name", site.getName());
            require(
                    !LIKE_SITE_NUMBERS.matcher(site.getName()).matches(),
                    which + ": the name '" + site.getName() + "' would be taken for site numbers");
            require(siteNames.add(site.getName()), which + ": another site is named '" + site.getName() + "'");
        }
        if (!site.getRegion().isEmpty()) {
            name(which + ": its region", site.getRegion());
        }
        require(
                site.getUplinkKbps() >= 1 && site.getUplinkKbps() <= MAX_UPLINK_KBPS,
                which + ": its uplink must be above 0 and at most " + MAX_UPLINK_KBPS / 1000 + " Mbit/s");
        require(site.getTvShare() > 0 && site.getTvShare() <= 1, which + ": tv_share must be above 0 and at most 1");
        LinkTree.of(site.getLinksList(), (link, problem) -> new BadInputException(which + ": " + problem));
        for (LinkConfig link : site.getLinksList()) {
            require(
                    !link.hasPutOff()
                            && link.getKbps() >= 1
                            && link.getKbps() <= MAX_UPLINK_KBPS
                            && link.getTvShare() > 0
                            && link.getTvShare() <= 1,
                    which + ": link '" + link.getName() + "' needs a rate and a tv_share such as an uplink may have");
        }
    }

    void device(DeviceConfig device) {
        name("a device's name", device.getName());
        require(
                deviceNames.stream().noneMatch(device.getName()::equalsIgnoreCase),
                "device " + device.getName() + " is defined twice");
        deviceNames.add(device.getName());
        require(deviceNames.size() <= Lineup.MAX_DEVICES, "there can be at most " + Lineup.MAX_DEVICES + " devices");
        require(TierFields.HDR_KINDS.containsAll(device.getHdrList()), "device " + device.getName() + ": " + HDR_RULE);
    }

    /** Checks one more channel, by itself and against those before it, and the devices. */
    void channel(ChannelConfig channel) {
        name("a channel's name", channel.getName());
        String which = "channel " + channel.getName();
        require(channelNames.add(channel.getName()), which + " is defined twice");
        require(channelNumbers.add(channel.getNumber()), which + ": number " + channel.getNumber() + " is taken");
        for (TierConfig tier : channel.getTiersList()) {
            String group = which + " at " + tier.getKbps() + " kbit/s";
            tier.getScoresMap()
                    .keySet()
                    .forEach(device -> require(
                            deviceNames.contains(device),
                            group + " has a score for '" + device + "', which is not a device"));
            require(tier.getHdr().isEmpty() || TierFields.HDR_KINDS.contains(tier.getHdr()), group + ": " + HDR_RULE);
            require(
                    tier.getTrackKbpsCount() <= TierFields.MAX_TRACK_RATES
                            && tier.getTrackKbpsList().stream().allMatch(kbps -> kbps > 0 && kbps < Ladder.MAX_KBPS),
                    group + " may have up to " + TierFields.MAX_TRACK_RATES + " track rates, each above 0 and below "
                            + Ladder.MAX_KBPS);
            require(
                    tier.getWidth() <= TierFields.MAX_WIDTH,
                    group + " is wider than " + TierFields.MAX_WIDTH + " pixels");
        }
    }

    private static void name(String what, String name) {
        require(
                !name.isBlank()
                        && name.length() <= MAX_NAME_CHARS
                        && name.chars().noneMatch(Character::isISOControl),
                what + " must be 1 to " + MAX_NAME_CHARS + " characters, with no control characters");
        require(Written.isWhole(name), what + " has half of a character, as when an emoji is cut in two");
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw new BadInputException(problem);
        }
    }
}
