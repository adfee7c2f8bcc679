package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** A simulated forwarder of sites 0-7, and peers that speak to it. */
final class ForwarderRig {
    private static final Address ADDRESS = Address.loopback(7600);
    private static final SiteSet SITES = SiteSet.parse("0-7");

    final World world;
    final Machine forwarder;
    ForwarderNode node;
    private final DataPlane.Factory planes;

    ForwarderRig(long seed) {
        this(seed, ByteCounters.FACTORY);
    }

    ForwarderRig(long seed, DataPlane.Factory planes) {
        world = new World(seed);
        forwarder = world.machine("forwarder", new Identity(Identity.Role.FORWARDER, "forwarder", SITES));
        this.planes = planes;
        restart();
    }

    /** Runs the forwarder, whatever its machine ran last. */
    void restart() {
        forwarder.kill();
        forwarder.start(platform -> node =
                new ForwarderNode(platform, new ForwarderSettings(ADDRESS, Path.of("data"), SITES, 2, 4_096), planes));
    }

    /** Site 0's owner says that its table is the last that was delivered, so that a restarted forwarder delivers it. */
    void witness() {
        Peer owner = connect(Identity.Role.AGENT, "witness", "0");
        owner.call(
                0,
                ForwarderCall.newBuilder()
                        .setInstall(install(owner.open(0).getEpoch()).setWitnessed(true)));
    }

    Peer connect(Identity.Role role, String sites) {
        return connect(role, "peer", sites);
    }

    Peer connect(Identity.Role role, String name, String sites) {
        Platform platform = world.machine(name, new Identity(role, name, SiteSet.parse(sites)))
                .boot();
        Peer peer = new Peer();
        platform.network().dial(ADDRESS, platform.newLoop("peer"), peer);
        world.runUntil("connected", ofSeconds(1), () -> peer.link != null);
        return peer;
    }

    static SiteRecord record(int site, long version, long budgetKbps, Change... changes) {
        return SiteRecord.newBuilder()
                .setSite(site)
                .setVersion(version)
                .setBudget(Budgets.of(budgetKbps))
                .addAllChanges(List.of(changes))
                .build();
    }

    static Change place(long viewer, int channel, int kbps, Reason reason) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(kbps)
                .setReason(reason)
                .setPriority(Priority.forNumber((int) (viewer % 4) + 1))
                .setDevice("tv")
                .build();
    }

    static Install.Builder install(long epoch, SiteRecord... records) {
        return Install.newBuilder().setEpoch(epoch).addAllRecords(List.of(records));
    }

    final class Peer implements LinkHandler {
        final List<ForwarderEvent> events = new ArrayList<>();
        Link link;
        boolean closed;

        void send(int site, ForwarderCall.Builder call) {
            link.send(ToForwarder.newBuilder()
                    .addCalls(call.setSite(site))
                    .build()
                    .toByteArray());
        }

        /** Sends a call and gives the forwarder time to answer. */
        void call(int site, ForwarderCall.Builder call) {
            send(site, call);
            world.runFor(ofMillis(20));
        }

        ForwarderEvent install(Install.Builder install) {
            call(0, ForwarderCall.newBuilder().setInstall(install));
            return last(event -> event.hasInstalled() || event.hasRejected(), Function.identity());
        }

        void giveCatalog(NetworkConfig network) {
            SealedCatalogs.Builder sealed = SealedCatalogs.newBuilder();
            sealed.addCatalogsBuilder().setConfig(network);
            link.send(ToForwarder.newBuilder()
                    .setCatalog(SavedCatalog.newBuilder()
                            .setTag(1)
                            .setSealed(sealed.build().toByteString()))
                    .build()
                    .toByteArray());
        }

        Table open(int site) {
            call(site, ForwarderCall.newBuilder().setOpen(Open.getDefaultInstance()));
            return last(ForwarderEvent::hasTable, ForwarderEvent::getTable);
        }

        <T> T last(Predicate<ForwarderEvent> kind, Function<ForwarderEvent, T> body) {
            return body.apply(events.stream().filter(kind).reduce((a, b) -> b).orElseThrow());
        }

        @Override
        public void onOpen(Link opened) {
            link = opened;
        }

        @Override
        public void onFrame(Link from, byte[] frame) {
            try {
                events.addAll(FromForwarder.parseFrom(frame).getEventsList());
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public void onClose(Link gone) {
            closed = true;
        }
    }
}
