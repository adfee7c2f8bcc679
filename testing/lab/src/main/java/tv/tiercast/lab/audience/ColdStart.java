package tv.tiercast.lab.audience;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import tv.tiercast.checker.replay.ReplayedSite;

/**
 * Joins a lane's first audience as fast as the cluster answers, taking the sites in turn. The number of joins under
 * way starts small, since the cluster may still be starting, and grows with each answer.
 * Nobody joins until every site's forwarder is watched, since the checker judges no join that it may have missed.
 */
final class ColdStart {
    private static final int FIRST_WINDOW = 16;
    private static final int LARGEST_WINDOW = 2_048;

    private static final long MOST_LAG_US = 50_000;

    private final Pacer pacer;
    private final Queue<SimSite> sites = new ArrayDeque<>();
    private final Runnable whenDone;
    private int window = FIRST_WINDOW;
    private int unwatchedSites;
    private int underWay;
    private boolean welcomed;
    private boolean paused;
    private long firstWelcomeUs;
    private long allJoinedUs;

    ColdStart(Pacer pacer, Runnable whenDone) {
        this.pacer = pacer;
        this.whenDone = whenDone;
    }

    void begin(List<SimSite> all) {
        all.stream().filter(SimSite::awaitsFirstAudience).forEach(sites::add);
        unwatchedSites = all.size();
        beginIfWatched();
    }

    /** A site's forwarder has shown its table for the first time. */
    void onWatched() {
        unwatchedSites--;
        beginIfWatched();
    }

    private void beginIfWatched() {
        if (unwatchedSites == 0) {
            pacer.at(pacer.nowUs() + 2 * ReplayedSite.SLACK_US, this::fill);
        }
    }

    void onWelcomed() {
        if (!welcomed) {
            welcomed = true;
            firstWelcomeUs = pacer.nowUs();
        }
    }

    /** A viewer of the first audience was admitted, or refused for a cause that lasts. */
    void onAnswered() {
        underWay--;
        window = Math.min(LARGEST_WINDOW, window + 1);
        fill();
    }

    long firstWelcomeUs() {
        return firstWelcomeUs;
    }

    long allJoinedUs() {
        return allJoinedUs;
    }

    /** Joins wait while the lane is late. Each answer would bring another, ahead of the reports that are due. */
    private void fill() {
        if (!paused && !sites.isEmpty() && pacer.lagUs() > MOST_LAG_US) {
            paused = true;
            pacer.at(pacer.dueUs() + pacer.lagUs(), () -> {
                paused = false;
                fill();
            });
        }
        if (paused) {
            return;
        }
        while (underWay < window && !sites.isEmpty()) {
            SimSite site = sites.remove();
            underWay++;
            site.joinNextOfFirstAudience();
            if (site.awaitsFirstAudience()) {
                sites.add(site);
            }
        }
        if (underWay == 0) {
            allJoinedUs = welcomed ? pacer.nowUs() : 0;
            whenDone.run();
        }
    }
}
