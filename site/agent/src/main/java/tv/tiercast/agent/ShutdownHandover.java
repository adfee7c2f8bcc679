package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import tv.tiercast.agent.link.Pulse;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.agent.site.AgentSite;
import tv.tiercast.runtime.Loop;

/**
 * Gives a lane's sites to their standbys before it stops. Once they have been briefed it ends its pulses, so they take
 * over as after any failure, but it serves until they have, and then redirects its viewers.
 */
final class ShutdownHandover {
    private static final long LONGEST_MS = 5_000;
    private static final long LONGEST_BRIEFING_MS = 3_000;
    /** Viewers report once a second, and a proxy asks for readiness more often. */
    private static final long REDIRECT_FOR_MS = 1_500;

    private static final long LOOK_EVERY_MS = 20;

    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final SiteClock clock;
    private final Collection<AgentSite> sites;
    private final Pulse pulse;
    private long beganMs;
    private long stopMs;

    private ShutdownHandover(SiteClock clock, Pulse pulse, Collection<AgentSite> sites) {
        this.clock = clock;
        this.pulse = pulse;
        this.sites = sites;
    }

    /** Any thread may call it. It is done at once if no site has a standby that could take it. */
    static CompletableFuture<Void> begin(Loop loop, SiteClock clock, Pulse pulse, Collection<AgentSite> sites) {
        ShutdownHandover handover = new ShutdownHandover(clock, pulse, sites);
        loop.execute(() -> {
            handover.beganMs = clock.nowMs();
            handover.look();
            loop.every(LOOK_EVERY_MS, MILLISECONDS, handover::look);
        });
        return handover.done;
    }

    private void look() {
        long nowMs = clock.nowMs();
        if (nowMs - beganMs >= LONGEST_BRIEFING_MS || sites.stream().noneMatch(AgentSite::isBriefing)) {
            pulse.stop();
        }
        if (sites.stream()
                .anyMatch(site -> site.whereabouts().toUs() != null
                        && site.whereabouts().standby() != null
                        && site.obstacle(nowMs) == null)) {
            stopMs = Math.min(beganMs + LONGEST_MS, nowMs + REDIRECT_FOR_MS);
        }
        if (nowMs >= stopMs) {
            done.complete(null);
        }
    }
}
