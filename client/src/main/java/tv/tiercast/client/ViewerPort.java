package tv.tiercast.client;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    /** Where a viewer was last answered. A new one starts there, and one that has lost its agent turns there. */
    volatile Whereabouts whereabouts;

    /** By number. Several may claim one, as while a ticket is checked, and each reads only what its own ticket has sealed. */
    private final Map<Long, List<Viewer>> viewers = new ConcurrentHashMap<>();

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
        this.book = new FoundNames(platform, loop, resolver, name -> all().forEach(each -> each.onFound(name)));
        book.note(agent, found);
        // Not on loopback even if the agent is, since its standby may be elsewhere.
        Address local = everywhere(found.get(0));
        this.socket = platform.network().bind(local, loop, (from, data, length) -> onDatagram(data, length));
        platform.onStop(this::onStop);
    }

    /** Names the site's agents, as another source knows them. New viewers turn to them, and so do those that have lost theirs. */
    public void learnOf(List<Address> agents) {
        Whereabouts known = whereabouts;
        List<Address> others =
                agents.stream().filter(name -> !name.equals(known.agentName)).toList();
        if (!known.standbyNames.containsAll(others)) {
            whereabouts = new Whereabouts(known.agentName, others, known.agents);
        }
    }

    static Address everywhere(InetSocketAddress agent) {
        return new Address(agent.getAddress() instanceof Inet6Address ? "::" : "0.0.0.0", 0);
    }

    void add(long number, Viewer viewer) {
        viewers.merge(
                number,
                List.of(viewer),
                (others, added) ->
                        Stream.concat(others.stream(), added.stream()).toList());
        if (stopped) {
            viewer.abandon();
        }
    }

    void remove(long number, Viewer viewer) {
        viewers.computeIfPresent(number, (same, known) -> {
            List<Viewer> others =
                    known.stream().filter(each -> !each.equals(viewer)).toList();
            return others.isEmpty() ? null : others;
        });
    }

    private Stream<Viewer> all() {
        return viewers.values().stream().flatMap(List::stream);
    }

    private void onDatagram(byte[] data, int length) {
        if (Datagrams.is(Datagrams.TO_VIEWER, data, length)) {
            viewers.getOrDefault(Datagrams.viewer(data), List.of()).forEach(each -> each.onDatagram(data, length));
        }
    }

    private void onStop() {
        stopped = true;
        all().forEach(Viewer::abandon);
    }
}
