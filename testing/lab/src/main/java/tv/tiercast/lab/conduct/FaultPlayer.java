package tv.tiercast.lab.conduct;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.scenario.NodeName;
import tv.tiercast.lab.scenario.Scenario;

/** Fires a scenario's faults on time, undoes them, and writes down those that really fired. */
public final class FaultPlayer {
    private static final long LOOK_US = 20_000;
    /** Time for a standby to be briefed, and for the viewers to check in with it. */
    private static final long WARM_US = 10_000_000;

    private record Active(Action fault, List<Node> nodes, Runnable undo) {}

    private final Scenario scenario;
    private final Stage stage;
    private final IntUnaryOperator leaderOfSite;
    private final RunLog log;
    private final Map<Integer, Active> active = new LinkedHashMap<>();
    private final Map<Node, Long> healedUs = new HashMap<>();

    public FaultPlayer(Scenario scenario, Stage stage, IntUnaryOperator leaderOfSite, RunLog log) {
        this.scenario = scenario;
        this.stage = stage;
        this.leaderOfSite = leaderOfSite;
        this.log = log;
    }

    public static List<Event> faultsOf(Scenario scenario) {
        return scenario.events().stream()
                .filter(event -> event.action() instanceof Action.OnNode || event.action() instanceof Action.CutOff)
                .toList();
    }

    /** Faults that are still on when the scenario ends are undone then. */
    public void play(long startUs) {
        List<Event> faults = faultsOf(scenario);
        for (int i = 0; i < faults.size(); i++) {
            int id = i + 1;
            Event event = faults.get(i);
            log.at(startUs + Math.round(event.atS() * 1e6), () -> {
                fire(id, event.action());
                log.at(startUs + Math.round(Math.min(event.untilS(), scenario.durationS()) * 1e6), () -> undo(id));
            });
        }
    }

    private void fire(int id, Action fault) {
        List<Node> nodes = fault instanceof Action.OnNode onNode ? resolve(onNode.node()) : List.of();
        if (nodes.contains(Node.controller(Leaders.NONE))) {
            return;
        }
        long atUs = log.nowUs();
        stage.strike(fault, nodes).ifPresent(undo -> {
            active.put(id, new Active(fault, nodes, undo));
            log.write(
                    atUs, RunEvent.newBuilder().setFault(describe(fault, nodes).setId(id)));
        });
    }

    /** Whether every fault that fired is over, and every killed node is back. */
    public boolean healed() {
        return active.isEmpty();
    }

    private void undo(int id) {
        Active fault = active.get(id);
        if (fault != null) {
            long beforeUs = log.nowUs();
            fault.undo().run();
            FaultUndone.Builder undone = FaultUndone.newBuilder().setId(id);
            if (fault.fault() instanceof Action.Kill) {
                undone.setRestartedUs(beforeUs);
            }
            noteUndone(undone.build(), fault, beforeUs);
        }
    }

    /**
     * The record errs towards what is certain: killed controllers were down until the last look at which
     * none listened, and a killed agent or forwarder is serving from the first look at which it was ready.
     */
    private void noteUndone(FaultUndone undone, Active fault, long lastLookUs) {
        long nowUs = log.nowUs();
        boolean killed = fault.fault() instanceof Action.Kill;
        if (killed && fault.nodes().stream().noneMatch(stage::isBack)) {
            log.at(nowUs + LOOK_US, () -> noteUndone(undone, fault, nowUs));
            return;
        }
        active.remove(undone.getId());
        fault.nodes().forEach(node -> healedUs.put(node, nowUs));
        log.write(
                killed && fault.nodes().get(0).kind() != Node.Kind.CONTROLLER ? nowUs : lastLookUs,
                RunEvent.newBuilder().setFaultUndone(undone));
    }

