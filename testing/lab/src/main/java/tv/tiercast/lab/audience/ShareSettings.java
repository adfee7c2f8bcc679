package tv.tiercast.lab.audience;

import java.util.BitSet;
import java.util.List;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/**
 * One share of a scenario's audience.
 *
 * @param name unique in the run; it names the share's history files
 * @param routes the sites that it plays; those past the scenario's last site are left out
 * @param masterKey from which it makes its viewers' tickets
 * @param runner the run's {@link AudienceCoordinator}
 * @param loops the most threads that play viewers
 */
public record ShareSettings(
        String name, Scenario scenario, List<SiteRoute> routes, TicketKey masterKey, Address runner, int loops) {
    private static final int MAX_LOOPS = 256;

    public ShareSettings {
        routes = List.copyOf(routes);
        if (!name.matches("[\\w-]{1,60}")) {
            throw new BadInputException("'" + name + "' cannot name a share: use up to 60 letters, digits, - and _");
        }
        if (loops < 1 || loops > MAX_LOOPS) {
            throw new BadInputException("a share needs 1 to " + MAX_LOOPS + " threads, not " + loops);
        }
        BitSet seen = new BitSet();
        routes.stream().flatMapToInt(route -> route.sites().stream()).forEach(site -> {
            if (seen.get(site)) {
                throw new BadInputException("site " + site + " is in two routes");
            }
            seen.set(site);
        });
    }
}
