package tv.tiercast.controller.link;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import tv.tiercast.protocol.site.FromSite;

/**
 * Tells agents of 0.1.0, whose first digest on a link has no vitals. Their clock ids are kept, so that nothing gets
 * through when they dial again. Any thread may call it.
 */
final class OldAgents {
    private static final int MOST_KEPT = 10_000;

    private final Cache<Long, Boolean> clockIds =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    boolean sent(AgentLink link, List<FromSite> messages) {
        for (int i = 0; i < messages.size() && !link.sentDigest; i++) {
            FromSite message = messages.get(i);
            if ((message.getDigest().getFull() && message.getDigest().getVitalsCount() == 0)
                    || clockIds.getIfPresent(message.getClockId()) != null) {
                messages.forEach(each -> clockIds.put(each.getClockId(), true));
                return true;
            }
            link.sentDigest = message.hasDigest();
        }
        return false;
    }
}
