package tv.tiercast.lab.summary;

import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.Window;
import tv.tiercast.core.lineup.Lineup;

/** What the replay of every site needs to know of the whole run. */
record SummaryFacts(Window window, FaultWindows outages, Failovers failovers, Lineup lineup) {
    static SummaryFacts of(History history) {
        FaultWindows outages =
                new FaultWindows(history.faults(), history.header().getControllers());
        return new SummaryFacts(
                history.window(),
                outages,
                new Failovers(history.runEvents(), history.window().getStartUs(), outages),
                Lineup.of(history.header().getNetwork()));
    }

    boolean measured(long atUs) {
        return window.getStartUs() <= atUs && atUs < window.getEndUs();
    }

    /** How much of a span lies in the window. */
    long measuredUs(long fromUs, long untilUs) {
        return Math.max(0, Math.min(untilUs, window.getEndUs()) - Math.max(fromUs, window.getStartUs()));
    }

    double durationS() {
        return (window.getEndUs() - window.getStartUs()) / 1e6;
    }
}