    private List<Node> resolve(NodeName name) {
        return switch (name.kind()) {
            case CONTROLLER -> List.of(Node.controller(name.number()));
            case ZONE ->
                IntStream.range(0, scenario.controllers())
                        .filter(controller -> controller % Scenario.ZONES == name.number())
                        .mapToObj(Node::controller)
                        .toList();
            case LEADER_OF_SITE -> List.of(Node.controller(leaderOfSite.applyAsInt(name.number())));
            case AGENT_OF_SITE -> List.of(activeAgent(name.number()));
            case STANDBY_OF_SITE ->
                List.of(colleaguesOf(activeAgent(name.number())).get(0));
            case FORWARDER_OF_SITE -> List.of(Node.forwarder(hostOf(name.number())));
            case ALL_CONTROLLERS ->
                IntStream.range(0, scenario.controllers())
                        .mapToObj(Node::controller)
                        .toList();
        };
    }

    private Node activeAgent(int site) {
        return stage.activeAgent(site, Node.agent(hostOf(site)));
    }

    /** The other agents of its sites. */
    private List<Node> colleaguesOf(Node agent) {
        int hosts = stage.hostedSites().size();
        return IntStream.range(0, scenario.agentsPerSite())
                .mapToObj(turn -> Node.agent(agent.index() % hosts + turn * hosts))
                .filter(other -> !other.equals(agent))
                .toList();
    }

    private boolean hasWarmStandby(Node agent) {
        List<Node> others = colleaguesOf(agent);
        return !others.isEmpty()
                && others.stream()
                        .allMatch(other -> active.values().stream()
                                        .noneMatch(on -> on.nodes().contains(other))
                                && healedUs.getOrDefault(other, Long.MIN_VALUE) <= log.nowUs() - WARM_US);
    }

    private int hostOf(int site) {
        return IntStream.range(0, stage.hostedSites().size())
                .filter(host -> stage.hostedSites().get(host).contains(site))
                .findFirst()
                .orElseThrow();
    }

    private Fault.Builder describe(Action fault, List<Node> nodes) {
        Fault.Builder record = Fault.newBuilder();
        if (fault instanceof Action.CutOff cutOff) {
            cutOff.sites().stream().forEach(record::addSites);
            return record.setKind(Fault.Kind.CUT_OFF).setTarget(Fault.Target.SITE_LINK);
        }
        nodes.forEach(node -> record.addNodes(node.toString()));
        Node first = nodes.get(0);
        record.setTarget(Fault.Target.valueOf(first.kind().name()));
        if (first.kind() == Node.Kind.CONTROLLER) {
            scenario.allSites().stream()
                    .filter(site -> nodes.contains(Node.controller(leaderOfSite.applyAsInt(site))))
                    .forEach(record::addSites);
            record.setMajority(controllersOut() >= Math.min(2, scenario.controllers()));
        } else {
            stage.hostedSites().get(first.index() % stage.hostedSites().size()).stream()
                    .forEach(record::addSites);
            record.setStandby(((Action.OnNode) fault).node().kind() == NodeName.Kind.STANDBY_OF_SITE);
            record.setCovered(
                    first.kind() == Node.Kind.AGENT && !(fault instanceof Action.Degrade) && hasWarmStandby(first));
        }
        if (fault instanceof Action.Kill kill) {
            return record.setKind(Fault.Kind.KILL).setDetail("disk=" + lower(kill.disk()));
        }
        if (fault instanceof Action.Isolate isolate) {
            return record.setKind(Fault.Kind.ISOLATE)
                    .setDetail("from=" + lower(isolate.from()) + " one_way=" + isolate.oneWay());
        }
        return fault instanceof Action.Pause
                ? record.setKind(Fault.Kind.PAUSE)
                : record.setKind(Fault.Kind.DEGRADE)
                        .setDetail(fault
                                + (fault instanceof Action.Degrade degrade && degrade.diskFull() ? " disk=full" : ""));
    }

    /** Each shard has three replicas, so two controllers that are out may stop one. */
    private long controllersOut() {
        return active.values().stream()
                .filter(on -> !(on.fault() instanceof Action.Degrade))
                .flatMap(on -> on.nodes().stream())
                .filter(node -> node.kind() == Node.Kind.CONTROLLER)
                .distinct()
                .count();
    }

    private static String lower(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
