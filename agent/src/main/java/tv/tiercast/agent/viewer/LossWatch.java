package tv.tiercast.agent.viewer;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.core.link.SharedLoss;
import tv.tiercast.protocol.vitals.LossSpell;

/** Looks through a site's viewers for loss that they share. */
public final class LossWatch {
    private final Sessions sessions;
    private final SharedLoss shared = new SharedLoss();

    LossWatch(Sessions sessions) {
        this.sessions = sessions;
    }

    void doubtUplink(long nowMs) {
        shared.doubtUplink(nowMs);
    }

    /** Call it twice a second. The full count is left out while nobody suffers. */
    public List<LossSpell> review(long nowMs) {
        List<Session> all = sessions.all();
        if (all.stream().anyMatch(session -> SharedLoss.suffers(session.filter, session.kbps, nowMs))) {
            Set<String> lines = new HashSet<>();
            for (Session session : all) {
                // The screens of one household lose packets together when its line does, so one speaks for all.
                if (session.isMember() && (session.port == null || lines.add(session.port))) {
                    shared.count(session.filter, session.channel, session.kbps, nowMs);
                }
            }
        }
        return shared.review(nowMs);
    }
}
