package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import tv.tiercast.core.ledger.Charges;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ledger.TierCharge;
import tv.tiercast.protocol.vitals.Concern;

/** Finds the streams that bring more than their tiers declare, and works out what the site should charge for them. */
final class RateWatch {
    /** Several key frames, so that their bursts even out. */
    private static final long WINDOW_US = 5_000_000;

    /** A charge falls only after this long, to the most that the stream has brought meanwhile. */
    private static final long HOLD_US = 600_000_000;

    /** How far a stream may pass its rate while the site has room. */
    private static final double TOLERANCE = 1.2;

    /** And once the site is over its budget. This only allows for a window that cuts through a burst. */
    private static final double TOLERANCE_WITHOUT_ROOM = 1.03;

    private record Stream(Feed feed, int measuredKbps, long pauseUs) {
        /** A window may begin and end with a burst, and so hold what belongs to one pause more. */
        boolean passes(double tolerance) {
            return (double) measuredKbps * WINDOW_US / (WINDOW_US + pauseUs) > feed.kbps() * tolerance;
        }

        int excessKbps() {
            return measuredKbps - feed.kbps();
        }

        @Override
        public String toString() {
            return "channel " + feed.channel() + " on " + GroupAddress.format(feed.address(), feed.source())
                    + " brings " + measuredKbps + " kbit/s and declares " + feed.kbps();
        }
    }

    private static final class Charge {
        int kbps;
        long sinceUs;
        int mostSinceKbps;

        void set(int nextKbps, long nowUs) {
            kbps = nextKbps;
            sinceUs = nowUs;
            mostSinceKbps = 0;
        }
    }

    private final UplinkMeter meter;
    private final ToLongFunction<Feed> pauses;
    private final Map<Feed, Charge> held = new LinkedHashMap<>();
    private Map<Membership, Long> lastBytes = Map.of();
    private long lastUs = -WINDOW_US;
    private List<Concern> concerns = List.of();
    private List<TierCharge> charges = List.of();

    RateWatch(UplinkMeter meter, ToLongFunction<Feed> pauses) {
        this.pauses = pauses;
        this.meter = meter;
    }

    /** Takes over an earlier forwarder's charge. It counts from the next review. */
    void inherit(Feed feed, int kbps, long nowUs) {
        held.computeIfAbsent(feed, first -> new Charge()).set(kbps, nowUs);
    }

    /** Call it just after each regular reading of the meter. */
    void review(List<Membership> joined, long limitKbps, IntFunction<List<Feed>> catalog, long nowUs) {
        if (nowUs - lastUs < WINDOW_US) {
            return;
        }
        List<Stream> streams = measure(joined, nowUs);
        long totalKbps = streams.stream().mapToLong(Stream::measuredKbps).sum();
        boolean overspent = totalKbps > limitKbps;
        List<Stream> over = streams.stream()
                .filter(stream ->
                        stream.passes(overspent || held.containsKey(stream.feed) ? TOLERANCE_WITHOUT_ROOM : TOLERANCE))
                .sorted(Comparator.comparingInt(Stream::excessKbps).reversed())
                .toList();
        hold(over, overspent, nowUs);
        charges = withTiersAbove(catalog);
        concerns = over.isEmpty()
                ? List.of()
                : List.of(Concern.newBuilder()
                        .setName(Concerns.OVER_RATE)
                        .setCritical(overspent)
                        .setDetail(Concerns.few(over)
                                + (overspent
                                        ? "; the uplink carries " + totalKbps + " kbit/s on a budget of " + limitKbps
                                        : ""))
                        .build());
    }

    List<Concern> concerns() {
        return concerns;
    }

    List<TierCharge> charges() {
        return charges;
    }

    /** A group that was joined in between is judged a window later. */
    private List<Stream> measure(List<Membership> joined, long nowUs) {
        Map<Membership, Long> bytes = new HashMap<>();
        List<Stream> streams = new ArrayList<>();
        for (Membership membership : joined) {
            long total = meter.bytes(membership.feed().flow());
            bytes.put(membership, total);
            double kbps = Math.max(0, total - lastBytes.getOrDefault(membership, total)) * 8_000.0 / (nowUs - lastUs);
            streams.add(new Stream(
                    membership.feed(),
                    (int) Math.min(Charges.MAX_KBPS, Math.round(kbps)),
                    pauses.applyAsLong(membership.feed())));
        }
        lastBytes = bytes;
        lastUs = nowUs;
        return streams;
    }

    /** Each change of a charge plans the whole site anew, so one follows small rises only if the site is overspent. */
    private void hold(List<Stream> over, boolean overspent, long nowUs) {
        for (Stream stream : over) {
            Charge charge = held.computeIfAbsent(stream.feed, first -> new Charge());
            charge.mostSinceKbps = Math.max(charge.mostSinceKbps, stream.measuredKbps);
            if (stream.measuredKbps > charge.kbps * (overspent ? 1 : TOLERANCE_WITHOUT_ROOM)) {
                charge.set(stream.measuredKbps, nowUs);
            }
        }
        held.values().stream()
                .filter(charge -> nowUs - charge.sinceUs >= HOLD_US)
                .forEach(charge -> charge.set(charge.mostSinceKbps, nowUs));
        held.values().removeIf(charge -> charge.kbps == 0);
    }

    /** The planner takes it that a higher tier costs more, so those above a charged one are charged too, if they must be. */
    private List<TierCharge> withTiersAbove(IntFunction<List<Feed>> catalog) {
        held.keySet().removeIf(feed -> feed.hasMovedIn(catalog.apply(feed.channel())));
        Map<Feed, Integer> costs = new LinkedHashMap<>();
        held.forEach((feed, charge) -> {
            int kbps = charge.kbps;
            costs.merge(feed, kbps, Math::max);
            for (Feed above : catalog.apply(feed.channel())) {
                if (above.kbps() > feed.kbps() && above.kbps() <= kbps) {
                    costs.merge(above, ++kbps, Math::max);
                }
            }
        });
        List<TierCharge> all = new ArrayList<>();
        costs.forEach((feed, kbps) -> all.add(TierFacts.charge(feed.channel(), feed.kbps(), kbps)));
        return all;
    }
}
