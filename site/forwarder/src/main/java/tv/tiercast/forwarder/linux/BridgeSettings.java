package tv.tiercast.forwarder.linux;

import tv.tiercast.runtime.OperationFailedException;

/** The settings of a bridge and its ports that the forwarder makes itself. Only those that differ are written. */
final class BridgeSettings {
    private static final int RTM_NEWLINK = 16;
    private static final int RTM_SETLINK = 19;
    private static final int BR_MCAST_QUERY_RESPONSE_INTERVAL = 34;
    static final int BRPORT_MULTICAST_ROUTER = 25;
    private static final int BRPORT_MCAST_FLOOD = 27;
    private static final byte NEVER_A_ROUTER = 0;
    private static final byte A_ROUTER_IF_HEARD = 1;
    static final byte ALWAYS_A_ROUTER = 2;
    /** For this many hundredths of a second, a bridge whose querier has just started ignores its table. */
    private static final long RESPONSE_INTERVAL = 10;

    private static final long KERNELS_RESPONSE_INTERVAL = 1_000;
    private static final int TV_GROUPS = 65_536;
    /**
     * A full table turns snooping off for all, so it must hold what every port may report. It is a limit, and takes no memory.
     * {@link KernelLinks} knows a steered bridge by it.
     */
    static final int ROOMY_TABLE = TV_GROUPS + 1_024 * NftTable.MOST_REPORTED;

    private final Netlink netlink;
    private final BridgeSurvey bridge;

    BridgeSettings(Netlink netlink, BridgeSurvey bridge) {
        this.netlink = netlink;
        this.bridge = bridge;
    }

    /**
     * Call it only while the {@link NftTable} keeps the queries off the uplink. A snooping bridge with a querier sends
     * a routable group only where its table says, and to routers. It floods just what no table can hold, such as IPv6
     * router advertisements and mDNS, so the lines are closed to flooding only while it does not snoop. The uplink
     * counts as a router, since it is never asked which IPv6 groups it wants.
     */
    void steer() {
        setQuerier(true, RESPONSE_INTERVAL);
        bridge.ports().values().forEach(line -> setPort(line, bridge.snoops(), NEVER_A_ROUTER));
        setPort(bridge.uplinkIndex(), true, ALWAYS_A_ROUTER);
        if (bridge.canSnoop() && bridge.mostGroups() < ROOMY_TABLE) {
            setMostGroups(ROOMY_TABLE);
        }
        if (bridge.canSnoop() && !bridge.snoops()) {
            setOption(BridgeSurvey.BR_MCAST_SNOOPING, (byte) 1);
        }
    }

    /** Back to the kernel's defaults, and the manual's size of table. */
    void release() {
        setQuerier(false, KERNELS_RESPONSE_INTERVAL);
        bridge.portSettings().keySet().forEach(port -> setPort(port, true, A_ROUTER_IF_HEARD));
        if (bridge.mostGroups() == ROOMY_TABLE) {
            setMostGroups(TV_GROUPS);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // the buffer comes from struct()
    private void setMostGroups(int groups) {
        setOption(
                BridgeSurvey.BR_MCAST_HASH_MAX,
                KernelSocket.struct(Integer.BYTES).putInt(groups).array());
    }

    /** The interval goes first, in a request of its own: the kernel reads it as it starts the querier. */
    @SuppressWarnings("ByteBufferBackingArray") // the buffer comes from struct()
    private void setQuerier(boolean queries, long responseInterval) {
        if (!bridge.canSnoop()) {
            return;
        }
        if (bridge.settings().get(BR_MCAST_QUERY_RESPONSE_INTERVAL).bytes().getLong(0) != responseInterval) {
            setOption(
                    BR_MCAST_QUERY_RESPONSE_INTERVAL,
                    KernelSocket.struct(Long.BYTES).putLong(responseInterval).array());
        }
        if (bridge.queries() != queries) {
            setOption(BridgeSurvey.BR_MCAST_QUERIER, (byte) (queries ? 1 : 0));
        }
    }

    private void setOption(int option, byte... value) {
        BridgeSurvey.link(netlink, RTM_NEWLINK, 0, 0, bridge.bridgeIndex());
        int info = netlink.beginNest(BridgeSurvey.IFLA_LINKINFO);
        netlink.put(BridgeSurvey.INFO_KIND, "bridge");
        int data = netlink.beginNest(BridgeSurvey.INFO_DATA);
        netlink.put(option, value);
        netlink.end(data);
        netlink.end(info);
        int errno = netlink.send();
        if (errno != 0) {
            throw new OperationFailedException(
                    "the kernel refused to change the bridge's multicast settings (errno " + errno + ")");
        }
    }

    /** It fails only for a port that has just gone. */
    private void setPort(int port, boolean floods, byte router) {
        NetlinkAttributes has = bridge.portSettings().get(port);
        byte flood = (byte) (floods ? 1 : 0);
        if (has != null
                && (has.get(BRPORT_MCAST_FLOOD).number() != flood
                        || has.get(BRPORT_MULTICAST_ROUTER).number() != router)) {
            BridgeSurvey.link(netlink, RTM_SETLINK, 0, Netlink.AF_BRIDGE, port);
            int settings = netlink.beginNest(BridgeSurvey.IFLA_PROTINFO);
            netlink.put(BRPORT_MCAST_FLOOD, flood);
            netlink.put(BRPORT_MULTICAST_ROUTER, router);
            netlink.end(settings);
            netlink.send();
        }
    }
}
