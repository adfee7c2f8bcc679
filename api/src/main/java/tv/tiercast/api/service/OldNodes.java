package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.ControllerStatus;
import tv.tiercast.api.model.SiteNodes;
import tv.tiercast.api.model.Status;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/** Keeps from nodes of 0.1.0, which report no version, what they would drop or misread without a word. */
final class OldNodes {
    private OldNodes() {}

    /** Refuses a configuration that gives an old node more to misread than the running one does. */
    static void requireAbleToRun(NetworkConfig next, NetworkConfig running, Status status) {
        Set<String> added = beyondThem(next);
        Set<String> present = beyondThem(running);
        added.removeAll(present);
        // A controller that is down must be shown to be new only once.
        List<String> old = among(status, present.isEmpty());
        if (!added.isEmpty() && !old.isEmpty()) {
            throw ApiException.conflict(
                    "nodes of 0.1.0 would ignore " + added.iterator().next()
                            + (added.size() == 1 ? "" : " and " + (added.size() - 1) + " more such settings")
                            + ", and these have not reported a newer version: " + String.join("; ", old)
                            + ". Nothing was changed. Upgrade them first; 'tiercast status' shows each node's version");
        }
    }

    /** For a node that was out of touch when the configuration was applied, or has been put back to 0.1.0. */
    static List<Alarm> alarms(NetworkConfig running, Status status) {
        List<String> old = among(status, false);
        Set<String> ignored = old.isEmpty() ? Set.of() : beyondThem(running);
        return ignored.stream()
                .limit(1)
                .map(first -> Alarm.newBuilder()
                        .setName("old_node")
                        .setDetail("nodes of 0.1.0 ignore " + first + ", and these have not reported a newer version: "
                                + String.join("; ", old))
                        .build())
                .toList();
    }

    private static List<String> among(Status status, boolean evenUnreachable) {
        List<String> old = new ArrayList<>();
        for (ControllerStatus controller : status.getControllersList()) {
            if (controller.getVersion().isEmpty()
                    && !controller.getGone()
                    && (evenUnreachable || controller.getReachable())) {
                old.add("controller " + controller.getId());
            }
        }
        for (SiteNodes nodes : status.getSiteNodesList()) {
            if (nodes.getVersion().isEmpty()) {
                old.add("the " + nodes.getRole() + " of sites " + nodes.getSites());
            }
        }
        return old;
    }

    private static Set<String> beyondThem(NetworkConfig config) {
        Set<String> found = new LinkedHashSet<>();
        for (ChannelConfig channel : config.getChannelsList()) {
            for (TierConfig tier : channel.getTiersList()) {
                String what = beyondThem(tier);
                if (!what.isEmpty()) {
                    found.add(
                            "the " + what + " of channel " + channel.getNumber() + " at " + tier.getKbps() + " kbit/s");
                }
            }
        }
        return found;
    }

    private static String beyondThem(TierConfig tier) {
        if (tier.getSource() != 0) {
            return "source address";
        }
        if (!tier.getHdr().isEmpty()) {
            return "HDR";
        }
        if (tier.getHeight() == 0) {
            return "lack of a picture";
        }
        // Encoders round a 16:9 width up to a whole block.
        return tier.getInterlaced() ? "interlacing" : tier.getWidth() > tier.getHeight() * 16 / 9 + 16 ? "width" : "";
    }
}
