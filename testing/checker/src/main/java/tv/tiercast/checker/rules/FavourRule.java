package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Branches;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.ReservedTier;

/**
 * The other rules take the ledger's word for a channel's priority and for what is reserved. So it must list just what the
 * operator has ruled for its region and for the present, and reserve what there is plainly room for, but nobody's picture.
 */
final class FavourRule implements PromiseRule {
    private static final List<String> PRIORITIES = List.of("critical", "premium", "standard", "basic", "");

    private record Favour(int priority, int reserveKbps) {
        Favour or(Favour other) {
            return new Favour(Math.min(priority, other.priority), Math.max(reserveKbps, other.reserveKbps));
        }
    }

    private record Group(int channel, int kbps) {}

    private final ReplayedSite site;
    private @Nullable Catalog planned;
    private List<ChannelRule> rules = List.of();

    /** The time of day less the lab's time, from a record of a calm spell. */
    private @Nullable Long offsetMs;

    private long budgetKbps;
    private boolean budgetRose;
    private boolean reported;

    FavourRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        Catalog catalog = commit.catalog();
        budgetRose |= planned != null && commit.budgetKbps() > budgetKbps;
        budgetKbps = commit.budgetKbps();
        if (catalog != null && !catalog.equals(planned)) {
            rules = rulesOf(catalog);
            catalog.tiers().getReservedList().stream()
                    .filter(tier -> !isAskedFor(tier, catalog))
                    .findFirst()
                    .ifPresent(tier -> report(
                            Promise.PRIORITY,
                            commit.acceptedUs(),
                            "it reserves " + tier.getKbps() + " kbit/s of channel " + tier.getChannel() + " unasked"));
        }
        planned = catalog;
        if (catalog != null && catalog.reservedKbps() > 0 && commit.kind().isOneRecord()) {
            commit.placements().stream()
                    .filter(move -> move.to().isParked()
                            && !move.from().isParked()
                            && branchesHaveRoomFor(move.viewer(), commit.budgets(), catalog)
                            && hasOneLowestTier(move.to().channel(), catalog))
                    .findFirst()
                    .ifPresent(move -> report(
                            Promise.NEVER_DROPPED,
                            commit.acceptedUs(),
                            "viewer " + move.viewer().id() + " was parked beside a reserved tier"));
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        if (!rules.isEmpty() && offsetMs == null && site.outages().calm(step.atUs() - SETTLE_US, step.atUs())) {
            step.delivery().getDecisionsList().stream()
                    .mapToLong(decision -> decision.getRecord().getWallMs())
                    .filter(wallMs -> wallMs != 0)
                    .max()
                    .ifPresent(wallMs -> offsetMs = wallMs - step.atUs() / 1_000);
        }
    }

    @Override
    public void onTime(long atUs) {
        Catalog catalog = planned;
        long fromUs = atUs - SETTLE_US;
        if (catalog == null
                || (rules.isEmpty() ? catalog.tiers().getFavouredCount() == 0 : offsetMs == null)
                || !site.watched(fromUs, fromUs)
                || !site.isInSight(atUs)
                || !site.outages().calm(fromUs, atUs)) {
            return;
        }
        long wallMs = atUs / 1_000 + (offsetMs == null ? 0 : offsetMs);
        if (rules.stream()
                .anyMatch(rule -> isNear(rule.getFromWallMs(), wallMs) || isNear(rule.getUntilWallMs(), wallMs))) {
            return;
        }
        site.judge(Check.FAVOURED_CHANNELS);
        Map<Integer, Favour> listed = new TreeMap<>();
        for (FavouredChannel channel : catalog.tiers().getFavouredList()) {
            int priority = channel.getPriorityValue() == 0 ? PRIORITIES.size() : channel.getPriorityValue();
            listed.put(channel.getChannel(), new Favour(priority, channel.getReserveKbps()));
            checkOwedReserve(channel, catalog, atUs);
        }
        if (!listed.equals(ruledAt(wallMs))) {
            report(Promise.PRIORITY, atUs, "the ledger favours " + listed + ", and the operator " + ruledAt(wallMs));
        }
    }

