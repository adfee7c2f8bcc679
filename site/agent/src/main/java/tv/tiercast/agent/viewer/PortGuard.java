package tv.tiercast.agent.viewer;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.PortList;

/** Knows whom the site's forwarder can deliver to, so that nobody is admitted to a group that it will never get. */
public final class PortGuard {
    /** A forwarder has one table for all its sites. */
    private static final Interner<PortList> SHARED = Interners.newWeakInterner();

    private final Sessions sessions;
    private @Nullable PortList ports;

    PortGuard(Sessions sessions) {
        this.sessions = sessions;
    }

    /** Takes null from a forwarder that needs no ports, or does not say. */
    public void onPorts(@Nullable PortList next) {
        ports = next == null ? null : SHARED.intern(next);
    }

    /** A web player is never refused, since it may fetch its video over HTTP. Nor is a viewer behind a relay. */
    boolean refuses(Session session) {
        ViewerEndpoint from = session.endpoint();
        return from != null && !from.isLossless() && !session.relayed && lacksPort(session.viewer);
    }

    /** The members that get no picture for want of a port. A web player counts only if its ticket puts it on a line. */
    public List<Long> dark() {
        return ports == null
                ? List.of()
                : sessions.all().stream()
                        .filter(session -> session.isMember()
                                && !session.hasOwnCopy()
                                && (refuses(session) || (session.port != null && lacksPort(session.viewer))))
                        .map(session -> session.viewer)
                        .toList();
    }

    /** The packages that the ports table gives a viewer; empty if it sets no limit. */
    List<String> packagesOf(long viewer) {
        for (int i = 0; ports != null && i < ports.getPackagesCount(); i++) {
            if (Collections.binarySearch(ports.getPackages(i).getViewersList(), viewer) >= 0) {
                return ports.getPackages(i).getNamesList();
            }
        }
        return List.of();
    }

    public boolean lacksPort(long viewer) {
        return ports != null && Collections.binarySearch(ports.getViewersList(), viewer) < 0;
    }
}
