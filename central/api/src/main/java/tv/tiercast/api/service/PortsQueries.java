package tv.tiercast.api.service;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tv.tiercast.api.model.PortsState.State;
import tv.tiercast.api.model.PortsStates;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ports.PortRows;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.vitals.HeldPorts;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Reads the ports tables that the shards keep. */
public final class PortsQueries {
    /** A site's committed table, and what else its leader knows of it. */
    record Kept(SitePorts table, SiteState state) {}

    private final Backend backend;
    private final ShardQueries shards;

    public PortsQueries(Backend backend) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
    }

    public PortsStates list() {
        Map<Integer, SiteState> states = new HashMap<>();
        vouchedFor(shards.sweep(page -> Query.newBuilder().setOverview(page)).values())
                .forEach(reply -> reply.getStatesList().forEach(state -> states.put(state.getSite(), state)));
        PortsStates.Builder list = PortsStates.newBuilder();
        for (SiteConfig site : backend.index().all()) {
            SiteState state = states.get(site.getId());
            list.addSitesBuilder()
                    .setSite(site.getId())
                    .setName(site.getName())
                    .setState(state == null ? State.UNKNOWN : stateOf(state))
                    .setViewers(state == null ? 0 : state.getPortsViewers());
        }
        return list.build();
    }

    public PortRows rows(SiteRequest request) {
        int site = backend.index().site(request.getSite()).getId();
        Kept kept = kept(Set.of(site)).get(site);
        if (kept == null) {
            throw ApiException.unavailable("the shard of site " + site + " has no quorum");
        }
        if (kept.table.getVersion() == 0) {
            throw ApiException.notFound("the controllers have no ports table for site " + site);
        }
        return PortRows.newBuilder()
                .addAllRows(PackedPorts.unpack(kept.table.getPacked()))
                .build();
    }

    /** For at least those of these sites whose shards have a quorum. */
    Map<Integer, Kept> kept(Set<Integer> sites) {
        int first = sites.iterator().next();
        Map<Integer, Kept> kept = new HashMap<>();
        vouchedFor(
                        sites.size() == 1
                                ? List.of(shards.about(first, Query.newBuilder().setPortsOf(first)))
                                : shards.sweep(page -> Query.newBuilder().setPorts(page))
                                        .values())
                .forEach(reply -> {
                    for (int i = 0; i < reply.getStatesCount(); i++) {
                        kept.put(reply.getStates(i).getSite(), new Kept(reply.getPorts(i), reply.getStates(i)));
                    }
                });
        return kept;
    }

    static State stateOf(SiteState site) {
        if (site.getPortsVersion() == 0) {
            return site.getUnreported() ? State.UNKNOWN : State.NONE;
        }
        Optional<NodeVitals> forwarder = forwarderOf(site);
        if (forwarder.isEmpty() || site.getForwarderDown()) {
            return State.PENDING;
        }
        if (!forwarder.get().hasPorts()) {
            return State.UNUSED;
        }
        HeldPorts held = forwarder.get().getPorts();
        if (held.getVersion() == site.getPortsVersion()) {
            return State.IN_FORCE;
        }
        return held.getRefusedVersion() == site.getPortsVersion() ? State.REFUSED : State.PENDING;
    }

    static Optional<NodeVitals> forwarderOf(SiteState site) {
        return site.getVitalsList().stream()
                .filter(node -> node.getRole().equals("forwarder"))
                .findFirst();
    }

    private static Stream<Reply> vouchedFor(Collection<ShardQueries.Answer> answers) {
        return answers.stream().filter(answer -> !answer.stale()).map(ShardQueries.Answer::reply);
    }
}
