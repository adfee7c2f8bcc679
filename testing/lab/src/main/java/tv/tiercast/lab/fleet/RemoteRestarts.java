package tv.tiercast.lab.fleet;

import java.util.HashSet;
import java.util.Set;
import tv.tiercast.lab.conduct.Node;

/** Tells a new process on another machine from the killed one, whose port stays open for a while. */
final class RemoteRestarts {
    private final Set<Node> dying = new HashSet<>();

    void onKill(Node node) {
        dying.add(node);
    }

    /** After a kill, the port must first have been seen closed. */
    boolean isBack(Node node, boolean listens) {
        if (!listens) {
            dying.remove(node);
        }
        return listens && !dying.contains(node);
    }
}
