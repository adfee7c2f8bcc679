package tv.tiercast.api.service;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tv.tiercast.api.wire.Units;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;
import tv.tiercast.protocol.ledger.Reason;

/** Why a viewer has the picture that it has, worked out from its tier, its goal, its link and the budget as they are now.
 *
 * @param loweredWallMs when it was last lowered for what it measured
 */
record PlaceExplanation(
        Lineup lineup, Ledger ledger, int slot, int link, long wallMs, Blame blame, long loweredWallMs) {
    /** Below "fair", on the scale from 1 to 5. */
    private static final double POOR_SCORE = 3;

    String words() {
        String place = place() + unavailable() + favoured();
        return blame.anyLoss(ledger.channel(slot), wallMs)
                .filter(loss -> ledger.kbps(slot) > 0
                        && upstream().filter(place::contains).isEmpty())
                .map(loss -> place + " Its picture suffers from " + loss + ".")
                .orElse(place);
    }

    private String unavailable() {
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        StringBuilder words = new StringBuilder();
        for (int tier = 0; ladder != null && tier < ladder.size(); tier++) {
            if ((ladder.unavailable() >> tier & 1) != 0) {
                boolean disabled = (ladder.disabledIn(ledger.budget().getTiers()) >> tier & 1) != 0;
                words.append(" Its channel's tier of ")
                        .append(ladder.kbps(tier))
                        .append(disabled ? " kbit/s has been disabled." : " kbit/s does not reach the site.");
            }
        }
        return words.toString();
    }

    private String favoured() {
        int rank = ledger.plannedRank(slot);
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        boolean reserved = ladder != null && (ladder.reserved() & ladder.bitOf(ledger.kbps(slot))) != 0;
        return (rank < ledger.rank(slot)
                        ? " Its channel makes it " + Priorities.label(Priorities.ofRank(rank)) + "."
                        : "")
                + (reserved ? " Its tier is reserved, so the site carries that anyway." : "");
    }

    private String reserves() {
        List<String> channels = ledger.budget().getTiers().getReservedList().stream()
                .map(tier -> "channel " + tier.getChannel())
                .distinct()
                .toList();
        return channels.isEmpty()
                ? ""
                : ". Of that, " + Units.mbps(lineup.charges().reservedKbps()) + " are reserved for "
                        + Concerns.few(channels);
    }

    private String place() {
        ViewerFit fit = ViewerFit.of(lineup, ledger, slot, link);
        if (ledger.kbps(slot) == 0 && fit.obstacle() != ViewerFit.Obstacle.NO_TIER) {
            return parked();
        }
        double minScore = lineup.minScore(ledger.plannedRank(slot));
        String below = "It is below its goal";
        String unmeasured =
                "It has no measurement from the last 5 s, so it stays where it is unless the budget forces it down."
                        + (ledger.reason(slot) == Reason.SHARED_PORT
                                ? " It last moved for the room on its port " + ledger.port(slot) + "."
                                : "");
        String present = switch (fit.obstacle()) {
            case NO_TIER ->
                "It is parked: the configuration no longer has a tier of its channel that its device can play.";
            case UNMEASURED -> unmeasured;
            case NONE ->
                ViewerFit.reaches(fit.score(), minScore)
                        ? "It is at its goal. A higher tier would only cost more uplink."
                        : "Its picture is " + (fit.score() < POOR_SCORE ? "poor" : "below the minimum") + " ("
                                + score(fit.score()) + " against " + score(minScore) + "), " + limit(fit, minScore)
                                + (isThin() || upstream().isPresent() || doubt().isPresent()
                                        ? ""
                                        : " More budget would not help.");
            case BUDGET ->
                below + ", for lack of budget. It needs " + fit.goalKbps() + " kbit/s. "
                        + budget(ViewerFit.shortLink(lineup, ledger, slot, fit.goalKbps())) + ".";
            case GROUP_LIMIT ->
                below + ": its channel already has the " + lineup.maxGroups() + " groups that max_groups allows.";
            case DELAY ->
                LinkState.isFresh(link)
                        ? below + ", and waits to be moved: moves up are held back until room has lasted."
                        : unmeasured;
        };
        boolean alsoLimited = fit.goalKbps() > 0 && LinkState.isFresh(link) && !ViewerFit.reaches(fit.goal(), minScore);
        return alsoLimited ? present + " Its goal is only " + score(fit.goal()) + ", " + limit(fit, minScore) : present;
    }

    private String parked() {
        Ladder ladder = ladder();
        int lowest = Integer.numberOfTrailingZeros(ladder.playable(device()));
        int shortLink = ledger.link(slot);
        while (shortLink != LinkTree.UPLINK
                && (ledger.carriesFor(slot, shortLink, ladder.kbps(lowest))
                        || ladder.broughtKbps(ladder.kbps(lowest)) <= freeKbps(shortLink))) {
            shortLink = ledger.tree().parent(shortLink);
        }
        return shortLink == LinkTree.UPLINK && ladder.costKbps(lowest) <= freeKbps(shortLink)
                ? "It is parked, and waits its turn: there is room for its lowest tier again, and viewers resume by themselves, in priority order."
                : "It is parked: the budget cannot carry even the lowest tier of every watched channel. "
                        + budget(shortLink) + ". It resumes by itself, in priority order, when there is room.";
    }

    private long freeKbps(int ofLink) {
        return ledger.budgetKbps(ofLink) - ledger.loadKbps(ofLink);
    }

    /** Why its goal is below the minimum score. Of its line's speed, its loss and the ladder, it names what costs most. */
    private String limit(ViewerFit fit, double minScore) {
        Ladder ladder = ladder();
        int options = ladder.options(device(), LinkState.ceilingKbps(link));
        double ifFaster = ladder.goal(device(), ladder.playable(device()), ViewerFit.loss(link), minScore);
        double ifClean = ladder.goal(device(), options, 0, minScore);
        if (ViewerFit.reaches(fit.goal(), Math.max(ifFaster, ifClean))) {
            return "because its channel has no better tier for its device.";
        }
        boolean lossy = ifClean > ifFaster || LinkState.has(link, LinkState.LOSSY);
        if (!lossy && LinkState.isCrowded(link)) {
            return "because its port " + ledger.port(slot)
                    + " has no room for a higher tier. The screens behind a port share it by priority.";
        }
        if (!lossy && upstream().isPresent()) {
            return "because of " + upstream().get() + ". It tries higher tiers again by itself.";
        }
        boolean heldDown = LinkState.has(link, LinkState.HELD_DOWN);
        if (doubt().isPresent() && (lossy || heldDown || !(isThin() || LinkState.has(link, LinkState.TRIAL)))) {
            String reported = lossy
                    ? "reports loss"
                    : heldDown
                            ? "reported trouble, and a hold-down keeps it off higher tiers for now"
                            : "reports room for no tier above " + LinkState.ceilingKbps(link) + " kbit/s";
            return "because its player " + reported + ". But " + doubt().get() + ".";
        }
        if (lossy) {
            return "because its own line loses packets.";
        }
        if (heldDown) {
            return "because its own line has been failing, so a hold-down keeps it off higher tiers for now.";
        }
        if (isThin()) {
            return "because it has sent too few reports to show what more its line could carry.";
        }
        if (LinkState.has(link, LinkState.TRIAL)) {
            return "because it cannot measure its line's spare capacity, and so tries one tier at a time.";
        }
        return "because its own line is too slow: it carries no tier above " + LinkState.ceilingKbps(link) + " kbit/s.";
    }

    private Optional<String> upstream() {
        int channel = ledger.channel(slot);
        return blame.heavyLoss(channel, wallMs).or(() -> blame.heavyLoss(channel, loweredWallMs));
    }

    /** A hold-down rests on what was measured when the viewer was lowered. */
    private Optional<String> doubt() {
        return blame.doubt(LinkState.has(link, LinkState.HELD_DOWN) && loweredWallMs != 0 ? loweredWallMs : wallMs);
    }

    private boolean isThin() {
        return LinkState.has(link, LinkState.THIN);
    }

    private String budget(int ofLink) {
        String figures = " has committed " + Units.mbps(ledger.loadKbps(ofLink)) + " of its "
                + Units.mbps(ledger.budgetKbps(ofLink)) + " Mbit/s" + origin(LinkBudgets.of(ledger.budget(), ofLink));
        return ofLink != LinkTree.UPLINK
                ? "The link " + ledger.tree().name(ofLink) + figures
                : (ledger.tree().isEmpty() ? "The site" : "The site's uplink") + figures + reserves();
    }

    /** What sets a link's budget, unless it is the normal one. */
    private String origin(Budget budget) {
        long budgetKbps = Budgets.effectiveKbps(budget);
        for (Declaration limit : budget.getDeclarationsList()) {
            if (!limit.getWithdrawn() && limit.getKbps() == budgetKbps) {
                boolean overdue = limit.getOverdueWallMs() != 0 && limit.getOverdueWallMs() < wallMs;
                return ", set by '" + LinkSources.withoutLink(limit.getSource()) + "'"
                        + (PlannedBudgets.stageOf(limit) == Stage.FITTING ? ", which is about to start" : "")
                        + PlannedBudgets.remark(limit)
                        + (limit.hasStart() && limit.getExpiresWallMs() != 0
                                ? ", until " + PlannedWork.time(limit.getExpiresWallMs())
                                : "")
                        + (overdue ? ", which its poller has stopped renewing, so the link may be well by now" : "");
            }
        }
        if (MonitorReadings.isInferred(budget)) {
            return ", which is what got through when its uplink lost packets";
        }
        return budget.hasLinkKbps() && budget.getLinkKbps() == budgetKbps ? ", set by its link monitor" : "";
    }

    private Ladder ladder() {
        return requireNonNull(lineup.ladder(ledger.channel(slot)));
    }

    private int device() {
        return lineup.device(ledger.device(slot));
    }

    private static String score(double score) {
        return String.format(Locale.ROOT, "%.2f", score);
    }
}
