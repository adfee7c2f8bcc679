package tv.tiercast.core.lineup;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tv.tiercast.protocol.config.ChannelPackage;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.runtime.BadInputException;

/** Which channels each of a network's packages has. */
public final class Packages {
    public static final int MAX_PACKAGES = 256;

    private final Map<String, BitSet> channelsByName = new TreeMap<>();

    /** Throws {@link BadInputException} for a wrong list. */
    private Packages(List<ChannelPackage> packages) {
        if (packages.size() > MAX_PACKAGES) {
            throw new BadInputException("there can be at most " + MAX_PACKAGES + " packages");
        }
        for (ChannelPackage each : packages) {
            BitSet channels = new BitSet();
            each.getChannelsList().forEach(channels::set);
            if (channelsByName.put(PackageNames.of(each.getName()), channels) != null) {
                throw new BadInputException("package " + each.getName() + " is defined twice");
            }
        }
    }

    public static Packages of(Lineup lineup) {
        return lineup.cache(Packages.class, same -> new Packages(same.config().getPackagesList()));
    }

    /** In lower case, and in order. */
    public Set<String> names() {
        return Collections.unmodifiableSet(channelsByName.keySet());
    }

    /** Whether a ticket or a line with these names may ask for the channel. With none it may, and an unknown name gives nothing. */
    public boolean allow(List<String> names, int channel) {
        for (String name : names) {
            BitSet channels = channelsByName.get(name);
            if (channels != null && channels.get(channel)) {
                return true;
            }
        }
        return names.isEmpty();
    }
}
