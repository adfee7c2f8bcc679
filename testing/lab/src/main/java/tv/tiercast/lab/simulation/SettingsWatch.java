package tv.tiercast.lab.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;

/**
 * Follows the settings of controllers that lose history, and so number configurations by themselves. The checker is told
 * of each. No number of a configuration or a ticket key may ever stand for two.
 */
final class SettingsWatch {
    private static final long LOOK_EVERY_MS = 5;

    private final SimFleet fleet;
    private final RunLog log;
    private final List<String> problems;
    private final Map<Long, NetworkConfig> configs = new HashMap<>();
    private final Map<Integer, TicketKey> keys = new HashMap<>();
    private Settings newest;

    SettingsWatch(SimFleet fleet, RunLog log, Settings first, List<String> problems) {
        this.fleet = fleet;
        this.log = log;
        this.problems = problems;
        this.newest = first;
        configs.put(first.getConfig().getVersion(), first.getConfig());
    }

    void start() {
        log.loop().every(LOOK_EVERY_MS, MILLISECONDS, this::newest);
    }

    /** The newest that any controller has committed since the last loss. */
    Settings newest() {
        fleet.runningControllers().stream()
                .map(node -> node.operator().settings())
                .filter(settings -> settings.getRevision() > newest.getRevision())
                .forEach(this::startFrom);
        return newest;
    }

    void startFrom(Settings settings) {
        newest = settings;
        NetworkConfig config = settings.getConfig();
        NetworkConfig before = configs.put(config.getVersion(), config);
        if (before == null) {
            log.write(RunEvent.newBuilder().setNetwork(config));
        } else if (!before.equals(config)) {
            problems.add("version " + config.getVersion() + " of the configuration was used twice");
        }
        for (TicketKey key : settings.getTicketKeysList()) {
            if (!key.equals(keys.computeIfAbsent(key.getId(), id -> key))) {
                problems.add("the number of ticket key " + key.getId() + " was used twice");
            }
        }
    }
}
