package tv.tiercast.core.ledger;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.KeptRefusal;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Each viewer's last committed refusal, so that any agent gives a retry the same reason. */
public final class RecentRefusals {
    static final int MAX_SIZE = 1_024;

    private static final Set<Reason> ROOM = Set.of(Reason.BUDGET, Reason.PRIORITY);

    /** A refusal for lack of room. Each record counts these, so what that reads is kept at hand. */
    record ForRoom(long viewer, int channel, int neededKbps, long lapseWallMs, Refusal refusal) {
        ForRoom(Refusal refusal, long lapseWallMs) {
            this(refusal.getViewer(), refusal.getChannel(), refusal.getNeededKbps(), lapseWallMs, refusal);
        }
    }

    private final RecentByViewer<KeptRefusal> byViewer;

    /** Null until it is asked for after a change. */
    private @Nullable List<ForRoom> forRoom;

    RecentRefusals(List<KeptRefusal> saved) {
        byViewer = new RecentByViewer<>(MAX_SIZE, KeptRefusal::getWallMs);
        saved.forEach(kept -> byViewer.put(kept.getRefusal().getViewer(), kept));
    }

    RecentRefusals(RecentRefusals original) {
        byViewer = new RecentByViewer<>(original.byViewer);
    }

    /** Null unless the viewer's last refusal is remembered, and is of this request. */
    public @Nullable Refusal of(long viewer, long requestKey) {
        KeptRefusal last = byViewer.get(viewer);
        return last != null && last.getRefusal().getRequestKey() == requestKey ? last.getRefusal() : null;
    }

    /** Those for budget or priority, oldest first. */
    List<ForRoom> forLackOfRoom() {
        List<ForRoom> known = forRoom;
        if (known == null) {
            known = all().stream()
                    .filter(kept -> ROOM.contains(kept.getRefusal().getReason()))
                    .map(kept -> new ForRoom(kept.getRefusal(), kept.getWallMs() + RecentByViewer.LIFE_MS))
                    .toList();
            forRoom = known;
        }
        return known;
    }

    Collection<KeptRefusal> all() {
        return byViewer.all();
    }

    void apply(SiteRecord record) {
        if (byViewer.dropLapsed(record.getWallMs()) || record.getRefusalsCount() > 0) {
            forRoom = null;
        }
        for (int i = 0; i < record.getRefusalsCount(); i++) {
            Refusal refusal = record.getRefusals(i);
            byViewer.put(
                    refusal.getViewer(),
                    KeptRefusal.newBuilder()
                            .setRefusal(refusal)
                            .setWallMs(record.getWallMs())
                            .build());
        }
    }
}
