package tv.tiercast.lab.fleet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** Which process hosts which sites, and at which address each node listens. */
public record Layout(List<Member> controllers, List<Host> hosts) {
    private static final int MOST_LANES = 220;

    /** A forwarder and its agents. All but the first of those start as standbys. */
    public record Host(int index, SiteSet sites, Address forwarder, List<Agent> agents) {}

    /** The agents of one host have the same sites in the same lanes. */
    public record Agent(Node node, List<Lane> lanes) {}

    /** One thread of an agent, with its own port for viewers and its own links. */
    public record Lane(SiteSet sites, Address viewers) {}

    /** Hands out addresses, a new one at each call. */
    public interface Addresses {
        Address next(Node node);
    }

    /**
     * Sites are dealt round to the lanes, so that neighbours in a storm are spread as they would be over
     * real sites' own machines. Sites that the scenario cuts off together get lanes of their own.
     */
    public static Layout of(Scenario scenario, int hostCount, int lanesPerHost, Addresses addresses) {
        List<Member> controllers = IntStream.range(0, scenario.controllers())
                .mapToObj(Node::controller)
                .map(node -> new Member(
                        node.index(),
                        addresses.next(node),
                        addresses.next(node),
                        addresses.next(node),
                        scenario.zoneOf(node.index())))
                .toList();
        List<SiteSet> cutOffs = scenario.events().stream()
                .flatMap(event -> event.action() instanceof Action.CutOff cut
                        ? List.of(cut.sites()).stream()
                        : List.<SiteSet>of().stream())
                .distinct()
                .toList();
        List<Host> hosts = new ArrayList<>();
        for (int index = 0; index < Math.min(hostCount, scenario.sites().count()); index++) {
            int host = index;
            SiteSet sites = SiteSet.of(scenario.allSites().stream().filter(site -> site % hostCount == host));
            Map<List<Object>, IntStream.Builder> byLane = new LinkedHashMap<>();
            sites.stream().forEach(site -> {
                List<Boolean> fate =
                        cutOffs.stream().map(cut -> cut.contains(site)).toList();
                byLane.computeIfAbsent(List.of(site / hostCount % lanesPerHost, fate), key -> IntStream.builder())
                        .add(site);
            });
            if (byLane.size() > MOST_LANES / Math.min(hostCount, 4) / scenario.agentsPerSite()) {
                throw new BadInputException("the scenario's cut_off events split an agent's sites into " + byLane.size()
                        + " parts; use fewer different sets of sites");
            }
            List<SiteSet> split = byLane.values().stream()
                    .map(lane -> SiteSet.of(lane.build()))
                    .toList();
            List<Agent> agents = IntStream.range(0, scenario.agentsPerSite())
                    .mapToObj(turn -> Node.agent(
                            host + turn * Math.min(hostCount, scenario.sites().count())))
                    .map(node -> new Agent(
                            node,
                            split.stream()
                                    .map(lane -> new Lane(lane, addresses.next(node)))
                                    .toList()))
                    .toList();
            hosts.add(new Host(host, sites, addresses.next(Node.forwarder(host)), agents));
        }
        return new Layout(controllers, List.copyOf(hosts));
    }

    public Address forwarderOf(int site) {
        return hosts.stream()
                .filter(host -> host.sites().contains(site))
                .findFirst()
                .orElseThrow()
                .forwarder();
    }
}
