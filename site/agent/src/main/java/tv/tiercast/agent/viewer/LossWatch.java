package tv.tiercast.agent.viewer;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.core.link.SharedLoss;
import tv.tiercast.protocol.vitals.LossSpell;

/** Looks through a site's viewers for loss that they share. */
public final class LossWatch {
    private final SessionTable sessions;
    private final SharedLoss shared = new SharedLoss();

    LossWatch(SessionTable sessions) {
        this.sessions = sessions;
    }

    void doubtUplink(long nowMs) {
        shared.doubtUplink(nowMs);
    }

    /** Call it twice a second. */
    public List<LossSpell> review(long nowMs) {
        Set<String> lines = new HashSet<>();
        for (int slot = 0; slot < sessions.size(); slot++) {
            SessionRow row = sessions.row(slot);
            // The screens of one household lose packets together when its line does, so one speaks for all.
            if (row.isMember() && (!row.hasPort() || lines.add(sessions.all().get(slot).port))) {
                shared.count(row.filter(), row.channel(), row.kbps(), nowMs);
            }
        }
        return shared.review(nowMs);
    }
}
