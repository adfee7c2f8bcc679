package tv.tiercast.agent.viewer;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.standby.ViewerReports;
import tv.tiercast.runtime.Allowance;

/**
 * Reports that one agent passes to the others, for whichever opens the site next. An owner passes those that call for a move
 * down, as it plans the move. An agent that does not own the site passes all that it has.
 */
public final class PassedReports {
    private static final int PER_BRIEFING = 256;

    /** A report is of the second or so before its date. */
    private static final long SETTLING_MS = LinkFilter.WINDOW_MS + 1_500;

    /** {@code savedUs} is on the forwarder's clock, and no later than the moment that the reports' ages count from. */
    private record Kept(ViewerReports reports, long savedUs, long arrivedMs) {}

    private final Sessions sessions;
    private final Allowance allowance;
    private final ObjectLinkedOpenHashSet<Session> due = new ObjectLinkedOpenHashSet<>(0);

    /** In the order of their arrival. */
    private final Long2ObjectLinkedOpenHashMap<Kept> kept = new Long2ObjectLinkedOpenHashMap<>(0);

    /** Ports whose reports may be of another load, or lack a screen's, each with since when. A mate's loss would pass for its own. */
    private final Map<String, Long> unsettledLines = new HashMap<>(0);

    PassedReports(Sessions sessions, Allowance allowance) {
        this.sessions = sessions;
        this.allowance = allowance;
        sessions.onLeavingGroup((session, nowMs) -> {
            if (session.port != null) {
                unsettledLines.put(session.port, nowMs);
            }
        });
    }

    void passOn(Session session) {
        due.add(session);
    }

    /** For the members that have a report which has not been passed on. */
    public void passAllOn(long nowMs) {
        for (Session session : sessions.all()) {
            if (session.isMember()
                    && session.newestReportMs() > Math.max(session.passedReportMs, nowMs - LinkFilter.WINDOW_MS)) {
                session.passedReportMs = session.newestReportMs();
                passOn(session);
            }
        }
    }

    public boolean isIdle() {
        return due.isEmpty();
    }

    /** For as many viewers as may go now, the reports that were measured after {@code sinceMs}. */
    public List<ViewerReports> next(boolean anyListener, long sinceMs, long nowMs) {
        if (!anyListener && !due.isEmpty()) {
            due.clear();
        }
        int count = Math.min(PER_BRIEFING, due.size());
        if (count == 0 || !allowance.draw(count, nowMs)) {
            return List.of();
        }
        List<ViewerReports> passed = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            Session session = due.removeFirst();
            ViewerReports.Builder reports = ViewerReports.newBuilder()
                    .setViewer(session.viewer)
                    .setChannel(session.channel())
                    .setKbps(session.kbps());
            if (!session.mayHoldUndated()) {
                reports.addAllWindow(Longs.asList(session.filter().saveReports(sinceMs, nowMs)));
            }
            passed.add(reports.build());
        }
        return passed;
    }

    public void take(List<ViewerReports> passed, long savedUs, long nowMs) {
        passed.forEach(reports -> kept.putAndMoveToLast(reports.getViewer(), new Kept(reports, savedUs, nowMs)));
    }

    public void dropExpired(long nowMs) {
        unsettledLines.values().removeIf(sinceMs -> nowMs - sinceMs > SETTLING_MS);
        while (!kept.isEmpty() && nowMs - kept.get(kept.firstLongKey()).arrivedMs > LinkFilter.WINDOW_MS) {
            kept.removeFirst();
        }
    }

    /** Call it when this agent's clock or the forwarder's may have broken off. */
    public void forget() {
        kept.clear();
    }

    /**
     * For a new owner: gives the filters the reports of those who are still where they were, as are their mates. The briefing may have waited on its
     * way, and the forwarder's clock may have stood still, so the earlier of the two dates counts.
     *
     * @param forwarderUs the forwarder's clock showed no more than this at {@code siteMs}
     */
    public void inherit(long siteMs, long forwarderUs) {
        for (Kept one : kept.values()) {
            Session session = sessions.find(one.reports.getViewer());
            if (session != null && session.port != null && one.reports.getWindowCount() == 0) {
                unsettledLines.put(session.port, siteMs);
            }
        }
        for (Kept one : kept.values()) {
            Session session = sessions.find(one.reports.getViewer());
            if (session != null
                    && !unsettledLines.containsKey(session.port)
                    && session.channel() == one.reports.getChannel()
                    && session.kbps() == one.reports.getKbps()) {
                long savedMs = siteMs + Math.floorDiv(one.savedUs - forwarderUs, 1_000);
                session.filter()
                        .restoreReports(Longs.toArray(one.reports.getWindowList()), Math.min(savedMs, one.arrivedMs));
            }
        }
        forget();
    }
}
