package tv.tiercast.forwarder.linux;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableBiMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A bridge as the kernel describes it at one moment.
 *
 * @param ports the interface index of each port but the uplink
 * @param faults what is wrong, each with its remedy
 */
record BridgeSurvey(int bridgeIndex, int uplinkIndex, ImmutableBiMap<String, Integer> ports, List<String> faults) {
    /** Past this many groups the kernel turns snooping off. Its default, 4,096, is within reach of a large site. */
    private static final int LEAST_HASH_MAX = 16_384;

    private static final int RTM_GETLINK = 18;
    private static final int RTM_SETLINK = 19;
    private static final int IFINFO_BYTES = 16;
    private static final int IFF_UP = 1;
    private static final int IFLA_IFNAME = 3;
    private static final int IFLA_MASTER = 10;
    private static final int IFLA_PROTINFO = 12;
    private static final int IFLA_LINKINFO = 18;
    private static final int INFO_KIND = 1;
    private static final int INFO_DATA = 2;
    private static final int BR_VLAN_FILTERING = 7;
    private static final int BR_MCAST_SNOOPING = 23;
    private static final int BR_MCAST_QUERIER = 25;
    private static final int BR_MCAST_HASH_MAX = 27;
    private static final int BR_MCAST_IGMP_VERSION = 43;
    private static final int BRPORT_MULTICAST_ROUTER = 25;
    private static final int BRPORT_MCAST_FLOOD = 27;

    /** Also closes each port to multicast that the table does not send there. */
    static BridgeSurvey take(Netlink netlink, String bridge, String uplink) {
        Surveyor surveyor = new Surveyor(bridge, uplink);
        link(netlink, RTM_GETLINK, 0, 0, 0);
        netlink.put(IFLA_IFNAME, bridge);
        if (netlink.send(surveyor::onBridge) != 0) {
            surveyor.faults.add("there is no interface " + bridge + ": run 'ip link add " + bridge + " type bridge'");
        } else {
            link(netlink, RTM_GETLINK, Netlink.DUMP, Netlink.AF_BRIDGE, 0);
            netlink.send(surveyor::onPort);
            surveyor.require(
                    surveyor.uplinkIndex != 0, uplink + " is not a port of " + bridge, uplink + " master " + bridge);
            surveyor.openPorts.forEach(port -> close(netlink, port));
        }
        return new BridgeSurvey(
                surveyor.bridgeIndex,
                surveyor.uplinkIndex,
                ImmutableBiMap.copyOf(surveyor.ports),
                List.copyOf(surveyor.faults));
    }

    /** A flooded port gets the groups that have no entry, and a router's port gets all. */
    private static void close(Netlink netlink, int port) {
        link(netlink, RTM_SETLINK, 0, Netlink.AF_BRIDGE, port);
        int settings = netlink.beginNest(IFLA_PROTINFO);
        netlink.put(BRPORT_MCAST_FLOOD, (byte) 0);
        netlink.put(BRPORT_MULTICAST_ROUTER, (byte) 0);
        netlink.end(settings);
        netlink.send();
    }

    private static void link(Netlink netlink, int type, int flags, int family, int index) {
        netlink.request(type, flags)
                .put((byte) family)
                .put(new byte[3])
                .putInt(index)
                .putLong(0);
    }

    private static final class Surveyor {
        final String bridge;
        final String uplink;
        final BiMap<String, Integer> ports = HashBiMap.create();
        final List<Integer> openPorts = new ArrayList<>();
        final List<String> faults = new ArrayList<>();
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
            NetlinkAttributes has = info.get(INFO_DATA);
            require((answer.getInt(8) & IFF_UP) != 0, bridge + " is down", bridge + " up");
            option(has.get(BR_MCAST_SNOOPING).number() == 1, "does not snoop", "mcast_snooping 1");
            option(has.get(BR_MCAST_QUERIER).number() == 1, "ignores its table without a querier", "mcast_querier 1");
            option(has.get(BR_MCAST_IGMP_VERSION).number() == 3, "cannot forward by source", "mcast_igmp_version 3");
            option(
                    has.get(BR_MCAST_HASH_MAX).number() >= LEAST_HASH_MAX,
                    "holds too few groups",
                    "mcast_hash_max 65536");
            option(has.get(BR_VLAN_FILTERING).number() == 0, "filters VLANs", "vlan_filtering 0");
        }

        void onPort(ByteBuffer answer) {
            NetlinkAttributes link = new NetlinkAttributes(answer).after(IFINFO_BYTES);
            int index = answer.getInt(4);
            if (link.get(IFLA_MASTER).number() != bridgeIndex || index == bridgeIndex) {
                return;
            }
            String name = link.get(IFLA_IFNAME).text();
            NetlinkAttributes has = link.get(IFLA_PROTINFO);
            if (name.equals(uplink)) {
                uplinkIndex = index;
                return;
            }
            ports.forcePut(name, index);
            if (has.get(BRPORT_MCAST_FLOOD).number() != 0
                    || has.get(BRPORT_MULTICAST_ROUTER).number() != 0) {
                openPorts.add(index);
            }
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
