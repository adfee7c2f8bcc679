package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.LastErrorException;
import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Asks the kernel what its interfaces can carry, and waits for it to tell of a change. It needs no privilege. One thread uses it. */
public final class KernelLinks implements AutoCloseable {
    /** A change of speed alone raises no event, and the kernel holds some others back for up to a second. */
    private static final long LONGEST_WAIT_US = 50_000;

    private static final int AF_INET = 2;
    private static final int AF_NETLINK = 16;
    private static final int SOCK_DGRAM = 2;
    private static final int SO_RCVTIMEO = 20;
    private static final int LINK_AND_TC_EVENTS = 1 | 8;
    private static final int ENOBUFS = 105;
    static final int RTM_GETLINK = 18;
    private static final int IFLA_IFNAME = 3;
    private static final int IFLA_LINKINFO = 18;
    private static final int IFLA_INFO_KIND = 1;
    private static final int IFLA_INFO_PORT_KIND = 4;
    private static final int IFLA_INFO_PORT_DATA = 5;
    private static final int LINK_HEADER_BYTES = 16;
    private static final int UP_WITH_CARRIER = 0x1 | 0x10000;
    private static final long SIOCETHTOOL = 0x8946;
    private static final int ETHTOOL_GSET = 1;

    /** What older kernels say of every tun or tap device, whatever it can carry. */
    private static final long MADE_UP_TUNNEL_KBPS = 10_000;

    /**
     * An interface at one moment.
     *
     * @param speedKbps a bond's is that of the members that can send
     * @param isBridgesUplink whether it is the uplink of a bridge that a forwarder has set up
     */
    public record State(int index, boolean up, OptionalLong speedKbps, boolean isBridgesUplink) {}

    private final Netlink netlink = new Netlink(Netlink.ROUTE);
    private final NftShapers firewall = new NftShapers();
    private final KernelSocket ioctls = new KernelSocket(AF_INET, SOCK_DGRAM, 0);
    private final KernelSocket events = new KernelSocket(AF_NETLINK, SOCK_DGRAM, Netlink.ROUTE);
    private final ByteBuffer event = ByteBuffer.allocateDirect(64);

    public KernelLinks() {
        events.setOption(
                KernelSocket.SOL_SOCKET, SO_RCVTIMEO, KernelSocket.struct(16).putLong(8, LONGEST_WAIT_US));
        events.bind(KernelSocket.struct(12).putShort((short) AF_NETLINK).putInt(8, LINK_AND_TC_EVENTS));
    }

    /** Returns when any link or shaper may have changed, and within 50 ms. */
    public void awaitChange() {
        try {
            for (boolean waits = true; events.receive(event, waits); ) {
                waits = false;
            }
        } catch (LastErrorException e) {
            if (e.getErrorCode() != ENOBUFS) {
                throw e;
            }
        }
    }

    /** Null if there is no such interface. */
    public @Nullable State read(String name) {
        netlink.request(RTM_GETLINK, 0).put(new byte[LINK_HEADER_BYTES]);
        netlink.put(IFLA_IFNAME, name);
        ByteBuffer link = answer();
        if (link == null) {
            return null;
        }
        NetlinkAttributes has = new NetlinkAttributes(link).after(LINK_HEADER_BYTES);
        OptionalLong speedKbps = speedKbps(name);
        boolean madeUp = speedKbps.equals(OptionalLong.of(MADE_UP_TUNNEL_KBPS))
                && has.get(IFLA_LINKINFO).get(IFLA_INFO_KIND).text().equals("tun");
        return new State(
                link.getInt(4),
                isUp(link),
                madeUp ? OptionalLong.empty() : speedKbps,
                isRouterPort(has.get(IFLA_LINKINFO))
                        && isSteered(has.get(BridgeSurvey.IFLA_MASTER).number()));
    }

    /** The shapers and filters of every interface, which are read as they are asked for. */
    public TrafficControl trafficControl() {
        return new KernelTrafficControl(netlink);
    }

    /** Whether nftables may limit or divert the video that comes in by this interface, or else goes out. Only CAP_NET_ADMIN shows that. */
    public boolean isShapedByFirewall(String name, boolean incoming) {
        return firewall.shapes(name, incoming);
    }

    @Override
    public void close() {
        firewall.close();
        netlink.close();
        ioctls.close();
        events.close();
    }

    static boolean isUp(ByteBuffer link) {
        return (link.getInt(8) & UP_WITH_CARRIER) == UP_WITH_CARRIER;
    }

    private static boolean isRouterPort(NetlinkAttributes info) {
        return info.get(IFLA_INFO_PORT_KIND).text().equals("bridge")
                && info.get(IFLA_INFO_PORT_DATA)
                                .get(BridgeSettings.BRPORT_MULTICAST_ROUTER)
                                .number()
                        == BridgeSettings.ALWAYS_A_ROUTER;
    }

    /** Operators make router ports too, but only a forwarder chooses this size of table, and it leaves one such port. */
    private boolean isSteered(int bridgeIndex) {
        BridgeSurvey.link(netlink, RTM_GETLINK, 0, 0, bridgeIndex);
        ByteBuffer bridge = answer();
        return bridge != null
                && new NetlinkAttributes(bridge)
                                .after(LINK_HEADER_BYTES)
                                .get(IFLA_LINKINFO)
                                .get(BridgeSurvey.INFO_DATA)
                                .get(BridgeSurvey.BR_MCAST_HASH_MAX)
                                .number()
                        == BridgeSettings.ROOMY_TABLE;
    }

    /** Sends the request. The answer is a copy, so it outlasts the next one. */
    private @Nullable ByteBuffer answer() {
        AtomicReference<@Nullable ByteBuffer> copy = new AtomicReference<>();
        netlink.send(link ->
                copy.set(ByteBuffer.allocate(link.limit()).order(link.order()).put(0, link, 0, link.limit())));
        return copy.get();
    }

    private OptionalLong speedKbps(String name) {
        try (Memory settings = new Memory(44)) {
            settings.clear();
            settings.setInt(0, ETHTOOL_GSET);
            ioctls.control(
                    SIOCETHTOOL,
                    KernelSocket.struct(40).put(name.getBytes(UTF_8)).putLong(16, Pointer.nativeValue(settings)));
            int mbps = settings.getShort(28) << 16 | Short.toUnsignedInt(settings.getShort(12));
            return mbps > 0 ? OptionalLong.of(mbps * 1000L) : OptionalLong.empty();
        } catch (LastErrorException e) {
            return OptionalLong.empty(); // a tunnel, say, has no speed
        }
    }
}
