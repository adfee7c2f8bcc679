package tv.tiercast.lab.conduct;

import java.util.List;
import java.util.Optional;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.runtime.SiteSet;

/** The nodes on which faults are played: real processes or simulated ones. Called on the conductor's loop. */
public interface Stage {
    /** The sites of each host: a forwarder with that index, and the agents that {@link Node#agent} describes. */
    List<SiteSet> hostedSites();

    /** The agent that owns the site now, or did last. */
    default Node activeAgent(int site, Node first) {
        return first;
    }

    /**
     * Starts a fault.
     *
     * @param nodes those that it hits; none for a cut-off
     * @return what undoes it, or nothing if it could not fire, as when the node is already down
     */
    Optional<Runnable> strike(Action fault, List<Node> nodes);

    /** After a kill is undone: whether the node has started and listens again. */
    default boolean isBack(Node node) {
        return true;
    }
}
