package tv.tiercast.agent.viewer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.vitals.ViewerDamage;

/** What the few viewers with lossy lines say that they lose before and after repair. It is for {@code why}, and decides nothing. */
final class LineLosses {
    private static final long KEEP_MS = 3_000;

    private record Said(long atMs, int beforePpm, int afterPpm) {}

    /** The oldest first. */
    private final Map<Long, Said> byViewer = new LinkedHashMap<>(0);

    void note(long viewer, FlatMessage report, long nowMs) {
        if (report.beforeRepairPpm > 0) {
            byViewer.remove(viewer);
            byViewer.put(
                    viewer,
                    new Said(
                            nowMs,
                            Math.min(1_000_000, report.beforeRepairPpm),
                            Math.min(1_000_000, report.afterRepairPpm)));
            forgetOld(nowMs);
        }
    }

    List<ViewerDamage> byViewer(long nowMs) {
        forgetOld(nowMs);
        return byViewer.entrySet().stream()
                .map(each -> ViewerDamage.newBuilder()
                        .setViewer(each.getKey())
                        .setBeforeRepairPpm(each.getValue().beforePpm)
                        .setAfterRepairPpm(each.getValue().afterPpm)
                        .build())
                .toList();
    }

    private void forgetOld(long nowMs) {
        for (var oldest = byViewer.values().iterator(); oldest.hasNext() && nowMs - oldest.next().atMs >= KEEP_MS; ) {
            oldest.remove();
        }
    }
}
