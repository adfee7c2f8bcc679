package tv.tiercast.forwarder.linux;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.runtime.OperationFailedException;

/** Looks at a bridge for a program that does not steer it. One thread uses it. */
public final class BridgeView {
    /**
     * Its ports at one moment.
     *
     * @param uplink its interface index, or 0 if it is not a port of the bridge
     * @param lines the interface index of each other port that has a carrier
     */
    public record Indexes(int uplink, ImmutableBiMap<String, Integer> lines) {}

    private final String bridge;
    private final String uplink;
    private final Netlink netlink;
    private final Supplier<BridgeSurvey> recentSurvey;

    public BridgeView(String bridge, String uplink) {
        LinuxBridge.requireLinux();
        this.bridge = LinuxBridge.requireName(bridge);
        this.uplink = LinuxBridge.requireName(uplink);
        this.netlink = new Netlink(Netlink.ROUTE);
        this.recentSurvey = Suppliers.memoizeWithExpiration(
                () -> BridgeSurvey.take(netlink, bridge, uplink), Duration.ofSeconds(1));
    }

    /** What its lines have joined. Throws {@link OperationFailedException} if that cannot be known. */
    public Set<Entry> entries() {
        BridgeSurvey survey = BridgeSurvey.take(netlink, bridge, uplink);
        if (survey.uplinkIndex() == 0 || !survey.snoops()) {
            throw new OperationFailedException(
                    "there is no bridge " + bridge + " that snoops IGMP and has a port " + uplink);
        }
        return new MdbTable(netlink).read(survey);
    }

    /** The same for a caller that asks often. Listing the ports costs most, so that is done once a second. */
    public Set<Entry> entriesOfRecentPorts() {
        return new MdbTable(netlink).read(recentSurvey.get());
    }

    public Indexes look() {
        BridgeSurvey survey = BridgeSurvey.take(netlink, bridge, uplink);
        return new Indexes(
                survey.uplinkIndex(), ImmutableBiMap.copyOf(Maps.filterValues(survey.ports(), survey::forwardsTo)));
    }
}
