package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/** Two agents, a forwarder and the network fail at random while viewers zap. More seeds: -Dagent.seeds=N. */
class FaultMixTest {

    private AgentRig rig;
    private SplittableRandom random;
    private List<Machine> agents;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("agent.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void answersMatchTheLedgerAndAllAgreeOnceTheFaultsHeal(long seed) {
        rig = new AgentRig(seed);
        random = rig.world.random();
        agents = List.of(rig.agent, rig.startRival("second", Address.loopback(7501)));
        List<Player> viewers = IntStream.rangeClosed(1, 6).mapToObj(rig::player).toList();
        rig.world.network().setDatagramFaults(new SimNetwork.DatagramFaults(0.05, 0.05, 0.05, Duration.ofSeconds(3)));
        for (int step = 0; step < 300; step++) {
            act(viewers.get(random.nextInt(viewers.size())));
            if (random.nextInt(6) == 0) {
                fail();
            }
            rig.run(random.nextBoolean() ? random.nextInt(15) : random.nextInt(400));
        }
        heal();
        viewers.forEach(this::checkAnswers);
        viewers.forEach(this::checkAgreement);
    }

    private void act(Player viewer) {
        Ledger ledger = rig.controllers.ledger;
        if (ledger.size() > 0 && random.nextInt(3) == 0) {
            causeMoves(viewer);
        } else if (!viewer.session.busy()) {
            viewer.ask(random.nextInt(8));
            rig.run(2);
        }
    }

    private void causeMoves(Player viewer) {

        int kbps = random.nextBoolean() ? 50_000 : random.nextInt(12_000);
        switch (random.nextInt(3)) {
            case 0 -> rig.controllers.declare(kbps);
            case 1 -> rig.setCapacity(kbps);
            default -> viewer.bandwidthKbps = kbps / 4;
        }
    }

    private void fail() {
        Machine agent = agents.get(random.nextInt(2));
        Machine victim = random.nextInt(3) == 0 ? rig.forwarder : agent;
        Duration lasting = Duration.ofMillis(random.nextBoolean() ? random.nextInt(200) : random.nextInt(6_000));
        switch (random.nextInt(8)) {
            case 0 -> victim.restart();
            case 1 -> {
                victim.pause();
                rig.world.after(lasting, victim::resume);
            }
            case 2 -> rig.world.after(lasting, rig.world.network().partition(agent, rig.cluster)::heal);
            case 3 -> rig.world.after(lasting, rig.world.network().partition(agent, rig.forwarder)::heal);
            case 4 -> rig.world.network().resetLinks(agent, random.nextBoolean() ? rig.cluster : rig.forwarder);
            case 5 -> {
                rig.forwarder.kill();
                rig.forwarder.disk().erase();
                rig.forwarder.restart();
            }
            case 6 -> storeTooLate();
            default -> {
                rig.controllers.leader = random.nextInt(3);
                rig.controllers.term++;
            }
        }
    }

    /** Moves that rest on a measurement expire before they are stored. */
    private void storeTooLate() {
        rig.controllers.commitMs = random.nextInt(2_000, 6_000);
        rig.world.after(Duration.ofMillis(random.nextInt(500, 3_000)), () -> rig.controllers.commitMs = 0);
    }

    private void heal() {
        rig.world.network().setDatagramFaults(SimNetwork.DatagramFaults.NONE);
        rig.run(24_800);
        // A raise may be stored at any moment, and nobody holds it in that instant. So the last step is only for such a
        // case.
        long version = rig.controllers.ledger.version();
        rig.run(100);
        if (rig.controllers.ledger.version() != version) {
            rig.run(100);
        }
    }

    private void checkAnswers(Player viewer) {
        List<Long> carriedOut = carriedOut(viewer);
        assertThat(carriedOut).doesNotHaveDuplicates();
        Map<Long, Set<Answer.Outcome>> outcomes = viewer.answers.stream()
                .filter(answer -> answer.getOutcome() != Answer.Outcome.PENDING)
                .collect(Collectors.groupingBy(
                        answer -> answer.getMadeUnder() ^ answer.getId(),
                        Collectors.mapping(Answer::getOutcome, Collectors.toSet())));
        outcomes.forEach((key, heard) -> {
            if (!viewer.leaves.contains(key)) {
                assertThat(heard)
                        .containsExactly(carriedOut.contains(key) ? Answer.Outcome.ADMITTED : Answer.Outcome.REFUSED);
            }
        });
    }

    /** The keys of its requests in the log. */
    private List<Long> carriedOut(Player viewer) {
        return rig.controllers.log.stream()
                .flatMap(record -> record.getChangesList().stream())
                .filter(change -> change.getViewer() == viewer.id && change.getRequestKey() != 0)
                .map(Change::getRequestKey)
                .toList();
    }

    private void checkAgreement(Player viewer) {
        Ledger ledger = rig.controllers.ledger;
        int slot = ledger.slotOf(viewer.id);
        assertThat(viewer.session.busy()).as("viewer %d still waits", viewer.id).isFalse();

        assertThat(viewer.assignment.getChannel()).isEqualTo(slot == Ledger.NONE ? 0 : ledger.channel(slot));
        assertThat(rig.holdings.containsKey(viewer.id)).isEqualTo(slot != Ledger.NONE);
        if (slot != Ledger.NONE) {
            assertThat(viewer.assignment.getNumber()).isEqualTo(ledger.number(slot));
            assertThat(rig.holdings.get(viewer.id).getNumber()).isEqualTo(ledger.number(slot));
        }
    }
}
