package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.LastErrorException;
import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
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
    private static final int RTM_GETLINK = 18;
    private static final int RTM_GETQDISC = 38;
    private static final int RTM_GETTCLASS = 42;
    private static final int IFLA_IFNAME = 3;
    private static final int UP_WITH_CARRIER = 0x1 | 0x10000;
    private static final int TC_ROOT = -1;
    private static final int TC_HEADER_BYTES = 20;
    private static final int TCA_KIND = 1;
    private static final int TCA_OPTIONS = 2;
    private static final int TCA_PARMS = 1;
    private static final long SIOCETHTOOL = 0x8946;
    private static final int ETHTOOL_GSET = 1;

    /**
     * An interface at one moment.
     *
     * @param speedKbps a bond's is that of the members that can send
     * @param shaperKbps the rate of a root {@code tbf}, or the ceilings of a root {@code htb}'s top classes together
     */
    public record State(boolean up, OptionalLong speedKbps, OptionalLong shaperKbps) {}

    /** Where a shaper keeps its limit: at an offset in its parameters, or, if that overflows, in an attribute. */
    private record Shaper(String kind, int request, int rateAt, int wideRateAttribute) {}

    private static final Shaper[] SHAPERS = {
        new Shaper("tbf", RTM_GETQDISC, 8, 4), new Shaper("htb", RTM_GETTCLASS, 20, 7)
    };

    private final Netlink netlink = new Netlink(Netlink.ROUTE);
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
        int[] indexAndFlags = new int[2];
        netlink.request(RTM_GETLINK, 0).put(new byte[16]);
        netlink.put(IFLA_IFNAME, name);
        int errno = netlink.send(link -> link.position(4).asIntBuffer().get(indexAndFlags));
        return errno != 0
                ? null
                : new State(
                        (indexAndFlags[1] & UP_WITH_CARRIER) == UP_WITH_CARRIER,
                        speedKbps(name),
                        shaperKbps(indexAndFlags[0]));
    }

    @Override
    public void close() {
        netlink.close();
        ioctls.close();
        events.close();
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

    private OptionalLong shaperKbps(int index) {
        AtomicLong bytesPerS = new AtomicLong();
        for (Shaper shaper : SHAPERS) {
            netlink.request(shaper.request, Netlink.DUMP)
                    .putInt(0)
                    .putInt(index)
                    .put(new byte[12]);
            netlink.send(answer -> {
                NetlinkAttributes has = new NetlinkAttributes(answer).after(TC_HEADER_BYTES);
                if (answer.getInt(4) == index
                        && answer.getInt(12) == TC_ROOT
                        && has.get(TCA_KIND).text().equals(shaper.kind)) {
                    ByteBuffer wide =
                            has.get(TCA_OPTIONS).get(shaper.wideRateAttribute).bytes();
                    ByteBuffer parameters = has.get(TCA_OPTIONS).get(TCA_PARMS).bytes();
                    if (parameters.limit() > shaper.rateAt) {
                        bytesPerS.addAndGet(
                                wide.limit() > 0
                                        ? wide.getLong(0)
                                        : Integer.toUnsignedLong(parameters.getInt(shaper.rateAt)));
                    }
                }
            });
        }
        return bytesPerS.get() == 0 ? OptionalLong.empty() : OptionalLong.of(bytesPerS.get() / 125);
    }
}
