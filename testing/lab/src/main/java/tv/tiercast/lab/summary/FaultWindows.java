package tv.tiercast.lab.summary;

import java.util.BitSet;
import java.util.List;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.LeaderChange;

/** When each of a run's faults was in force, and what it meant for each site. */
final class FaultWindows {
    private static final long FAILED_WITHIN_US = 1_000_000;
    /** Any change of leader this soon after a controller's fault or return is put down to it. */
    private static final long SHOCK_US = 2_000_000;
    /** A node that has returned takes its share back within this time. */
    private static final long RETURN_US = 60_000_000;

    /** A site may fall back for so long after it last heard from a controller. */
    private static final long LEASE_US = 500_000;

    private final List<Outage> outages;
    private final int controllers;

    private record Outage(Fault fault, BitSet sites, long fromUs, long untilUs) {
        boolean hitsController() {
            return fault.getTarget() == Fault.Target.CONTROLLER;
        }

        boolean hitsActiveAgent() {
            return fault.getTarget() == Fault.Target.AGENT && !fault.getStandby();
        }

        boolean stopsService() {
            return fault.getKind() != Fault.Kind.DEGRADE;
        }

        boolean downs(Fault.Target target) {
            return fault.getTarget() == target
                    && (fault.getKind() == Fault.Kind.KILL || fault.getKind() == Fault.Kind.PAUSE);
        }

        boolean overlaps(long firstUs, long lastUs) {
            return fromUs <= lastUs && firstUs < untilUs;
        }
    }

    FaultWindows(List<FaultSpan> faults, int controllers) {
        this.controllers = controllers;
        outages = faults.stream()
                .map(span -> new Outage(
                        span.fault(),
                        span.fault().getSitesList().stream().collect(BitSet::new, BitSet::set, BitSet::or),
                        span.fromUs(),
                        span.untilUs()))
                .toList();
    }

    int count() {
        return outages.size();
    }

    /** Whether the site was cut off or its forwarder was down at some time in this span, or it began with the site's lease over. */
    boolean disconnected(int site, long fromUs, long untilUs) {
        return (allControllersDownAt(fromUs - LEASE_US) && allControllersDownAt(fromUs))
                || outages.stream()
                        .filter(outage -> outage.overlaps(fromUs, untilUs))
                        .anyMatch(outage -> outage.sites.get(site)
                                && (outage.fault.getKind() == Fault.Kind.CUT_OFF
                                        || outage.downs(Fault.Target.FORWARDER)));
    }

    private boolean allControllersDownAt(long atUs) {
        return outages.stream()
                        .filter(outage -> outage.downs(Fault.Target.CONTROLLER) && outage.overlaps(atUs, atUs))
                        .flatMap(outage -> outage.fault.getNodesList().stream())
                        .distinct()
                        .count()
                >= Math.max(1, controllers);
    }

    boolean deciderFailedAround(int site, long atUs) {
        return outages.stream()
                .anyMatch(outage -> outage.stopsService()
                        && (outage.hitsController() || outage.hitsActiveAgent())
                        && outage.sites.get(site)
                        && Math.abs(outage.fromUs - atUs) <= FAILED_WITHIN_US);
    }

    /** Whether a fault of any controller, or at this site, was on in this span or had only just ended. */
    boolean touched(int site, long fromUs, long untilUs) {
        for (Outage outage : outages) {
            if (outage.overlaps(fromUs - SHOCK_US, untilUs) && (outage.hitsController() || outage.sites.get(site))) {
                return true;
            }
        }
        return false;
    }

    /** Whether the site's active agent failed in this span, or just before it. */
    boolean lostAgent(int site, long fromUs, long untilUs) {
        return outages.stream()
                .anyMatch(outage -> outage.hitsActiveAgent()
                        && outage.stopsService()
                        && outage.sites.get(site)
                        && within(outage.fromUs, fromUs - SHOCK_US, untilUs));
    }

    /** Whether a fault explains a new epoch of the site. One that leaves the controllers a majority does not. */
    boolean provokedTakeover(int site, long atUs) {
        return outages.stream()
                .anyMatch(outage -> (outage.hitsController() ? outage.fault.getMajority() : outage.sites.get(site))
                        && outage.overlaps(atUs - RETURN_US, atUs));
    }

    boolean provoked(LeaderChange change, long atUs) {
        return outages.stream().filter(Outage::hitsController).anyMatch(outage -> {
            boolean involved = outage.fault.getMajority()
                    || outage.fault.getNodesList().contains(change.getFrom())
                    || outage.fault.getNodesList().contains(change.getTo());
            return (involved && within(atUs, outage.fromUs, outage.untilUs + RETURN_US))
                    || within(atUs, outage.fromUs, outage.fromUs + SHOCK_US)
                    || within(atUs, outage.untilUs, outage.untilUs + SHOCK_US);
        });
    }

    private static boolean within(long atUs, long fromUs, long untilUs) {
        return fromUs <= atUs && atUs <= untilUs;
    }
}
