package tv.tiercast.cli.monitor;

import static tv.tiercast.forwarder.linux.TrafficControl.NO_RATE;
import static tv.tiercast.forwarder.linux.TrafficControl.ROOT;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tv.tiercast.forwarder.linux.TrafficControl;
import tv.tiercast.forwarder.linux.TrafficControl.Filter;
import tv.tiercast.forwarder.linux.TrafficControl.HtbClass;
import tv.tiercast.forwarder.linux.TrafficControl.Qdisc;

/**
 * Works out what video can get through one interface's shapers. Filters and firewall marks choose a packet's way, and
 * they are not evaluated, so the answer is a range over the ways that video may take.
 */
final class ShaperLayout {
    /** The layout is readable if both ends are the same. */
    record Range(long leastKbps, long mostKbps) {
        static final Range UNSHAPED = of(NO_RATE);
        static final Range UNKNOWN = new Range(0, NO_RATE);
        private static final Range NO_WAY = new Range(NO_RATE, 0);

        static Range of(long kbps) {
            return new Range(kbps, kbps);
        }

        Range then(Range next) {
            return new Range(Math.min(leastKbps, next.leastKbps), Math.min(mostKbps, next.mostKbps));
        }

        Range or(Range other) {
            return new Range(Math.min(leastKbps, other.leastKbps), Math.max(mostKbps, other.mostKbps));
        }

        /** Flows are spread over queues by their hash, so all may meet in one. */
        Range beside(Range other) {
            return new Range(Math.min(leastKbps, other.leastKbps), LongMath.saturatedAdd(mostKbps, other.mostKbps));
        }
    }

    private static final int MAJOR = 0xFFFF_0000;
    private static final Set<String> CHAINS = Set.of("tbf", "netem", "red", "sfb");
    private static final Set<String> BANDS = Set.of("prio", "drr", "ets", "qfq", "multiq");
    private static final Set<String> SPREADS = Set.of("mq", "mqprio");
    private static final Set<String> LEAVES = Set.of(
            "cake",
            "noqueue",
            "noop",
            "pfifo",
            "bfifo",
            "pfifo_fast",
            "pfifo_head_drop",
            "fq",
            "fq_codel",
            "fq_pie",
            "codel",
            "pie",
            "sfq",
            "gred",
            "choke",
            "hhf",
            "skbprio",
            "dualpi2");

    private final TrafficControl kernel;
    private final int index;
    private final int tvClass;
    private final List<Qdisc> qdiscs;
    private final List<HtbClass> classes;

    /** {@code tvClass} is the class that carries TV, or 0 if the operator has named none. */
    ShaperLayout(TrafficControl kernel, int index, int tvClass) {
        this.kernel = kernel;
        this.index = index;
        this.tvClass = tvClass;
        this.qdiscs = kernel.qdiscs(index);
        this.classes = kernel.htbClasses(index);
    }

    Range incoming() {
        return filtered(TrafficControl.INGRESS);
    }

    Range outgoing() {
        // An ingress qdisc shows its filters under either hook.
        boolean hooked = qdiscs.stream().anyMatch(qdisc -> qdisc.kind().equals("clsact"));
        return hooked ? filtered(TrafficControl.EGRESS).then(below(ROOT)) : below(ROOT);
    }

    private Range filtered(int hook) {
        Range rest = Range.UNSHAPED;
        for (Filter filter : Lists.reverse(kernel.filters(index, hook))) {
            Range after = switch (filter.fate()) {
                case PASSES -> Range.UNSHAPED;
                case CONTINUES -> rest;
                case REDIRECTED ->
                    kernel.isUp(filter.redirectsTo())
                            ? new ShaperLayout(kernel, filter.redirectsTo(), tvClass).below(ROOT)
                            : Range.of(0);
                case DROPPED -> Range.NO_WAY; // a firewall is taken to spare video, if anything gets past it
            };
            Range way = after.equals(Range.NO_WAY)
                    ? after
                    : Range.of(filter.policeKbps()).then(after);
            rest = filter.takesAll() ? way : way.or(rest);
        }
        return rest.equals(Range.NO_WAY) ? Range.of(0) : rest;
    }

    private Range below(int parent) {
        return qdiscs.stream()
                .filter(qdisc -> qdisc.parent() == parent)
                .findAny()
                .map(this::through)
                .orElse(Range.UNSHAPED);
    }

    private Range through(Qdisc qdisc) {
        Range own = Range.of(qdisc.kbps());
        if (LEAVES.contains(qdisc.kind())) {
            return own;
        }
        if (CHAINS.contains(qdisc.kind())) {
            return own.then(below(qdisc.handle() | 1));
        }
        int named = namedClassOf(qdisc);
        if (qdisc.kind().equals("htb")) {
            return throughHtb(qdisc, named);
        }
        if (!BANDS.contains(qdisc.kind()) && !SPREADS.contains(qdisc.kind())) {
            return Range.UNKNOWN;
        }
        if (named != 0) {
            return below(named);
        }
        // The kernel lists every queue of a multi-queue interface, but no band that has a plain queue.
        return qdiscs.stream()
                .filter(child -> (child.parent() & MAJOR) == qdisc.handle())
                .map(this::through)
                .reduce(SPREADS.contains(qdisc.kind()) ? Range::beside : Range::or)
                .map(ways -> BANDS.contains(qdisc.kind()) ? ways.or(Range.UNSHAPED) : ways)
                .orElse(Range.UNSHAPED);
    }

    private Range throughHtb(Qdisc htb, int named) {
        List<HtbClass> leaves = classes.stream()
                .filter(own -> (own.handle() & MAJOR) == htb.handle())
                .filter(own -> classes.stream().noneMatch(other -> other.parent() == own.handle()))
                .toList();
        Optional<HtbClass> chosen = htbClass(named);
        if (chosen.isPresent()) {
            return through(chosen.get());
        }
        // What belongs to no leaf passes an htb unshaped.
        Range unclaimed = htbClass(htb.defaultClass())
                .filter(leaves::contains)
                .map(this::through)
                .orElse(Range.UNSHAPED);
        return leaves.stream().map(this::through).reduce(unclaimed, Range::or);
    }

    private Range through(HtbClass leaf) {
        return Range.of(kbpsOf(leaf)).then(below(leaf.handle()));
    }

    /** A class has its rate whatever its parent's, and borrows up to its ceiling. A top class has no lender. */
    private long kbpsOf(HtbClass own) {
        long lentKbps = htbClass(own.parent()).map(this::kbpsOf).orElse(0L);
        return Math.min(own.ceilKbps(), Math.max(own.rateKbps(), lentKbps));
    }

    private Optional<HtbClass> htbClass(int handle) {
        return classes.stream().filter(own -> own.handle() == handle).findAny();
    }

    /** The class of this qdisc that is TV's, or leads to it; otherwise 0. */
    private int namedClassOf(Qdisc qdisc) {
        int way = tvClass;
        while (way != 0 && way != ROOT && (way & MAJOR) != qdisc.handle()) {
            int major = way & MAJOR;
            way = qdiscs.stream()
                    .filter(owner -> major != 0 && owner.handle() == major)
                    .mapToInt(Qdisc::parent)
                    .findAny()
                    .orElse(0);
        }
        return way == ROOT ? 0 : way;
    }
}
