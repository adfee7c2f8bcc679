package tv.tiercast.lab.fleet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/**
 * The machines of a run that spans several. Each works out the same layout from these lists, and starts
 * only its own part.
 *
 * @param self this machine's name in the lists
 * @param runner the machine that plays the operator, and adds up the site hosts' verdicts and figures
 * @param siteHosts each runs an agent, a forwarder and their viewers, and the standby of the host before it
 */
public record Machines(String self, String runner, List<String> controllers, List<String> siteHosts, int firstPort) {
    public Machines {
        if (controllers.isEmpty() || siteHosts.isEmpty()) {
            throw new BadInputException("a run on several machines needs hosts for controllers and for sites");
        }
        if (!self.equals(runner)
                && Stream.concat(controllers.stream(), siteHosts.stream()).noneMatch(self::equals)) {
            throw new BadInputException("this machine, '" + self + "', is in none of the lists of hosts");
        }
    }

    public boolean runs(Node node) {
        return hostOf(node).equals(self);
    }

    public boolean isRunner() {
        return self.equals(runner);
    }

    public Address runnerAddress() {
        return new Address(runner, firstPort);
    }

    /** Where the runner tells the time. */
    public Address timekeeperAddress() {
        return new Address(runner, firstPort - 1);
    }

    /** Where the runner takes the site hosts' verdicts and figures. */
    public Address resultsAddress() {
        return new Address(runner, firstPort - 2);
    }

    /** Where a controller's machine stores the records that measure the limit, by UDP. */
    public Address storeAddress(int controller) {
        return new Address(controllers.get(controller), firstPort - 1 - controller);
    }

    /** Every machine but the runner. */
    public List<String> others() {
        return Stream.concat(controllers.stream(), siteHosts.stream())
                .filter(host -> !host.equals(runner))
                .distinct()
                .toList();
    }

    /** Counts ports up from the first, on each machine. */
    public Layout.Addresses addresses() {
        Map<String, Integer> taken = new HashMap<>();
        return node -> new Address(hostOf(node), firstPort + taken.merge(hostOf(node), 1, Integer::sum));
    }

    private String hostOf(Node node) {
        if (node.kind() == Node.Kind.CONTROLLER) {
            return controllers.get(node.index());
        }
        int turn = node.index() / siteHosts.size();
        if (turn < siteHosts.size()) {
            return siteHosts.get((node.index() + turn) % siteHosts.size());
        }
        // With fewer site hosts than agents for each site, the other machines take the rest.
        return Stream.concat(Stream.of(runner), controllers.stream())
                .filter(host -> !siteHosts.contains(host))
                .distinct()
                .skip(turn - siteHosts.size())
                .findFirst()
                .orElseThrow(() -> new BadInputException(
                        "there are too few machines to give each of a site's agents its own; lower 'agents_per_site'"));
    }
}
