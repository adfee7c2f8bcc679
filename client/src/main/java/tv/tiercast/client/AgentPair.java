package tv.tiercast.client;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The agent that a viewer talks to, and the one that it turns to if that fails. For a {@link SessionHost} to keep. */
public record AgentPair(InetSocketAddress agent, @Nullable InetSocketAddress standby) {
    /** After a redirect. An agent that is left for its standby is the likeliest to stand by next. */
    public AgentPair movedTo(InetSocketAddress next) {
        if (next.isUnresolved() || next.equals(agent)) {
            return this;
        }
        return new AgentPair(next, standby == null || next.equals(standby) ? agent : standby);
    }

    public AgentPair withStandby(InetSocketAddress next) {
        return next.isUnresolved() || next.equals(agent) || next.equals(standby) ? this : new AgentPair(agent, next);
    }
}
