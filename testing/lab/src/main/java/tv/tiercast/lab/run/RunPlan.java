package tv.tiercast.lab.run;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.conduct.FaultPlayer;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.fleet.Sizing;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.scenario.NodeName;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.BadInputException;

/**
 * All that decides a run.
 *
 * @param file the scenario's, which the viewers' processes read for themselves
 * @param spread null for a run on this machine alone
 */
public record RunPlan(
        Path file,
        Scenario scenario,
        Sizing sizing,
        RunFolder folder,
        @Nullable Spread spread) {
    /**
     * What a run on several machines needs besides.
     *
     * @param keys a copy of one folder from {@code tiercast keys create} on every machine
     * @param startAtWallMs measuring starts no earlier, so that outside faults can be timed; 0 for at once
     */
    public record Spread(Machines machines, Path keys, long startAtWallMs) {
        public void check(Scenario scenario) {
            if (scenario.video() != null) {
                throw new BadInputException("'data_plane: linux' plays on one machine only");
            }
            if (machines.controllers().size() != scenario.controllers()) {
                throw new BadInputException("the scenario has " + scenario.controllers() + " controllers, but "
                        + machines.controllers().size() + " hosts are named for them");
            }
            if (machines.siteHosts().size() > scenario.sites().count()) {
                throw new BadInputException("there are more site hosts than sites");
            }
            if (!FaultPlayer.faultsOf(scenario).stream().map(Event::action).allMatch(Spread::canPlay)) {
                throw new BadInputException(
                        "across machines a fault cannot name leader-of-site-N, or bring back an old disk");
            }
        }

        /** Each machine plays the faults by itself, so all must agree on whom one hits, and only the runner follows the leaders. */
        private static boolean canPlay(Action fault) {
            return !(fault instanceof Action.OnNode onNode && onNode.node().kind() == NodeName.Kind.LEADER_OF_SITE)
                    && !(fault instanceof Action.Kill kill && kill.disk() == Action.Kill.Disk.OLD);
        }
    }

    public boolean isRunner() {
        return spread == null || spread.machines().isRunner();
    }
}
