package tv.tiercast.lab.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.real.RealLoop;

/** The wires between a run's nodes, and what the round trip and the present faults do to each. */
public final class Wiring {
    /**
     * One end of a wire.
     *
     * @param node null for the operator's client
     * @param sites for an agent's lane; a cut-off hits all of them or none
     */
    public record End(@Nullable Node node, SiteSet sites) {
        public static final End OPERATOR = new End(null, SiteSet.NONE);

        public static End of(Node node) {
            return new End(node, SiteSet.NONE);
        }

        boolean is(Node.Kind kind) {
            return node != null && node.kind() == kind;
        }
    }

    private record Laid(End caller, End callee, Wire wire) {}

    private record Hit(Action fault, List<Node> nodes) {
        boolean hits(End end) {
            return end.node() != null && nodes.contains(end.node());
        }
    }

    private final Supplier<RealLoop> loops;
    private final double roundTripMs;
    private final double controllerRoundTripMs;
    private final List<Laid> wires = new ArrayList<>();
    private final List<Hit> hits = new ArrayList<>();

    public Wiring(Supplier<RealLoop> loops, double roundTripMs, double controllerRoundTripMs) {
        this.loops = loops;
        this.roundTripMs = roundTripMs;
        this.controllerRoundTripMs = controllerRoundTripMs;
    }

    /** Lays a wire, and returns the address that the caller must dial in place of {@code target}. */
    public synchronized Address lay(End caller, End callee, Address target) {
        Laid laid = new Laid(caller, callee, new Wire(loops.get(), target));
        wires.add(laid);
        update(laid);
        return laid.wire().address();
    }

    /** Starts an isolation, a cut-off or a delay, and returns what ends it. */
    public synchronized Runnable impair(Action fault, List<Node> nodes) {
        Hit hit = new Hit(fault, nodes);
        hits.add(hit);
        wires.forEach(this::update);
        return () -> end(hit);
    }

    private synchronized void end(Hit hit) {
        hits.remove(hit);
        wires.forEach(this::update);
    }

    private void update(Laid laid) {
        laid.wire().set(passage(laid.caller(), laid.callee()), passage(laid.callee(), laid.caller()));
    }

    private Passage passage(End from, End to) {
        boolean wide = (from.is(Node.Kind.AGENT) && to.is(Node.Kind.CONTROLLER))
                || (from.is(Node.Kind.CONTROLLER) && to.is(Node.Kind.AGENT));
        boolean betweenControllers = from.is(Node.Kind.CONTROLLER) && to.is(Node.Kind.CONTROLLER);
        Passage passage =
                new Passage(false, (wide ? roundTripMs : betweenControllers ? controllerRoundTripMs : 0) / 2, 0);
        for (Hit hit : hits) {
            if (hit.fault() instanceof Action.CutOff cutOff && wide && (within(from, cutOff) || within(to, cutOff))) {
                passage = passage.plus(Passage.BLOCKED);
            } else if (hit.fault() instanceof Action.Isolate isolate
                    && ((!isolate.deaf() && hit.hits(from) && among(to, isolate.from()))
                            || (!isolate.oneWay() && hit.hits(to) && among(from, isolate.from())))) {
                passage = passage.plus(Passage.BLOCKED);
            } else if (hit.fault() instanceof Action.Degrade degrade && hit.hits(from)) {
                passage = passage.plus(new Passage(false, degrade.delayMs(), degrade.jitterMs()));
            }
        }
        return passage;
    }

    private static boolean within(End end, Action.CutOff cutOff) {
        return end.sites().stream().anyMatch(cutOff.sites()::contains);
    }

    private static boolean among(End end, Action.Isolate.From from) {
        return switch (from) {
            case ALL -> true;
            case CONTROLLERS -> end.is(Node.Kind.CONTROLLER);
            case SITES -> end.is(Node.Kind.AGENT);
        };
    }
}
