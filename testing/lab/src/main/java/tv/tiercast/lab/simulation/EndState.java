package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** What must be true once the faults are long over, beyond the promises. */
final class EndState {
    private EndState() {}

    /** {@code lossless}: no request or answer was lost on its way, so a late answer is the agent's doing. */
    static List<String> flaws(History history, Verdict verdict, NetworkConfig network, boolean lossless) {
        List<String> flaws = new ArrayList<>();
        if (verdict.traffic().darkSites() > 0) {
            flaws.add(verdict.traffic().darkSites() + " sites are still dark");
        }
        if (verdict.traffic().comparedLedgers() < network.getSitesCount()) {
            flaws.add("the controllers gave only " + verdict.traffic().comparedLedgers() + " ledgers");
        }
        if (lossless && verdict.traffic().answeredLate() > 0) {
            flaws.add("a running agent left " + verdict.traffic().answeredLate() + " requests unanswered for 2 s");
        }
        if (verdict.traffic().overstayed() > 0) {
            flaws.add(verdict.traffic().overstayed() + " silent viewers kept their sessions long past the expiry");
        }
        Lineup lineup = Lineup.of(network);
        history.runEvents().stream().filter(RunEvent::hasLedger).forEach(event -> {
            SiteSnapshot ledger = event.getLedger();
            for (int row = 0; row < ledger.getViewerCount(); row++) {
                Ladder ladder = lineup.ladder(ledger.getChannel(row));
                if (ledger.getKbps(row) != 0 && (ladder == null || ladder.tierOf(ledger.getKbps(row)) < 0)) {
                    flaws.add("viewer " + ledger.getViewer(row) + " is still on a withdrawn tier");
                }
            }
        });
        return flaws;
    }
}