    /** Room that a rise has brought may still be held. */
    private void checkOwedReserve(FavouredChannel channel, Catalog catalog, long atUs) {
        List<Integer> rates = catalog.network().getChannelsList().stream()
                .filter(config -> config.getNumber() == channel.getChannel())
                .flatMap(config -> config.getTiersList().stream())
                .map(TierConfig::getKbps)
                .toList();
        long neededKbps = channel.getReserveKbps()
                + lowestRates(channel.getChannel(), catalog).stream()
                        .mapToLong(kbps -> kbps)
                        .sum();
        if (!budgetRose
                && rates.contains(channel.getReserveKbps())
                && !catalog.isUnavailable(channel.getChannel(), channel.getReserveKbps())
                && catalog.tiers().getChargesCount() == 0
                && site.table().assignedKbps() + neededKbps <= site.table().budgetKbps()) {
            site.judge(Check.OWED_RESERVE);
            if (catalog.costKbps(channel.getChannel(), channel.getReserveKbps()) != 0
                    && site.table().viewers().stream()
                            .noneMatch(viewer -> viewer.committed().isParked()
                                    && branchesHaveRoomFor(viewer, site.table().budgets(), catalog))) {
                report(
                        Promise.PRIORITY,
                        atUs,
                        "channel " + channel.getChannel() + " lacks its reserve, though the room is free");
            }
        }
    }

    private Map<Integer, Favour> ruledAt(long wallMs) {
        Map<Integer, Favour> ruled = new TreeMap<>();
        rules.stream()
                .filter(rule -> rule.getFromWallMs() <= wallMs
                        && (rule.getUntilWallMs() == 0 || wallMs < rule.getUntilWallMs()))
                .forEach(rule -> ruled.merge(
                        rule.getChannel(),
                        new Favour(PRIORITIES.indexOf(rule.getPriority()) + 1, rule.getReserveKbps()),
                        Favour::or));
        return ruled;
    }

    private List<ChannelRule> rulesOf(Catalog catalog) {
        List<ChannelRule> own = new ArrayList<>(catalog.network().getChannelRulesList());
        own.removeIf(rule -> !rule.getRegion().isEmpty() && !rule.getRegion().equals(site.region(catalog)));
        catalog.network().getChannelsList().stream()
                .filter(channel ->
                        channel.getReserveKbps() != 0 || !channel.getPriority().isEmpty())
                .forEach(channel -> own.add(ChannelRule.newBuilder()
                        .setChannel(channel.getNumber())
                        .setReserveKbps(channel.getReserveKbps())
                        .setPriority(channel.getPriority())
                        .build()));
        return own;
    }

    private static boolean isAskedFor(ReservedTier tier, Catalog catalog) {
        return catalog.tiers().getFavouredList().stream()
                .filter(channel -> channel.getChannel() == tier.getChannel() && channel.getReserveKbps() != 0)
                .anyMatch(channel -> channel.getReserveKbps() == tier.getKbps()
                        || lowestRates(tier.getChannel(), catalog).contains(tier.getKbps()));
    }

    /** A reserved tier takes no room below the uplink, so it is not to blame if the lowest tiers overfill a branch. */
    private boolean branchesHaveRoomFor(ReplayedViewer parked, ByLink budgets, Catalog catalog) {
        return !parked.isBehindAny(link -> link != Branches.UPLINK
                && site.table().viewers().stream()
                                .filter(viewer -> viewer.isBehind(link)
                                        && (viewer.committed().kbps() > 0 || viewer.equals(parked)))
                                .map(viewer -> lowestGroup(viewer, catalog))
                                .distinct()
                                .mapToLong(group -> catalog.costKbps(link, group.channel, group.kbps))
                                .sum()
                        > budgets.kbps(link));
    }

    private static Group lowestGroup(ReplayedViewer viewer, Catalog catalog) {
        int channel = viewer.committed().channel();
        return new Group(channel, catalog.menu(channel, viewer.device()).lowestKbps());
    }

    /** Otherwise a device that cannot play it, or {@code max_groups}, may be what parks a viewer. */
    private static boolean hasOneLowestTier(int channel, Catalog catalog) {
        List<Integer> lowest = lowestRates(channel, catalog);
        return lowest.size() == 1 && lowest.get(0) != 0;
    }

    private static List<Integer> lowestRates(int channel, Catalog catalog) {
        return catalog.network().getDevicesList().stream()
                .map(device -> catalog.menu(channel, device.getName()).lowestKbps())
                .distinct()
                .toList();
    }

    private static boolean isNear(long edgeMs, long wallMs) {
        return Math.abs(edgeMs - wallMs) < 2_000;
    }

    private void report(Promise promise, long atUs, String what) {
        if (!reported) {
            reported = true;
            site.report(promise, null, atUs, what);
        }
    }
}
