package tv.tiercast.protocol.ticket;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The marks of revoked API tokens, which travel with a site's keys and so outlast the controllers' disks. */
public final class RevokedTokens {
    public static final int MOST_KEPT = 500;

    private RevokedTokens() {}

    /** The newest of both, oldest first. */
    public static List<Long> merged(List<Long> earlier, List<Long> later) {
        List<Long> all = Stream.concat(earlier.stream().filter(mark -> !later.contains(mark)), later.stream())
                .toList();
        return all.subList(Math.max(0, all.size() - MOST_KEPT), all.size());
    }

    /** Whether older marks may have made room for these. */
    public static boolean mayBeIncomplete(Collection<Long> marks) {
        return marks.size() >= MOST_KEPT;
    }
}
