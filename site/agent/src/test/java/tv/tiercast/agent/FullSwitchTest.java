package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.BUDGET_KBPS;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.SwitchDriver;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** A driven switch has no room for all that viewers ask for. At first it has room for two groups, and carries two. */
class FullSwitchTest {
    private static final Map<Long, String> PORTS =
            LongStream.rangeClosed(1, 40).boxed().collect(Collectors.toMap(id -> id, id -> "p" + id));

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

        assertThat(second.assignment.getKbps()).isEqualTo(800);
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
        assertThat(List.of(first, second)).allMatch(watcher -> watcher.assignment.getKbps() > 0);
        // The forwarder's refusal was lost with it, so the join is rolled forward, and then parked.
        assertThat(third.settled.getOutcome()).isEqualTo(ofAgent ? Answer.Outcome.REFUSED : Answer.Outcome.ADMITTED);
        assertThat(ofAgent ? third.settled.getReason() : third.assignment.getReason())
                .isEqualTo(Reason.SITE_FULL);
        assertSwitchHasWhatWasTold(List.of(first, second, third));
    }

    /** Its channel's address comes before theirs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoredJoinThatNeverFittedDisplacesNobodyAfterARestart(boolean emptyDisk) {
        rig.player(3).ask(4);
        rig.await("the first refusal", 1_000, () -> refusedOrders > 0);
        rig.agent.kill();
        rig.forwarder.kill();
        if (emptyDisk) {
            rig.forwarder.disk().erase();
        }
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(15_000);

        long watching = Stream.of(first, second)
                .filter(watcher -> watcher.assignment.getKbps() > 0)
                .count();
        assertThat(groupsOf(entries)).isEqualTo(2);
        if (emptyDisk) {
            OpenBug.breaks(
                    "Without its disk, a forwarder cannot tell a stored join from the viewers that its switch had.",
                    () -> assertThat(watching).isEqualTo(2));
        } else {
            assertThat(watching).isEqualTo(2);
        }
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

        assertThat(entries).isEmpty();
    }

    @Test
    void norDoesOneOfBoth() {
        Player third = restartAtARefusal(rig.agent, rig.forwarder);

        assertThat(first.assignment.getKbps()).isLessThan(JOIN_KBPS);
        assertSwitchHasWhatWasTold(List.of(first, second, third));
    }

    @Test
    void aViewerIsNotToldOfAResumptionThatAnOpeningHadNoRoomFor() {
        rig.controllers.declare(400);
        rig.run(1_000);
        fits = wanted -> wanted.stream().noneMatch(entry -> entry.port().equals("p2"));
        rig.controllers.declare(BUDGET_KBPS);
        rig.await("the resumption that has room", 10_000, () -> first.assignment.getKbps() > 0);
        rig.controllers.commitMs = 200;
        rig.agent.restart();

        for (int step = 0; step < 2_000; step++) {
            rig.run(10);
            assertThat(second.assignment.getKbps()).isZero();
            assertThat(entries).hasSize(1);
        }
        assertThat(first.tune(7).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
    }

    @Test
    void aCutWhoseLowerGroupIsRefusedParksOnlyThatGroupsViewers() {
        Set<Entry> before = entries;
        fits = wanted -> wanted.stream().allMatch(entry -> entry.port().equals("p1") || before.contains(entry));
        rig.controllers.declare(1_600);
        rig.run(2_500);

        assertThat(List.of(first, second))
                .map(player -> player.assignment.getKbps())
                .containsExactly(800, 0);
        assertSwitchHasWhatWasTold(List.of(first, second));
        fits = wanted -> true;
        rig.await("the resumption", 15_000, () -> second.assignment.getKbps() > 0);
    }

    @Test
    void manyRefusedPortsParkNobodyOnASoundOne() {
        List<Player> players = LongStream.rangeClosed(3, 40)
                .mapToObj(id -> rig.watching(id, 5))
                .toList();
        Set<Entry> before = entries;
        fits = wanted -> wanted.stream()
                .allMatch(entry ->
                        before.contains(entry) || Long.parseLong(entry.port().substring(1)) % 5 != 0);
        rig.controllers.declare(1_600);
        rig.run(2_500);

        assertThat(players)
                .filteredOn(player -> player.id % 5 != 0)
                .allSatisfy(player ->
                        assertThat(rig.ratesHeld.get(player.id)).contains(800).doesNotContain(0));
    }

    @Test
    void aCutAtASwitchThatAddsBeforeItRemovesParksNobody() {
        fits = wanted -> groupsOf(Sets.union(wanted, entries)) <= 2;
        rig.controllers.declare(1_600);
        rig.run(2_500);

        assertThat(rig.ratesHeld.values()).allMatch(rates -> !rates.contains(0) && rates.contains(800));
        assertSwitchHasWhatWasTold(List.of(first, second));
    }

    @Test
    void aSwitchThatHasLostRoomBlocksNeitherANewOwnerNorItsCut() {
        fits = wanted -> groupsOf(wanted) <= 1;
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(10_000);
        rig.controllers.declare(1_600);
        rig.run(3_000);

        assertThat(first.assignment.getKbps() + second.assignment.getKbps()).isBetween(1, 1_600);
        assertSwitchHasWhatWasTold(List.of(first, second));
    }

    @Test
    void aSiteThatIsCutOffGetsWhatWasLeftOutOnceThereIsRoom() {
        Set<Entry> before = entries;
        fits = before::containsAll;
        rig.setCapacity(1_700);
        rig.run(20);
        rig.cutOff();
        rig.await("the cut", 2_500, () -> entries.isEmpty());

        fits = wanted -> true;
        rig.run(12_000);
        assertThat(entries).hasSize(2);
        assertSwitchHasWhatWasTold(List.of(first, second));
    }

    @Test
    void asManyOfAChannelsViewersResumeAsThereAreEntriesFor() {
        LongStream.rangeClosed(3, 8).forEach(id -> rig.watching(id, 5));
        second.tune(0);
        rig.controllers.declare(0);
        rig.run(1_000);
        fits = wanted -> wanted.size() <= 4;
        rig.controllers.declare(BUDGET_KBPS);

        rig.await("four pictures", 20_000, () -> entries.size() == 4);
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

        assertSwitchHasWhatWasTold(players);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void amidRestartsAndChangesOfRoomEveryCutGetsThrough(int seed) {
        Random random = new Random(seed);
        List<Player> players =
                LongStream.rangeClosed(3, 12).mapToObj(rig::player).toList();
        for (int round = 0; round < 25; round++) {
            int groups = 1 + random.nextInt(5);
            int lines = 3 + random.nextInt(8);
            fits = wanted -> groupsOf(wanted) <= groups && wanted.size() <= lines;
            List<Player> asking =
                    players.stream().filter(player -> random.nextInt(3) == 0).toList();
            asking.forEach(player -> player.ask(random.nextInt(8)));
            rig.run(random.nextInt(30));
            Stream.of(rig.agent, rig.forwarder)
                    .filter(machine -> random.nextInt(3) == 0)
                    .forEach(Machine::restart);
            long budgetKbps = 400L << random.nextInt(7);
            rig.controllers.declare(budgetKbps);
            asking.forEach(player -> player.outcome(15_000));
            rig.run(15_000);

            assertThat(entries.stream()
                            .map(Entry::flow)
                            .distinct()
                            .mapToLong(this::kbpsOf)
                            .sum())
                    .isLessThanOrEqualTo(budgetKbps);
        }
        rig.cutOff();
        rig.run(3_000);
        assertSwitchHasWhatWasTold(players);
    }

    private long kbpsOf(Flow flow) {
        return rig.controllers.network.getChannelsList().stream()
                .flatMap(channel -> channel.getTiersList().stream())
                .filter(tier -> (int) (tier.getAddress() >>> 16) == flow.group())
                .findFirst()
                .orElseThrow()
                .getKbps();
    }

    private void assertSwitchHasWhatWasTold(List<Player> players) {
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
