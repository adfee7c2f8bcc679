package tv.tiercast.api.service;

import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.PackedPorts;

/**
 * Explains a box by the others behind its access node that watch its channel, since one stream serves them all.
 */
final class StreamMates {
    private final Lineup lineup;
    private final Ledger ledger;
    private final int slot;
    private final int[] links;

    /** @param links each viewer's packed link state, by slot */
    StreamMates(Lineup lineup, Ledger ledger, int slot, int[] links) {
        this.lineup = lineup;
        this.ledger = ledger;
        this.slot = slot;
        this.links = links;
    }

    /** Stands in for the reasons of its own line and way, if those would allow its goal and a mate's do not. */
    Optional<String> obstacle() {
        ViewerFit fit = ViewerFit.of(lineup, ledger, slot, links[slot]);
        if (ledger.kbps(slot) == 0 || fit.obstacle() != ViewerFit.Obstacle.DELAY) {
            return Optional.empty();
        }
        String below = "It is below its goal of " + fit.goalKbps() + " kbit/s, because ";
        return watching()
                .filter(mate -> LinkState.isFresh(links[mate]) && LinkState.ceilingKbps(links[mate]) < fit.goalKbps())
                .min(Comparator.comparingInt(mate -> LinkState.ceilingKbps(links[mate])))
                .map(mate -> below + named(mate) + " can take no tier above " + LinkState.ceilingKbps(links[mate])
                        + " kbit/s.")
                .or(() -> watching()
                        .filter(mate -> ViewerFit.shortLink(lineup, ledger, mate, fit.goalKbps()) != Ledger.NONE)
                        .findFirst()
                        .map(mate -> below + named(mate) + " is behind the link "
                                + ledger.tree().name(ViewerFit.shortLink(lineup, ledger, mate, fit.goalKbps()))
                                + ", which has no room for that."));
    }

    /** What follows any explanation. */
    String words() {
        IntSummaryStatistics kbps = watching().mapToInt(ledger::kbps).summaryStatistics();
        if (kbps.getCount() == 0) {
            return "";
        }
        String shared =
                " It shares one stream with " + kbps.getCount() + (kbps.getCount() == 1 ? " other box" : " other boxes")
                        + " behind " + PackedPorts.interfaceOf(ledger.port(slot));
        if (ledger.kbps(slot) == 0) {
            return shared + ", so the access node goes on sending it their picture, outside the budget.";
        }
        return kbps.getMin() >= ledger.kbps(slot)
                ? shared + "."
                : shared + ", which plays at their lowest tier of " + kbps.getMin() + " kbit/s."
                        + (ledger.tree().isEmpty() ? " They are planned together only at a site that has links." : "");
    }

    /** The slots of the others that have a picture. */
    private Stream<Integer> watching() {
        long copy = ledger.copy(slot);
        return IntStream.range(0, Copies.isShared(copy) ? ledger.size() : 0)
                .filter(mate -> mate != slot
                        && ledger.channel(mate) == ledger.channel(slot)
                        && ledger.kbps(mate) > 0
                        && ledger.copy(mate) == copy)
                .boxed();
    }

    private String named(int mate) {
        return "viewer " + ledger.viewer(mate) + " at " + ledger.port(mate);
    }
}
