package tv.tiercast.forwarder.linux;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.jna.Platform;
import java.net.Inet4Address;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** A Linux bridge with IGMP snooping. The forwarder owns all IPv4 entries of its ports. */
public final class LinuxBridge implements MulticastSwitch, AutoCloseable {
    private static final long SURVEY_EVERY_S = 2;

    private final String bridge;
    private final String uplink;
    private final Netlink links;
    private final MdbTable table;
    private final NftTable nft;
    /** A survey of a thousand ports takes milliseconds, which a cut must not wait for. */
    private final ScheduledExecutorService surveyor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("bridge-survey")
                    .setDaemon(true)
                    .build());

    private volatile BridgeSurvey survey;
    private volatile List<String> faults = List.of();
    private volatile UplinkTap tap;
    private volatile @Nullable Listener listener;

    /** Refuses a bridge that is not set up for this, and says how to mend it. */
    @SuppressWarnings("FutureReturnValueIgnored") // a survey keeps its own failure, as a fault
    public LinuxBridge(String bridge, String uplink) {
        if (!Platform.isLinux() || !Platform.is64Bit()) {
            throw new BadInputException("a bridge can be steered only on 64-bit Linux");
        }
        this.bridge = requireName(bridge);
        this.uplink = requireName(uplink);
        links = new Netlink(Netlink.ROUTE);
        survey = BridgeSurvey.take(links, bridge, uplink);
        if (!survey.faults().isEmpty()) {
            throw new OperationFailedException("the bridge is not ready: " + String.join("; ", survey.faults()));
        }
        tap = new UplinkTap(survey.uplinkIndex());
        tap.reporter.setOwnAddress(addressOf(bridge));
        table = new MdbTable();
        nft = new NftTable(bridge, uplink);
        nft.follow(survey);
        surveyor.scheduleWithFixedDelay(this::surveyAgain, SURVEY_EVERY_S, SURVEY_EVERY_S, SECONDS);
    }

    /** Refuses what is no interface's name, or would need quoting in a rule. */
    public static String requireName(String name) {
        if (!name.matches("[\\w.-]{1,15}")) {
            throw new BadInputException(
                    "'" + name + "' cannot name an interface: use up to 15 letters, digits, '.', '-' and '_'");
        }
        return name;
    }

    @Override
    public synchronized void listen(Listener next) {
        listener = next;
        tap.listen(next);
    }

    @Override
    public Set<Entry> entries() {
        return table.read(survey);
    }

    @Override
    public void change(List<Entry> add, List<Entry> remove) {
        table.change(survey, add, remove);
    }

    @Override
    public void join(Collection<Flow> flows) {
        tap.reporter.report(flows, true);
    }

    @Override
    public void leave(Collection<Flow> flows) {
        tap.reporter.report(flows, false);
    }

    @Override
    public Map<Flow, Long> receivedBytes() {
        return nft.receivedBytes();
    }

    @Override
    public List<String> faults() {
        return faults;
    }

    /** Leaves the kernel as it is, so that pictures go on. */
    @Override
    public synchronized void close() {
        surveyor.shutdownNow();
        tap.close();
        nft.close();
        table.close();
        links.close();
    }

    private synchronized void surveyAgain() {
        try {
            if (surveyor.isShutdown()) {
                return;
            }
            BridgeSurvey next = BridgeSurvey.take(links, bridge, uplink);
            if (next.uplinkIndex() != 0 && next.uplinkIndex() != survey.uplinkIndex()) {
                tap.close();
                tap = new UplinkTap(next.uplinkIndex());
                tap.listen(listener);
            }
            survey = next;
            tap.reporter.setOwnAddress(addressOf(bridge));
            nft.follow(next);
            faults = next.faults();
        } catch (RuntimeException e) {
            faults = List.of("cannot tend " + bridge + ": " + e.getMessage());
        }
    }

    private static int addressOf(String name) {
        try {
            NetworkInterface found = NetworkInterface.getByName(name);
            return found == null
                    ? 0
                    : found.inetAddresses()
                            .filter(Inet4Address.class::isInstance)
                            .mapToInt(InetAddresses::coerceToInteger)
                            .findFirst()
                            .orElse(0);
        } catch (SocketException e) {
            return 0;
        }
    }
}
