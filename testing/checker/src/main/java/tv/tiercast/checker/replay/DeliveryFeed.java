package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;

/**
 * Turns a forwarder's stream into steps of one table that only moves forward. A forwarder that
 * returns with an older table counts as still down until it has been refilled.
 */
final class DeliveryFeed {
    private final ReplayedSite site;
    private final ReplayedTable table;
    private final List<PromiseRule> rules;
    private final ForwarderClock clock;
    private final CommitFeed commits;
    private final ChainFeed chain;
    private int life;
    private @Nullable Long2ObjectOpenHashMap<Holding> refilling;
    private boolean afterGap = true;

    DeliveryFeed(ReplayedSite site, ForwarderClock clock, List<PromiseRule> rules) {
        this.clock = clock;
        this.site = site;
        this.table = site.table();
        this.rules = rules;
        this.commits = new CommitFeed(site, rules);
        this.chain = new ChainFeed(site, commits);
    }

    void onLost(long seenUs) {
        life++;
        afterGap = true;
        site.beginGap();
        rules.forEach(rule -> rule.onGap(seenUs));
    }

    void onCounters(Counters counters) {
        long atUs = clock.toLabUs(life, counters.getAtUs());
        if (!afterGap) {
            passTime(atUs);
            rules.forEach(rule -> rule.onCounters(counters, atUs));
        }
    }

    void onDelivery(Delivery delivery) {
        long atUs = clock.toLabUs(life, delivery.getAtUs());
        if (afterGap && delivery.getVersion() > table.version()) {
            if (table.endsWithEarlyCut() && site.lostEarlyCut(atUs)) {
                table.dropEarlyCuts(atUs);
                commits.loseTrack();
            } else if (table.fallbackNumber() != 0 && site.lostFallback(atUs)) {
                table.dropFallback(atUs);
            }
        }
        if (delivery.getWhole() && life > 0) {
            rules.forEach(rule -> rule.onReturn(delivery, atUs));
        }
        boolean older = table.isAheadOf(delivery);
        if (older && (delivery.getWhole() || refilling == null)) {
            afterGap = true;
            site.onOlderTable();
            rules.forEach(rule -> rule.onOlderTable(delivery, atUs));
        }
        if (!afterGap) {
            passTime(atUs);
        }
        commits.beginDelivery(delivery, atUs);
        chain.readDecisions(delivery, this::held);
        if (delivery.getWhole() || (older && refilling == null)) {
            refilling = new Long2ObjectOpenHashMap<>();
        }
        Long2ObjectOpenHashMap<Holding> whole = refilling;
        if (whole == null) {
            step(delivery, delivery.getHoldingsList(), atUs);
            return;
        }
        delivery.getHoldingsList().forEach(holding -> whole.put(holding.getViewer(), holding));
        if (!older) {
            for (ReplayedViewer viewer : table.viewers()) {
                if (viewer.place().isMember() && !whole.containsKey(viewer.id())) {
                    Holding.Builder gone =
                            Holding.newBuilder().setViewer(viewer.id()).setNumber(delivery.getVersion());
                    whole.put(viewer.id(), gone.build());
                }
            }
            refilling = null;
            step(delivery, whole.values(), atUs);
        }
    }

    private void step(Delivery delivery, Collection<Holding> holdings, long atUs) {
        if (afterGap) {
            site.seenAt(atUs);
        }
        if (life == 0 && afterGap && holdings.isEmpty()) {
            site.forgetGaps();
        }
        List<DeliveryStep.Move> moves = new ArrayList<>(holdings.size());
        boolean fellBack = delivery.getFallbackNumber() != 0 && delivery.getFallbackNumber() != table.fallbackNumber();
        DeliveryStep step = new DeliveryStep(
                delivery,
                atUs,
                atUs - delivery.getSavingUs(),
                table.version(),
                afterGap,
                !delivery.getWhole(),
                fellBack,
                moves);
        table.advance(step);
        if (step.fellBack() || step.cutEarly()) {
            site.noteFallback(atUs);
        }
        for (Holding holding : holdings) {
            ReplayedViewer viewer = table.viewer(holding.getViewer());
            Place from = viewer.place();
            Place to = Place.of(holding, atUs);
            if (to.sameGroup(from) && (to.number() == from.number() || !to.isMember())) {
                to = from;
            }
            int settledKbps = viewer.settledKbps(to.channel());
            table.place(viewer, to, holding.getHandoffKbpsCount() == 0 ? 0 : holding.getHandoffKbps(0));
            moves.add(new DeliveryStep.Move(
                    viewer, from, to, settledKbps, holding.getHandoffKbpsCount(), viewer.takeReports(to.number())));
        }
        afterGap = false;
        rules.forEach(rule -> rule.onStep(step));
        commits.afterStep(delivery);
        chain.afterStep(atUs);
    }

    /** What the forwarder really delivers to a viewer, even from an older table. */
    private Place held(ReplayedViewer viewer) {
        return refilling == null
                ? viewer.place()
                : Place.of(refilling.getOrDefault(viewer.id(), Holding.getDefaultInstance()), 0);
    }

    private void passTime(long atUs) {
        site.seenAt(atUs);
        rules.forEach(rule -> rule.onTime(atUs));
    }
}
