package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.BUDGET_KBPS;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.SwitchDriver;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** A driven switch has no room for all that viewers ask for. At first it has room for two groups, and carries two. */
class FullSwitchTest {
    private static final Map<Long, String> PORTS =
            LongStream.rangeClosed(1, 12).boxed().collect(Collectors.toMap(id -> id, id -> "p" + id));

    private Predicate<Set<Entry>> fits = wanted -> groupsOf(wanted) <= 2;
    private Set<Entry> entries = Set.of();
    private int refusedOrders;
    private final AgentRig rig =
            new AgentRig(1, (site, loop, clockUs) -> new DrivenPlane(this::drive, () -> PORTS, loop, clockUs));
    private final Player first = rig.watching(1, 5);
    private final Player second = rig.watching(2, 6);

    @Test
    void aJoinIsRefusedAndHoldsUpNoCutAndNoOtherJoin() {
        assertThat(rig.player(3).tune(7).getReason()).isEqualTo(Reason.SITE_FULL);
        assertThat(rig.player(4).tune(5).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        rig.controllers.declare(1_600);
        rig.await("the cut", 200, () -> first.assignment.getKbps() == 800);

        assertThat(rig.ratesHeld).containsOnlyKeys(1L, 2L, 4L);
    }

    @Test
    void aRefusedChannelChangeHasNoEffect() {
        Player third = rig.watching(3, 5);
        Set<Entry> before = entries;

        assertThat(third.tune(7).getReason()).isEqualTo(Reason.SITE_FULL);
        assertThat(third.assignment.getChannel()).isEqualTo(5);
        assertThat(entries).isEqualTo(before);
    }

    @Test
    void aSwitchThatIsKnownToBeFullIsNotAskedForEachJoinButStillSwaps() {
        Player third = rig.player(3);
        for (int channel = 7; channel < 20; channel++) {
            assertThat(third.tune(channel).getReason()).isEqualTo(Reason.SITE_FULL);
        }

        assertThat(refusedOrders).isEqualTo(4);
        assertThat(second.tune(30).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
    }

    @Test
    void aJoinGetsALowerGroupThatIsOpenAndIsRaisedOnceThereIsRoom() {
        first.bandwidthKbps = 1_000;
        rig.await("the move down", 8_000, () -> first.assignment.getKbps() == 800);
        Player third = rig.watching(3, 5);
        int records = rig.controllers.proposed().size();
        rig.run(30_000);

        assertThat(rig.ratesHeld.get(3L)).containsExactly(800);
        assertThat(rig.controllers.proposed()).hasSizeLessThan(records + 15);
        second.tune(0);
        rig.await("the raise", 15_000, () -> third.assignment.getKbps() == JOIN_KBPS);
    }

    @Test
    void aRaiseThatWaitsHoldsUpNoSwapOfAnotherViewer() {
        first.bandwidthKbps = 1_000;
        rig.await("the move down", 8_000, () -> first.assignment.getKbps() == 800);
        rig.watching(3, 5);
        second.bandwidthKbps = 1_000;
        rig.run(40_000);

        OpenBug.breaks(
                "A move that needs no room is refused together with one that does.",
                () -> assertThat(second.assignment.getKbps()).isEqualTo(800));
    }

    @Test
    void aPortThatTheSwitchRefusesKeepsNobodyElseOut() {
        fits = wanted -> wanted.stream().noneMatch(entry -> entry.port().equals("p3"));

        assertThat(rig.player(3).tune(5).getReason()).isEqualTo(Reason.SITE_FULL);
        assertThat(rig.player(4).tune(7).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
    }

    @Test
    void aResumptionWaitsForRoomAndHoldsUpNoCut() {
        rig.controllers.declare(400);
        rig.run(1_000);
        fits = wanted -> groupsOf(wanted) <= 1;
        rig.controllers.declare(BUDGET_KBPS);
        rig.run(60_000);
        assertThat(refusedOrders).isPositive();
        rig.controllers.declare(0);
        rig.await("the cut", 200, () -> entries.isEmpty());

        fits = wanted -> true;
        rig.controllers.declare(BUDGET_KBPS);
        rig.await("both pictures", 60_000, () -> entries.size() == 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartBeforeAJoinIsTakenBackBlocksNothing(boolean ofAgent) {
        Player third = restartAtARefusal(ofAgent ? rig.agent : rig.forwarder);

        assertThat(first.assignment.getKbps()).isLessThan(JOIN_KBPS);
        assertThat(third.settled.getReason()).isEqualTo(Reason.SITE_FULL);
    }

    @Test
    void norDoesANewOwnerWhileAResumptionWaits() {
        rig.controllers.declare(400);
        rig.run(1_000);
        fits = wanted -> groupsOf(wanted) <= 1;
        rig.controllers.declare(BUDGET_KBPS);
        rig.run(5_000);
        rig.agent.restart();
        rig.run(10_000);
        rig.controllers.declare(0);
        rig.run(10_000);

        OpenBug.breaks(
                "An opening resumes a viewer for whom the switch has no room, and so blocks the site.",
                () -> assertThat(entries).isEmpty());
    }

    @Test
    void norDoesOneOfBoth() {
        restartAtARefusal(rig.agent, rig.forwarder);

        OpenBug.breaks(
                "An opening carries out the stored join, and is never taken back, so a full switch blocks the site.",
                () -> assertThat(first.assignment.getKbps()).isLessThan(JOIN_KBPS));
        fits = wanted -> true;
        rig.await("the cut", 3_000, () -> first.assignment.getKbps() < JOIN_KBPS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void amidCutsAndNarrowLinesEveryRequestIsSettledAndTheSwitchHasWhatViewersWereTold(int seed) {
        fits = wanted -> groupsOf(wanted) <= 4 && wanted.size() <= 8;
        Random random = new Random(seed);
        List<Player> players =
                LongStream.rangeClosed(3, 12).mapToObj(rig::player).toList();
        for (int round = 0; round < 100; round++) {
            List<Player> asking =
                    players.stream().filter(player -> random.nextInt(3) == 0).toList();
            asking.forEach(player -> player.ask(random.nextInt(8)));
            players.get(random.nextInt(players.size())).bandwidthKbps = 600 << random.nextInt(6);
            rig.run(random.nextInt(30));
            if (random.nextInt(5) == 0) {
                rig.controllers.declare(400L << random.nextInt(7));
            }
            asking.forEach(player -> player.outcome(2_000));
            rig.run(random.nextInt(2_000));
        }
        rig.cutOff();
        rig.run(3_000);

        for (Player player : players) {
            assertThat(entries)
                    .filteredOn(entry -> entry.port().equals(PORTS.get(player.id)))
                    .map(entry -> entry.flow().group())
                    .isEqualTo(
                            player.assignment.getKbps() == 0
                                    ? List.of()
                                    : List.of((int) (player.assignment.getAddress() >>> 16)));
        }
    }

    /** A cut follows. Returns the viewer whose join it was. */
    private Player restartAtARefusal(Machine... machines) {
        Player third = rig.player(3);
        third.ask(7);
        rig.await("the first refusal", 1_000, () -> refusedOrders > 0);
        List.of(machines).forEach(Machine::restart);
        rig.controllers.declare(2_400);
        rig.run(10_000);
        return third;
    }

    private void drive(SwitchDriver.Order order, Consumer<SwitchDriver.Result> then) {
        Set<Entry> next = new HashSet<>(order.whole() ? Set.of() : entries);
        next.addAll(order.add());
        next.removeAll(order.remove());
        boolean taken = fits.test(next);
        entries = taken ? next : entries;
        refusedOrders += taken ? 0 : 1;
        then.accept(new SwitchDriver.Result(taken ? null : "table full", null));
    }

    private static long groupsOf(Set<Entry> wanted) {
        return wanted.stream().map(Entry::flow).distinct().count();
    }
}
