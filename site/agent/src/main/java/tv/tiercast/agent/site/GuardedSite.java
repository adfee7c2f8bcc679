package tv.tiercast.agent.site;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.standby.Applied;
import tv.tiercast.runtime.Crew;

/**
 * Keeps one site's bad state from stopping the agent, and with it every other site. A site that throws is dropped, and
 * begins again from its forwarder's table, as after a restart. Its standby takes over meanwhile.
 */
public final class GuardedSite {
    private static final long FIRST_PAUSE_MS = 1_000;
    private static final long LONGEST_PAUSE_MS = 8_000;
    private static final long CALM_MS = 60_000;
    private static final long RUNNING = Long.MIN_VALUE;

    private final int id;
    private final double phase;
    private final LaneServices lane;
    private AgentSite site;
    private SiteFailure failure = SiteFailure.NONE;
    private long pauseMs;
    private long resumeAtMs = RUNNING;
    private boolean forwarderUp;
    /** The next answer is to the read with which a renewed link began. */
    private boolean rereading;
    /** The forwarder sends it only when it changes. */
    private @Nullable ForwarderEvent roster;

    /** The phase, from 0 to 1, is where in each period it is surveyed, so that the sites of a lane take turns. */
    public GuardedSite(int id, double phase, LaneServices lane) {
        this.id = id;
        this.phase = phase;
        this.lane = lane;
        site = newSite();
    }

    /** Do not keep it. */
    public AgentSite site() {
        return site;
    }

    /** Does nothing in the pause after a failure. */
    public void run(Consumer<AgentSite> event) {
        try {
            if (resumeAtMs == RUNNING) {
                event.accept(site);
            }
        } catch (RuntimeException e) {
            startAfresh(e);
        }
    }

    /** Plans a cut that is due on any thread, and then makes it on the lane. */
    Crew.Job cut() {
        List<Runnable> draft = new ArrayList<>(1);
        run(running -> draft.add(running.records.draftCut()));
        return new Crew.Job(
                () -> {
                    try {
                        draft.forEach(Runnable::run);
                    } catch (RuntimeException metAgainOnTheLane) {
                        // Without a draft the site plans the cut itself, and then fails under guard.
                    }
                },
                () -> run(running -> running.records.cut()));
    }

    public void advance(long nowMs) {
        if (resumeAtMs != RUNNING && nowMs >= resumeAtMs) {
            resumeAtMs = RUNNING;
            run(this::resume);
        }
        run(running -> running.advance(nowMs));
    }

    public void onForwarderLink(boolean up) {
        forwarderUp = up;
        rereading = false;
        roster = null;
        run(running -> running.onForwarderLink(up));
    }

    /** The site goes on as it was. It follows its table on the new link, and attends there once that has brought the roster. */
    public void onForwarderLinkRenewed() {
        run(running -> {
            rereading = true;
            running.ownerDetector.onRoster(null, lane.clock().nowMs());
            Open.Builder open = Open.newBuilder()
                    .setFollow(true)
                    .setReadsCohorts(true)
                    .setReadsCohortRecords(true)
                    .setHaveVersion(running.records.tableVersion());
            lane.forwarder()
                    .send(ForwarderCall.newBuilder().setSite(id).setOpen(open).build());
        });
    }

    public void onForwarderEvent(ForwarderEvent event) {
        roster = event.hasRoster() ? event : roster;
        boolean reread = rereading && (event.hasTable() || event.hasRejected());
        rereading &= !reread;
        if (!reread) {
            run(running -> running.onForwarderEvent(event));
        } else if (event.hasTable()) {
            catchUpWith(event.getTable());
        }
    }

    /** Stands in for the news that came on the old link after the lane had left it. */
    private void catchUpWith(Table table) {
        Applied.Builder applied = Applied.newBuilder()
                .setVersion(table.getSnapshot().getVersion())
                .setNote(table.getNote());
        if (table.hasFallback()) {
            applied.setFallback(table.getFallback());
        }
        onForwarderEvent(
                ForwarderEvent.newBuilder().setSite(id).setApplied(applied).build());
        onForwarderEvent(ForwarderEvent.newBuilder()
                .setSite(id)
                .setCapacity(table.getCapacity())
                .build());
    }

    private AgentSite newSite() {
        return new AgentSite(id, phase, lane, failure);
    }

    private void resume(AgentSite fresh) {
        fresh.onForwarderLink(forwarderUp);
        if (roster != null) {
            fresh.onForwarderEvent(roster);
        }
    }

    public void startAfresh(RuntimeException error) {
        lane.platform().survive("site " + id + " has failed, and starts afresh", error);
        long nowMs = lane.clock().nowMs();
        boolean again = failure.count() > 0 && nowMs - failure.atMs() < CALM_MS;
        pauseMs = again ? Math.min(LONGEST_PAUSE_MS, 2 * pauseMs) : FIRST_PAUSE_MS;
        resumeAtMs = nowMs + pauseMs;
        failure = failure.andThen(error, nowMs);
        site = newSite();
        site.stepBack();
        lane.cuts().note(id, false);
    }
}
