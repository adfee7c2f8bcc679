package tv.tiercast.lab.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.LongSupplier;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.simulator.World;

/** Plays the twists, and writes them into the history as faults. */
final class TwistPlayer {
    private static final int FIRST_FAULT_ID = 1_000_000;
    private static final long SAVED_AGAIN_US = 2_000_000;

    private final World world;
    private final SimFleet fleet;
    private final Chores chores;
    private final Losses losses;
    private final RunLog log;
    private final LongSupplier wallMs;
    private int nextId = FIRST_FAULT_ID;
    private boolean spareTaken;

    TwistPlayer(World world, SimFleet fleet, Chores chores, Losses losses, RunLog log, LongSupplier wallMs) {
        this.wallMs = wallMs;
        this.losses = losses;
        this.world = world;
        this.fleet = fleet;
        this.chores = chores;
        this.log = log;
    }

    void play(List<Twist> twists, long startUs) {
        for (Twist twist : twists) {
            long atUs = startUs + Math.round(twist.atS() * 1e6);
            log.at(atUs, () -> log.at(atUs + Math.round(twist.forS() * 1e6), begin(twist)));
        }
    }

    private Runnable begin(Twist twist) {
        int pick = twist.pick();
        int founders = fleet.controllers().size() - 1;
        int host = pick % Plot.HOSTS;
        Node controller = Node.controller(pick % founders);
        Node agent = fleet.someAgent(host, pick / 100);
        return switch (twist.kind()) {
            case PAIR_PARTITION -> {
                Node other = pick / 6 % 3 == 0 ? agent : Node.controller((pick + 1 + host) % founders);
                yield record(twist, controller, partition(controller, other, pick / 18));
            }
            case SITE_PARTITION -> record(twist, agent, partition(agent, Node.forwarder(host), pick / 2));
            case RESETS -> {
                Node node = pick / 6 % 2 == 0 ? controller : agent;
                yield record(twist, node, resetOften(machine(node), 20 + pick));
            }
            case FULL_DISK -> {
                yield pick / 6 % 2 == 0
                        ? record(twist, controller, fleet.host(controller).fillDisk())
                        : fillForwarder(twist, Node.forwarder(host));
            }
            case RIVAL_AGENT -> {
                fleet.rivalAgent(host).startIfAllowed();
                // The sites may change hands again at any later fault, so this one lasts as long as the others.
                chores.whenFaultsEnd(record(twist, Node.agent(host), () -> {}));
                yield () -> {};
            }
            case CONFIG_CHANGE -> {
                chores.changeConfig(pick);
                yield () -> {};
            }
            case CHANNEL_RULE -> {
                chores.changeConfig(network -> ChannelTwists.ruled(network, twist, wallMs.getAsLong()));
                yield () -> {};
            }
            case RESTORE -> record(twist, controller, losses.restore());
            case RECOVERY -> losses.recover(pick, record(twist, controller, () -> {}));
            case BACKUP -> {
                losses.backUp();
                yield () -> {};
            }
            case STOP -> {
                chores.stopViewer(pick);
                yield () -> {};
            }
            case EARLY_BACKUP -> () -> {};
            case STARVATION -> new Starvation(world, fleet, log).begin(pick);
            case STALLS -> stallOften();
            case MEMBERSHIP_CHANGE, MEMBER_GONE -> {
                // There is one spare controller.
                if (!spareTaken) {
                    spareTaken = true;
                    replace(twist, controller, pick % (founders + 1));
                }
                yield () -> {};
            }
        };
    }

    /** A forwarder must not stop. Until it has saved its tables again, a crash leaves it with an old disk. */
    private Runnable fillForwarder(Twist twist, Node forwarder) {
        SimDisk disk = machine(forwarder).disk();
        disk.fill(twist.pick() % 200);
        Runnable noteEnd = record(twist, forwarder, " disk=full", () -> {});
        return () -> {
            disk.unfill();
            log.at(log.nowUs() + SAVED_AGAIN_US, noteEnd);
        };
    }

    private void replace(Twist twist, Node founder, int anyMember) {
        Runnable whenDone = record(twist, founder, () -> fleet.setShortOfAMember(false));
        if (twist.kind() == Twist.Kind.MEMBER_GONE && fleet.claimBadDisk(fleet.host(founder))) {
            fleet.setShortOfAMember(true);
            fleet.retire(fleet.host(founder));
            log.at(
                    log.nowUs() + Math.round(twist.forS() * 1e6),
                    () -> chores.replaceLostController(founder.index(), whenDone));
        } else {
            chores.replaceController(anyMember, whenDone);
        }
    }

    private Runnable partition(Node one, Node other, int pick) {
        SimNetwork network = world.network();
        return switch (pick % 3) {
            case 0 -> network.blockOneWay(List.of(machine(one)), List.of(machine(other)))::heal;
            case 1 -> network.blockOneWay(List.of(machine(other)), List.of(machine(one)))::heal;
            default -> network.partition(machine(one), machine(other))::heal;
        };
    }

    private Runnable stallOften() {
        Stalls stalls = new Stalls(world, log);
        for (Machine agent : fleet.agentsOf(SiteSet.ALL)) {
            fleet.controllerMachines().forEach(controller -> stalls.between(agent, controller));
        }
        return stalls::end;
    }

    private Runnable resetOften(Machine machine, int periodMs) {
        List<Machine> all = world.machines();
        return log.loop()
                .every(
                        periodMs,
                        MILLISECONDS,
                        () -> all.stream()
                                .filter(other ->
                                        other != machine && world.random().nextBoolean())
                                .forEach(other -> world.network().resetLinks(machine, other)))::cancel;
    }

    /** Writes down that a twist began, and returns {@code undo} together with writing down its end. */
    private Runnable record(Twist twist, Node node, Runnable undo) {
        return record(twist, node, "", undo);
    }

    private Runnable record(Twist twist, Node node, String detail, Runnable undo) {
        int id = nextId++;
        Fault.Builder fault = Fault.newBuilder()
                .setId(id)
                .setKind(Fault.Kind.DEGRADE)
                .setTarget(Fault.Target.valueOf(node.kind().name()))
                .addNodes(node.toString())
                .setDetail(twist.kind() + detail);
        if (node.kind() != Node.Kind.CONTROLLER) {
            fleet.sitesOf(node.index()).stream().forEach(fault::addSites);
        }
        log.write(RunEvent.newBuilder().setFault(fault));
        return () -> {
            undo.run();
            log.write(RunEvent.newBuilder()
                    .setFaultUndone(FaultUndone.newBuilder().setId(id)));
        };
    }

    private Machine machine(Node node) {
        return fleet.host(node).machine();
    }
}
