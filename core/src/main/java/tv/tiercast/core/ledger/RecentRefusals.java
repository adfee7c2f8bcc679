package tv.tiercast.core.ledger;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.KeptRefusal;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Each viewer's last committed refusal, so that any agent gives a retry the same reason. */
public final class RecentRefusals {
    static final int MAX_SIZE = 1_024;

    private final RecentByViewer<KeptRefusal> byViewer;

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

    /** Those for budget or priority that are still remembered at this time, oldest first. */
    public Stream<Refusal> forLackOfRoom(long wallMs) {
        return all().stream()
                .filter(kept -> kept.getWallMs() + RecentByViewer.LIFE_MS >= wallMs)
                .map(KeptRefusal::getRefusal)
                .filter(refusal -> refusal.getReason() == Reason.BUDGET || refusal.getReason() == Reason.PRIORITY);
    }

    public boolean isEmpty() {
        return all().isEmpty();
    }

    /** When the last of those that pass the test is forgotten; 0 if none does. */
    public long lapseWallMs(Predicate<Refusal> test) {
        return all().stream()
                .filter(kept -> test.test(kept.getRefusal()))
                .mapToLong(kept -> kept.getWallMs() + RecentByViewer.LIFE_MS)
                .max()
                .orElse(0);
    }

    Collection<KeptRefusal> all() {
        return byViewer.all();
    }

    void apply(SiteRecord record) {
        byViewer.dropLapsed(record.getWallMs());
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
