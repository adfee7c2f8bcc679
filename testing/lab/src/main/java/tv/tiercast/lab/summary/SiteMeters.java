package tv.tiercast.lab.summary;

import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;

/** Plays one site's recorded events to its meters, and counts its moves and its uplink. */
final class SiteMeters {
    private final int site;
    private final SummaryFacts run;
    private final Figures figures;
    private final DeliveryTable table = new DeliveryTable();
    private final RequestMeter requests;
    private final FitMeter fit;
    private final RecoveryMeter recovery;
    private final Reversals reversals = new Reversals();
    private boolean forwarderUp;
    private long fallbackNumber;
    private long epoch;
    private long sinceUs = Long.MIN_VALUE;

    SiteMeters(int site, SummaryFacts run, Figures figures, PartTimer timer) {
        this.site = site;
        this.run = run;
        this.figures = figures;
        this.requests = new RequestMeter(site, run, figures, timer);
        this.fit = new FitMeter(site, run, figures, table);
        this.recovery = new RecoveryMeter(run, figures);
        figures.sites++;
    }

    void accept(SiteEvent event) {
        long nowUs = event.getAtUs() - event.getWaitedUs();
        long viewer = event.getViewer();
        switch (event.getBodyCase()) {
            case REQUEST -> {
                requests.onRequest(viewer, event.getRequest(), nowUs);
                if (event.getRequest().getJoin()) {
                    recovery.onJoin(viewer, event.getRequest().getDevice());
                }
            }
            case ANSWER -> requests.onAnswer(viewer, event.getAnswer(), nowUs);
            case ASSIGNMENT -> fit.onHeard(viewer, event.getAssignment().getNumber(), nowUs);
            case DELIVERY -> {
                pass(nowUs);
                table.apply(event.getDelivery(), (id, before, after) -> onHolding(id, before, after, nowUs));
                countFallback(event.getDelivery());
                event.getDelivery().getDecisionsList().forEach(decision -> countTakeover(decision, nowUs));
                fit.afterDelivery(nowUs);
                recovery.afterDelivery(nowUs);
            }
            case FORWARDER_UP -> {
                pass(nowUs);
                forwarderUp = event.getForwarderUp();
            }
            case UPLINK -> {
                Uplink uplink = event.getUplink();
                pass(uplink.getDueUs());
                fit.onUplink(uplink);
                recovery.onUplink(uplink.getKbps(), uplink.getDueUs());
            }
            default -> {}
        }
    }

    void finish(long endUs) {
        pass(endUs);
        requests.finish(endUs);
        fit.finish(endUs);
        recovery.finish(endUs);
    }

    /** An owner's early cut counts as one. One that is put back after a disk has lost it counts once. */
    private void countFallback(Delivery delivery) {
        boolean early = delivery.getDecisionsList().stream()
                .anyMatch(decision -> decision.getRecord().getEarly());
        long number = early ? delivery.getVersion() : delivery.getFallbackNumber();
        if (number > fallbackNumber) {
            long afterNumber = early ? number - 1 : Math.max(fallbackNumber, delivery.getVersion());
            fallbackNumber = number;
            figures.fallbackSites++;
            figures.fallbackViewers += delivery.getHoldingsList().stream()
                    .filter(holding -> holding.getNumber() > afterNumber)
                    .count();
        }
    }

    private void countTakeover(Decision decision, long nowUs) {
        long next = Math.max(
                decision.getRecord().getOwner().getEpoch(),
                decision.getSnapshot().getOwner().getEpoch());
        if (next > epoch) {
            boolean counts = epoch != 0 && nowUs >= run.window().getStartUs();
            figures.unprovokedTakeovers += counts && !run.outages().provokedTakeover(site, nowUs) ? 1 : 0;
            epoch = next;
        }
    }

    private void pass(long untilUs) {
        if (untilUs <= sinceUs) {
            return;
        }
        if (forwarderUp) {
            figures.uplinkKbit += table.loadKbps() * (run.measuredUs(sinceUs, untilUs) / 1e6);
            fit.pass(sinceUs, untilUs);
        }
        sinceUs = untilUs;
    }

    private void onHolding(long viewer, Holding before, Holding after, long nowUs) {
        recovery.onHolding(viewer, before, after);
        requests.onHolding(viewer, after, nowUs);
        if (after.getChannel() == 0) {
            fit.onLeft(viewer, nowUs);
        }
        if (!DeliveryTable.isMove(before, after)) {
            return;
        }
        fit.onMove(after);
        boolean up = after.getKbps() > before.getKbps();
        boolean reversal = reversals.onMove(viewer, after.getChannel(), up, nowUs);
        if (run.measured(nowUs)) {
            figures.moves++;
            figures.reversals += reversal ? 1 : 0;
        }
    }
}
