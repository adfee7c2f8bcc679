package tv.tiercast.client;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * The agent that a viewer talks to, and those that it turns to if that fails. For a {@link SessionHost} to keep.
 *
 * @param others the standbys that were named last, and then the agents that it knew before, which may come back
 */
public record KnownAgents(InetSocketAddress agent, List<InetSocketAddress> others) {
    public static final int MAX_OTHERS = 4;

    public KnownAgents(InetSocketAddress agent) {
        this(agent, List.of());
    }

    /** After a redirect. The agent that is left goes to the end of the line. */
    public KnownAgents movedTo(InetSocketAddress next) {
        if (next.isUnresolved() || next.equals(agent)) {
            return this;
        }
        return of(next, others, List.of(agent));
    }

    /**
     * After a look-up of a silent agent's name. It may name standbys too, in any order, so an agent among them stays. A
     * standby is no place to go either: it calls the viewer when it has the site.
     */
    KnownAgents foundAt(List<InetSocketAddress> addresses, List<InetSocketAddress> standbys) {
        return addresses.contains(agent)
                ? this
                : addresses.stream()
                        .filter(found -> !standbys.contains(found))
                        .findFirst()
                        .map(this::movedTo)
                        .orElse(this);
    }

    public KnownAgents withStandbys(List<InetSocketAddress> named) {
        return of(agent, named, others);
    }

    /** The first of the others, up to this many. */
    public List<InetSocketAddress> standbys(int count) {
        return count >= others.size() ? others : others.subList(0, count);
    }

    private static KnownAgents of(
            InetSocketAddress agent, List<InetSocketAddress> first, List<InetSocketAddress> last) {
        return new KnownAgents(
                agent,
                Stream.concat(first.stream(), last.stream())
                        .filter(other -> !other.isUnresolved() && !other.equals(agent))
                        .distinct()
                        .limit(MAX_OTHERS)
                        .toList());
    }
}
