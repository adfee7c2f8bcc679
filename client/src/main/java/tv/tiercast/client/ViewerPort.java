package tv.tiercast.client;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** A UDP port and a loop, for one {@link Viewer} or for many of one site. */
public final class ViewerPort {
    /** Where a site's agents were last found. */
    record Whereabouts(Address agentName, List<Address> standbyNames, KnownAgents agents) {}

    final Platform platform;
    final Loop loop;
    final FoundNames book;
    final DatagramPort socket;
    final byte[] buffer = new byte[Datagrams.MAX_BYTES];

    /** A shared port speaks for screens elsewhere, so a train to it would cross none of their lines. */
    final boolean isAtScreen;

    /** A new viewer starts from where another was last answered, and so need not find a takeover for itself. */
    volatile Whereabouts whereabouts;

    private final Map<Long, Viewer> viewers = new ConcurrentHashMap<>();
    private volatile boolean stopped;

    /** @param standby where to turn if {@code agent} has already failed; an agent that answers names its own */
    public ViewerPort(Platform platform, Loop loop, Address agent, @Nullable Address standby) {
        this(platform, () -> loop, agent, standby, FoundNames::askTheSystem, false);
    }

    ViewerPort(
            Platform platform,
            Supplier<Loop> loops,
            Address agent,
            @Nullable Address standby,
            Function<Address, List<InetSocketAddress>> resolver,
            boolean isAtScreen) {
        List<InetSocketAddress> found = resolver.apply(agent);
        if (found.isEmpty()) {
            throw new BadInputException("the agent's host '" + agent.host() + "' is not known");
        }
        this.isAtScreen = isAtScreen;
        this.platform = platform;
        this.whereabouts =
                new Whereabouts(agent, standby == null ? List.of() : List.of(standby), new KnownAgents(found.get(0)));
        this.loop = loops.get();
        this.book = new FoundNames(
                platform, loop, resolver, name -> viewers.values().forEach(each -> each.onFound(name)));
        book.note(agent, found);
        this.socket = platform.network()
                .bind(Viewer.localAddressFor(found.get(0)), loop, (from, data, length) -> onDatagram(data, length));
        platform.onStop(this::onStop);
    }

    /** It replaces any other viewer with that number. */
    void add(long number, Viewer viewer) {
        viewers.put(number, viewer);
        if (stopped) {
            viewer.abandon();
        }
    }

    void remove(long number, Viewer viewer) {
        viewers.remove(number, viewer);
    }

    private void onDatagram(byte[] data, int length) {
        Viewer viewer = Datagrams.is(Datagrams.TO_VIEWER, data, length) ? viewers.get(Datagrams.viewer(data)) : null;
        if (viewer != null) {
            viewer.onDatagram(data, length);
        }
    }

    private void onStop() {
        stopped = true;
        viewers.values().forEach(Viewer::abandon);
    }
}
