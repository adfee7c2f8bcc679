package tv.tiercast.forwarder.linux;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableBiMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.runtime.OperationFailedException;

/**
 * A bridge as the kernel describes it at one moment.
 *
 * @param ports the interface index of each port but the uplink
 * @param portSettings by interface index, with the uplink's
 * @param faults what is wrong, each with its remedy
 */
record BridgeSurvey(
        int bridgeIndex,
        int uplinkIndex,
        ImmutableBiMap<String, Integer> ports,
        Set<String> otherBridgesPorts,
        NetlinkAttributes settings,
        Map<Integer, NetlinkAttributes> portSettings,
        List<String> faults) {
    static final int IFLA_PROTINFO = 12;
    static final int IFLA_LINKINFO = 18;
    static final int INFO_KIND = 1;
    static final int INFO_DATA = 2;
    static final int BR_MCAST_SNOOPING = 23;
    static final int BR_MCAST_QUERIER = 25;
    static final int BR_MCAST_HASH_MAX = 27;

    /** Past this many groups the kernel turns snooping off. Its default, 4,096, is within reach of a large site. */
    private static final int LEAST_HASH_MAX = 16_384;

    private static final int RTM_GETLINK = 18;
    private static final int IFINFO_BYTES = 16;
    private static final int IFF_UP = 1;
    private static final int IFLA_IFNAME = 3;
    static final int IFLA_MASTER = 10;
    private static final int BR_VLAN_FILTERING = 7;
    private static final int BR_MCAST_IGMP_VERSION = 43;
    private static final int BRPORT_STATE = 1;
    private static final int FORWARDING = 3;

    static BridgeSurvey take(Netlink netlink, String bridge, String uplink) {
        Surveyor surveyor = new Surveyor(bridge, uplink);
        link(netlink, RTM_GETLINK, 0, 0, 0);
        netlink.put(IFLA_IFNAME, bridge);
        boolean exists = netlink.send(surveyor::onBridge) == 0;
        link(netlink, RTM_GETLINK, Netlink.DUMP, Netlink.AF_BRIDGE, 0);
        int errno = netlink.send(surveyor::onPort);
        if (errno != 0) {
            throw new OperationFailedException("the kernel did not list all ports (errno " + errno + ")");
        }
        if (exists) {
            surveyor.require(
                    surveyor.uplinkIndex != 0, uplink + " is not a port of " + bridge, uplink + " master " + bridge);
        } else {
            surveyor.faults.add("there is no interface " + bridge + ": run 'ip link add " + bridge + " type bridge'");
        }
        return new BridgeSurvey(
                surveyor.bridgeIndex,
                surveyor.uplinkIndex,
                ImmutableBiMap.copyOf(surveyor.ports),
                surveyor.otherBridgesPorts,
                surveyor.settings,
                surveyor.portSettings,
                List.copyOf(surveyor.faults));
    }

    /** Begins a request about an interface. */
    static void link(Netlink netlink, int type, int flags, int family, int index) {
        netlink.request(type, flags)
                .put((byte) family)
                .put(new byte[3])
                .putInt(index)
                .putLong(0);
    }

    /** False if there is no such bridge, which is among the faults. */
    boolean canSnoop() {
        return settings.get(BR_MCAST_SNOOPING).bytes().limit() > 0;
    }

    boolean snoops() {
        return settings.get(BR_MCAST_SNOOPING).number() == 1;
    }

    long mostGroups() {
        return Integer.toUnsignedLong(settings.get(BR_MCAST_HASH_MAX).number());
    }

    boolean queries() {
        return settings.get(BR_MCAST_QUERIER).number() == 1;
    }

    /** False for a port without a carrier, or one that the spanning tree blocks. */
    boolean forwardsTo(int portIndex) {
        return portSettings
                        .getOrDefault(portIndex, NetlinkAttributes.NONE)
                        .get(BRPORT_STATE)
                        .number()
                == FORWARDING;
    }

    private static final class Surveyor {
        final String bridge;
        final String uplink;
        final BiMap<String, Integer> ports = HashBiMap.create();
        final Set<String> otherBridgesPorts = new HashSet<>();
        final Map<Integer, NetlinkAttributes> portSettings = new HashMap<>();
        final List<String> faults = new ArrayList<>();
        NetlinkAttributes settings = NetlinkAttributes.NONE;
        int bridgeIndex;
        int uplinkIndex;

        Surveyor(String bridge, String uplink) {
            this.bridge = bridge;
            this.uplink = uplink;
        }

        void onBridge(ByteBuffer answer) {
            NetlinkAttributes info =
                    new NetlinkAttributes(answer).after(IFINFO_BYTES).get(IFLA_LINKINFO);
            if (!info.get(INFO_KIND).text().equals("bridge")) {
                faults.add(bridge + " is not a bridge");
                return;
            }
            bridgeIndex = answer.getInt(4);
            settings = info.get(INFO_DATA);
            require((answer.getInt(8) & IFF_UP) != 0, bridge + " is down", bridge + " up");
            option(has(BR_MCAST_SNOOPING) == 1, "does not snoop", "mcast_snooping 1");
            option(has(BR_MCAST_IGMP_VERSION) == 3, "cannot forward by source", "mcast_igmp_version 3");
            option(
                    Integer.toUnsignedLong(has(BR_MCAST_HASH_MAX)) >= LEAST_HASH_MAX,
                    "holds too few groups",
                    "mcast_hash_max 65536");
            option(has(BR_VLAN_FILTERING) == 0, "filters VLANs", "vlan_filtering 0");
        }

        void onPort(ByteBuffer answer) {
            NetlinkAttributes link = new NetlinkAttributes(answer).after(IFINFO_BYTES);
            int index = answer.getInt(4);
            String name = link.get(IFLA_IFNAME).text();
            NetlinkAttributes has = link.get(IFLA_PROTINFO);
            // A bridge, and some network cards, answer for themselves too, without a port's settings.
            if (has.get(BRPORT_STATE).bytes().limit() == 0) {
                return;
            }
            if (link.get(IFLA_MASTER).number() != bridgeIndex) {
                otherBridgesPorts.add(name);
                return;
            }
            portSettings.put(index, has);
            if (name.equals(uplink)) {
                uplinkIndex = index;
            } else {
                ports.forcePut(name, index);
                require(NftTable.canName(name), "no rule can guard a port named " + name, name + " name NEW");
            }
        }

        int has(int setting) {
            return settings.get(setting).number();
        }

        void option(boolean isRight, String fault, String setting) {
            require(isRight, bridge + " " + fault, bridge + " type bridge " + setting);
        }

        void require(boolean isRight, String fault, String setting) {
            if (!isRight) {
                faults.add(fault + ": run 'ip link set " + setting + "'");
            }
        }
    }
}
