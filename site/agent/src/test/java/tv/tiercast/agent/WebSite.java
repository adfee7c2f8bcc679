package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.web.WebGateway;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.runtime.real.WebSettings;

/** One site on real loopback sockets, with scripted controllers, for players that cannot be simulated. */
final class WebSite implements AutoCloseable {
    private static final Address ANY = Address.loopback(0);

    final Pki pki;

    private final Path folder;
    private final TicketKey master = MasterKeys.generate(1, new SecureRandom()::nextLong);
    private final List<RealPlatform> platforms = new ArrayList<>();
    private final ScriptedControllers controllers;
    private final Address forwarder;
    private final RealPlatform cluster;
    private final RealPlatform forwarding;
    private Entrance newestAgent;

    WebSite(Path folder) {
        this.folder = folder;
        pki = Pki.create(folder.resolve("ca"));
        cluster = platform(Role.CONTROLLER);
        forwarding = platform(Role.FORWARDER);
        controllers = new ScriptedControllers(cluster, master, Collections.nCopies(3, ANY));
        forwarder = new ForwarderNode(forwarding, new ForwarderSettings(ANY, folder.resolve("f"), AgentRig.SITES))
                .address();
    }

    /** Returns once the agent owns the site, and has its keys and its table. */
    Address startAgent(WebSettings web) {
        Entrance lane = launchAgent(web);
        Address address = lane.address();
        await(cluster ->
                cluster.ledger.owner().getViewerAddress().equals(address.toString()) && cluster.hasFreshStates());
        await(cluster -> CompletableFuture.supplyAsync(() -> lane.serves(SITE), lane.loop())
                .join());
        return address;
    }

    Entrance launchAgent(WebSettings web) {
        RealPlatform platform = platform(Role.AGENT);
        AgentNode agent = new AgentNode(
                platform,
                new AgentSettings(
                        controllers.addresses,
                        List.of(new LaneSettings(AgentRig.SITES, freeForTcpAndUdp(), forwarder)),
                        StartingRole.TAKE_OVER));
        WebGateway.start(platform, agent.entrances(), web);
        newestAgent = agent.entrances().get(0);
        return newestAgent;
    }

    Entrance newestAgent() {
        return newestAgent;
    }

    void stopNewestAgent() {
        platforms.remove(platforms.size() - 1).close();
    }

    void stopForwarder() {
        forwarding.close();
    }

    void stopControllers() {
        cluster.close();
    }

    String ticket(long viewer) {
        return SiteKey.derive(master, SITE).issue(viewer, Priority.STANDARD, 0).toText();
    }

    String ticketOnPort(long viewer, String port) {
        return SiteKey.derive(master, SITE)
                .issue(viewer, Priority.STANDARD, TicketTerm.getDefaultInstance(), port)
                .toText();
    }

    /** Under a key that the site has not heard of. */
    String ticketUnderNextKey(long viewer) {
        return SiteKey.derive(MasterKeys.generate(2, new SecureRandom()::nextLong), SITE)
                .issue(viewer, Priority.STANDARD, 0)
                .toText();
    }

    void retireKey() {
        script(cluster -> cluster.masters = List.of(MasterKeys.generate(2, () -> 2), MasterKeys.generate(3, () -> 3)));
    }

    String expiredTicket(long viewer) {
        return SiteKey.derive(master, SITE).issue(viewer, Priority.STANDARD, 1).toText();
    }

    void script(Consumer<ScriptedControllers> action) {
        CompletableFuture.runAsync(() -> action.accept(controllers), controllers.loop)
                .join();
    }

    void await(Predicate<ScriptedControllers> condition) {
        for (int tries = 0;
                !CompletableFuture.supplyAsync(() -> condition.test(controllers), controllers.loop)
                        .join();
                tries++) {
            assertThat(tries).as("tries at the condition").isLessThan(3_000);
            LockSupport.parkNanos(10_000_000);
        }
    }

    @Override
    public void close() {
        platforms.forEach(RealPlatform::close);
    }

    /** With port 0 the agent would get a free UDP port, whose number some TCP connection may be using. */
    private static Address freeForTcpAndUdp() {
        InetAddress loopback = ANY.resolve().getAddress();
        for (int tries = 1; ; tries++) {
            try (ServerSocket tcp = new ServerSocket(0, 1, loopback);
                    DatagramSocket udp = new DatagramSocket(tcp.getLocalPort(), loopback)) {
                return Address.loopback(udp.getLocalPort());
            } catch (IOException e) {
                assertThat(tries).as("tries at a free port: %s", e).isLessThan(20);
            }
        }
    }

    private RealPlatform platform(Role role) {
        Path keys = folder.resolve("node-" + platforms.size());
        pki.issue(new Identity(role, "node-" + platforms.size(), SiteSet.ALL), List.of(Address.LOOPBACK), 1, keys);
        RealPlatform platform = RealPlatform.start(Credentials.load(keys));
        platforms.add(platform);
        return platform;
    }
}
