package tv.tiercast.controller.site;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.protocol.ledger.Reason;

/**
 * When a site's viewers really moved, where that was not when the move was committed. It is kept for display alone, and is
 * neither replicated nor saved.
 */
final class DeliveryTimes {
    private static final int MOST_KEPT = 64;
    private static final long NOT_YET = 0;

    /** By version: when the site installed a record that had to wait for it. */
    private final NavigableMap<Long, Long> heldUp = new TreeMap<>();

    /** By the version that commits it: when the site fell back. */
    private final NavigableMap<Long, Long> fallbacks = new TreeMap<>();

    private long installedVersion;

    void onHeldUp(long version) {
        keep(heldUp, version, NOT_YET);
    }

    void onFallbackTaken(long version, long fellWallMs) {
        keep(fallbacks, version, fellWallMs);
    }

    void onInstalled(long version, LongSupplier wallMs) {
        if (version > installedVersion && !heldUp.isEmpty()) {
            heldUp.subMap(installedVersion, false, version, true).replaceAll((same, notYet) -> wallMs.getAsLong());
        }
        installedVersion = Math.max(installedVersion, version);
    }

    /** A viewer's story with the times of delivery, and with each move once, however many records have made it. */
    List<ViewerEvent> asDelivered(List<ViewerEvent> committed) {
        List<ViewerEvent> story = new ArrayList<>();
        int lastMove = -1;
        for (ViewerEvent event : committed) {
            ViewerEvent dated = event.toBuilder().setWallMs(wallMsOf(event)).build();
            if (lastMove >= 0 && repeats(event, story.get(lastMove))) {
                if (dated.getWallMs() < story.get(lastMove).getWallMs()) {
                    story.set(
                            lastMove,
                            story.get(lastMove).toBuilder()
                                    .setWallMs(dated.getWallMs())
                                    .build());
                }
            } else {
                lastMove = event.getRefused() ? lastMove : story.size();
                story.add(dated);
            }
        }
        return story;
    }

    private long wallMsOf(ViewerEvent event) {
        boolean fell = !event.getRefused() && event.getReason() == Reason.BUDGET;
        long wallMs = (fell && fallbacks.containsKey(event.getVersion()) ? fallbacks : heldUp)
                .getOrDefault(event.getVersion(), NOT_YET);
        return wallMs == NOT_YET ? event.getWallMs() : wallMs;
    }

    private static boolean repeats(ViewerEvent event, ViewerEvent move) {
        return !event.getRefused()
                && !event.getGone()
                && !event.getAsked()
                && event.getReason() != Reason.CATALOG // its group may have a new address
                && !move.getGone()
                && event.getChannel() == move.getChannel()
                && event.getKbps() == move.getKbps();
    }

    private static void keep(NavigableMap<Long, Long> times, long version, long wallMs) {
        times.put(version, wallMs);
        if (times.size() > MOST_KEPT) {
            times.pollFirstEntry();
        }
    }
}
