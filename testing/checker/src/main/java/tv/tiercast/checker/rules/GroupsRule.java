package tv.tiercast.checker.rules;

import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Commit.Refused;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * A refusal for {@code max_groups} needs that many other viewers on the channel. One of them must have a higher priority or
 * another lowest tier, since all could otherwise meet the asker on its own.
 */
final class GroupsRule implements PromiseRule {
    private final ReplayedSite site;

    GroupsRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        Catalog catalog = commit.catalog();
        if (catalog == null) {
            return;
        }
        for (Refused request : commit.refusalsForGroups()) {
            site.judge(Check.REFUSAL);
            List<ReplayedViewer> others = othersOnItsChannel(request, commit);
            if (others.size() < catalog.maxGroups()
                    || others.stream().noneMatch(other -> isInTheWay(other, request, catalog))) {
                site.report(
                        Promise.PRIORITY,
                        request.viewer(),
                        commit.acceptedUs(),
                        "at priority " + request.priority() + " it was refused channel " + request.channel()
                                + " for max_groups, though nobody there was in its way");
            }
        }
    }

    /** Those that the same record takes off the channel may have left after the refusal. */
    private List<ReplayedViewer> othersOnItsChannel(Refused request, Commit commit) {
        return Stream.concat(
                        site.table().viewers().stream()
                                .filter(viewer -> viewer.committed().channel() == request.channel()),
                        commit.placements().stream()
                                .filter(placement -> placement.from().channel() == request.channel())
                                .map(Placement::viewer))
                .filter(viewer -> !viewer.equals(request.viewer()))
                .distinct()
                .toList();
    }

    private static boolean isInTheWay(ReplayedViewer other, Refused request, Catalog catalog) {
        int channel = request.channel();
        return catalog.priority(other, channel) < request.priority()
                || catalog.menu(channel, other.device()).lowestKbps()
                        != catalog.menu(channel, request.viewer().device()).lowestKbps();
    }
}
