package tv.tiercast.api.service;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.link.LossCensus;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.LossSpell;

/**
 * Who answers for what a viewer has measured. A player sees only the end of the path, so its own line is blamed only if
 * nothing that the site knows points upstream, and the site would know.
 *
 * @param concerns of the site's agent and forwarder
 * @param siteAheadMs site time, less the time of day
 * @param ownedSinceWallMs the site's agent knows of no shared loss before this
 */
record Blame(SiteSummary site, List<Concern> concerns, long siteAheadMs, long ownedSinceWallMs) {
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
                copy.getSiteNowMs() - wallMs,
                copy.getState().getOwner().getSinceWallMs());
    }

    static boolean isForLink(ViewerEvent event) {
        return !event.getRefused() && (event.getReason() == Reason.OWN_LINK || event.getReason() == Reason.LOSS);
    }

    /** Where the packets were lost, if the viewers of this channel were not alone in losing them at about this time. */
    Optional<String> upstream(int channel, long wallMs) {
        long siteMs = wallMs + siteAheadMs;
        return concerns.stream()
                .flatMap(concern -> concern.getSpellsList().stream())
                .filter(spell -> spell.getChannel() == 0 || spell.getChannel() == channel)
                .filter(spell ->
                        siteMs >= spell.getFromMs() - LISTED_AFTER_MS && siteMs <= spell.getUntilMs() + MOVE_FOLLOWS_MS)
                .min(Comparator.comparingInt(LossSpell::getChannel))
                .map(spell -> spell.getChannel() == 0
                        ? "loss on the site's uplink, which most of its viewers shared"
                        : "loss in its channel's feed, which most of that channel's viewers shared");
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
        if (site.getViewers() < LossCensus.MIN_LOSSY) {
            return Optional.of("its site has too few viewers to tell one line's trouble from the uplink's");
        }
        if (wallMs < ownedSinceWallMs) {
            return Optional.of(
                    "its site's agent has started or changed since, and cannot tell whether others shared that");
        }
        return Optional.empty();
    }

    /** The cause of a move for its link, unless that is the viewer's own. */
    Optional<String> ofMove(ViewerEvent event, boolean down) {
        if (!isForLink(event)) {
            return Optional.empty();
        }
        return (down ? upstream(event.getChannel(), event.getWallMs()) : Optional.<String>empty())
                .or(() -> doubt(event.getWallMs()).map(unused -> "what its player reported"));
    }
}
