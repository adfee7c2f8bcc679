package tv.tiercast.api.service;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.LossSpell;
import tv.tiercast.protocol.vitals.NodeVitals;

/**
 * Who answers for what a viewer has measured. A player sees only the end of the path, so its own line is blamed only if
 * nothing that the site knows points upstream, and the site would know.
 *
 * @param concerns of the site's agent and forwarder
 * @param measuresLoss whether its forwarder knows what is lost upstream
 * @param siteAheadMs site time, less the time of day
 * @param ownedSinceWallMs the site's agent knows of no upstream loss before this
 */
record Blame(SiteSummary site, List<Concern> concerns, boolean measuresLoss, long siteAheadMs, long ownedSinceWallMs) {
    static final String AS_REPORTED = "what its player reported";

    /** A report covers the second before it, and a move follows up to four reports. */
    private static final long MOVE_FOLLOWS_MS = 6_000;
    /** Vitals are up to 2 s old, and a spell is listed only once it has lasted. */
    private static final long LISTED_AFTER_MS = 3_000;

    static Blame of(SiteSummary site, SiteCopy copy, long wallMs) {
        List<Concern> concerns = copy.getState().getVitalsList().stream()
                .flatMap(node -> node.getConcernsList().stream())
                .toList();
        return new Blame(
                site,
                concerns,
                copy.getState().getVitalsList().stream().anyMatch(NodeVitals::getMeasuresLoss),
                copy.getSiteNowMs() - wallMs,
                copy.getState().getOwner().getSinceWallMs());
    }

    static boolean isForLink(ViewerEvent event) {
        return !event.getRefused() && (event.getReason() == Reason.OWN_LINK || event.getReason() == Reason.LOSS);
    }

    /** Where this channel lost packets at about this time, if that was before they reached the site. */
    Optional<String> anyLoss(int channel, long wallMs) {
        return place(channel, spellsAt(wallMs).toList());
    }

    /** The same for a loss that is enough to lower a viewer, or to keep it low. */
    Optional<String> heavyLoss(int channel, long wallMs) {
        return place(channel, spellsAt(wallMs).filter(LossSpell::getHeavy).toList());
    }

    private Stream<LossSpell> spellsAt(long wallMs) {
        long siteMs = wallMs + siteAheadMs;
        return concerns.stream()
                .flatMap(concern -> concern.getSpellsList().stream())
                .filter(spell -> siteMs >= spell.getFromMs() - LISTED_AFTER_MS
                        && siteMs <= spell.getUntilMs() + MOVE_FOLLOWS_MS);
    }

    private static Optional<String> place(int channel, List<LossSpell> spells) {
        if (spells.stream().noneMatch(spell -> spell.getChannel() == 0 || spell.getChannel() == channel)) {
            return Optional.empty();
        }
        return Optional.of(
                spells.stream().allMatch(spell -> spell.getChannel() == channel)
                        ? "loss in its channel's feed or on the site's uplink"
                        : "loss on the site's uplink or above it, which other channels had too");
    }

    /** Why the site cannot tell that a poor measurement of this time was the viewer's doing. */
    Optional<String> doubt(long wallMs) {
        if (site.getSimulated()) {
            return Optional.of("its site's forwarder steers no video, so that may be all that it has measured");
        }
        if (concerns.stream().anyMatch(concern -> concern.getName().equals(Concerns.OVER_RATE))) {
            return Optional.of("streams at its site bring more than they declare, so they may be the cause");
        }
        if (concerns.stream().anyMatch(concern -> concern.getName().equals(Concerns.MONITOR_SILENT))) {
            return Optional.of("its site's link monitor is silent, so the uplink may be the cause");
        }
        if (!measuresLoss) {
            return Optional.of("its site's forwarder does not measure what is lost upstream, so that may be the cause");
        }
        if (wallMs < ownedSinceWallMs) {
            return Optional.of(
                    "its site's agent has started or changed since, and cannot tell what was lost upstream then");
        }
        return Optional.empty();
    }

    /** The cause of a move for its link, unless that is the viewer's own. */
    Optional<String> ofMove(ViewerEvent event, boolean down) {
        if (!isForLink(event)) {
            return Optional.empty();
        }
        // Loss in a link state is what was left once upstream loss had been taken off.
        boolean mayBeUpstream = down && event.getReason() != Reason.LOSS;
        return (mayBeUpstream ? heavyLoss(event.getChannel(), event.getWallMs()) : Optional.<String>empty())
                .or(() -> doubt(event.getWallMs()).map(unused -> AS_REPORTED));
    }
}
