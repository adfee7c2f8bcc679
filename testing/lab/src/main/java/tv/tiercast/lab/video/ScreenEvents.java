package tv.tiercast.lab.video;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.lab.summary.DeliveryTable;
import tv.tiercast.protocol.forwarder.Holding;

/** Replays one site's history for all that could harm its screens' pictures. */
final class ScreenEvents {
    enum Kind {
        PLANNED_MOVE,
        FORCED_MOVE,
        BYSTANDER,
        RESTART,
        /** It has joined, changed channel or left the slate, and has no picture until a key frame. */
        TUNING,
        /** It has left, or is parked. */
        DARK
    }

    /** @param channel the viewer's, from then on */
    record Incident(Kind kind, long atUs, int channel) {}

    record Tier(int channel, int kbps) {}

    /** @param closed the groups that the site gave up in order to fit, and that nobody opened again at once */
    record FittedCut(long dueUs, Set<Tier> closed) {}

    final Map<Long, List<Incident>> byScreen = new HashMap<>();
    final List<FittedCut> cuts = new ArrayList<>();

    private final DeliveryTable table = new DeliveryTable();
    private final long cutLastsUs;
    private @Nullable FittedCut unfitted;
    private long capacityKbps = Long.MAX_VALUE;

    /** @param keyFrameUs a further move before the picture can be back belongs to the cut too */
    ScreenEvents(List<Long> screens, long keyFrameUs) {
        cutLastsUs = keyFrameUs + 500_000;
        screens.forEach(viewer -> byScreen.put(viewer, new ArrayList<>(List.of(new Incident(Kind.DARK, 0, 0)))));
    }

    void onEvent(SiteEvent event) {
        if (event.hasUplink()) {
            capacityKbps = event.getUplink().getKbps();
            if (capacityKbps >= table.loadKbps()) {
                unfitted = null;
            } else if (unfitted == null) {
                unfitted = new FittedCut(event.getUplink().getDueUs(), carried());
                byScreen.values()
                        .forEach(incidents -> addIfLit(
                                incidents, Kind.BYSTANDER, event.getUplink().getDueUs()));
            }
        } else if (event.hasDelivery()) {
            table.apply(
                    event.getDelivery(), (viewer, before, after) -> onHolding(viewer, before, after, event.getAtUs()));
            if (unfitted != null && table.loadKbps() <= capacityKbps) {
                cuts.add(unfitted);
                unfitted = null;
            }
            for (FittedCut cut : cuts) {
                if (event.getAtUs() < cut.dueUs + UplinkProbe.WATCH_US) {
                    cut.closed.removeAll(carried());
                }
            }
        }
    }

    private void onHolding(long viewer, Holding before, Holding after, long atUs) {
        List<Incident> incidents = byScreen.get(viewer);
        if (incidents == null || (before.getChannel() == after.getChannel() && before.getKbps() == after.getKbps())) {
            return;
        }
        Incident last = incidents.get(incidents.size() - 1);
        boolean inCut = (last.kind == Kind.BYSTANDER || last.kind == Kind.FORCED_MOVE)
                && (unfitted != null || atUs < last.atUs + cutLastsUs);
        if (after.getKbps() == 0) {
            if (inCut) {
                incidents.remove(last);
            }
            incidents.add(new Incident(Kind.DARK, inCut ? last.atUs : atUs, 0));
        } else if (before.getKbps() == 0 || before.getChannel() != after.getChannel()) {
            incidents.add(new Incident(Kind.TUNING, atUs, after.getChannel()));
        } else if (inCut) {
            incidents.set(incidents.size() - 1, new Incident(Kind.FORCED_MOVE, last.atUs, last.channel));
        } else {
            addIfLit(incidents, unfitted == null ? Kind.PLANNED_MOVE : Kind.FORCED_MOVE, atUs);
        }
    }

    private static void addIfLit(List<Incident> incidents, Kind kind, long atUs) {
        Incident last = incidents.get(incidents.size() - 1);
        if (last.kind != Kind.DARK) {
            incidents.add(new Incident(kind, atUs, last.channel));
        }
    }

    private Set<Tier> carried() {
        Set<Tier> tiers = new HashSet<>();
        for (Holding holding : table.holdings()) {
            tiers.add(new Tier(holding.getChannel(), holding.getKbps()));
            holding.getHandoffKbpsList().forEach(kbps -> tiers.add(new Tier(holding.getChannel(), kbps)));
        }
        return tiers;
    }
}
