package tv.tiercast.checker.priority;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Commit.Refused;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;

/** The lowest tiers that a site must carry when an emergency broadcast ends, going by what its viewers have asked for. */
final class WayBackFloor {
    private record Group(int channel, int kbps) {}

    private WayBackFloor() {}

    /** With this request, and with the refused ones for which room is kept from it. */
    static long kbpsWith(
            ReplayedSite site, Catalog catalog, Refused request, Stream<Refused> kept, long decidedAfterUs, long atUs) {
        List<Refused> wishes = new ArrayList<>(List.of(request));
        for (ReplayedViewer viewer : site.table().viewers()) {
            if (viewer.committed().isMember() && !viewer.equals(request.viewer())) {
                ownChannels(viewer, decidedAfterUs, atUs)
                        .forEach(channel -> wishes.add(new Refused(viewer, channel, catalog)));
            }
        }
        int lastProtected = catalog.mayPark(request.priority()) ? request.priority() : Squeeze.LOWEST;
        return Stream.concat(wishes.stream(), kept)
                .filter(wish -> wish.priority() <= lastProtected)
                .map(wish -> new Group(
                        wish.channel(),
                        catalog.wayBackKbps(wish.channel(), wish.viewer().device())))
                .distinct()
                .mapToLong(Group::kbps)
                .sum();
    }

    /** There are several only while it has a request under way. */
    private static List<Integer> ownChannels(ReplayedViewer viewer, long decidedAfterUs, long atUs) {
        List<Integer> channels = new ArrayList<>();
        for (Request asked : Lists.reverse(viewer.requests())) {
            if (!asked.isRefused() && asked.sentUs() <= atUs + ReplayedSite.SLACK_US) {
                channels.add(asked.channel());
                if (asked.isAdmitted() && asked.settledUs() < decidedAfterUs) {
                    break;
                }
            }
        }
        return channels;
    }
}
