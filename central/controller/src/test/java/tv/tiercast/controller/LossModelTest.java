package tv.tiercast.controller;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.simulator.SimDisk;

/**
 * Plays random cuts, readings, withdrawals and expiries between backups, restores, recoveries and old disks. The model is a
 * map for each site, and knows nothing of losses.
 */
class LossModelTest {
    private static final int LOSSES = 5;
    private static final long EXPIRY_MS = 2_000;
    private static final long SETTLE_MS = 8_000;

    private record Site(TestAgent agent, Map<String, Long> model) {}

    private final TestCluster cluster = new TestCluster();
    private final List<Site> sites = IntStream.range(0, 4)
            .mapToObj(site -> new Site(cluster.audience(site, 1), new TreeMap<>()))
            .toList();
    private final List<String> story = new ArrayList<>();
    private Settings backup = backUp();
    private SimDisk.Copy[] oldDisks = disks();
    private long counter = 10_000;
    private int sources = 2;
    private int numberingSources = 1;
    private boolean tokensCountApart;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatASiteHasConfirmedOutlastsEveryLoss(int seed) {
        SplittableRandom dice = new SplittableRandom(seed);
        sites.forEach(site -> site.agent.keepsKeys = true);
        for (int loss = 0; loss < LOSSES; loss++) {
            makeCalls(dice, State.IN_FORCE);
            if (dice.nextInt(4) > 0) {
                story.add("backup");
                backup = backUp();
            }
            oldDisks = disks();
            makeCalls(dice, State.IN_FORCE);

            var away = cluster.world
                    .network()
                    .partition(sites.stream().map(site -> site.agent.machine).toList(), cluster.controllers);
            List.<Runnable>of(this::restore, this::recover, this::startOnOldDisks)
                    .get(dice.nextInt(3))
                    .run();
            if (dice.nextBoolean()) {
                makeCalls(dice, State.PENDING);
            }
            away.heal();
            cluster.run(SETTLE_MS);

            sites.forEach(this::assertAgreesWithItsModel);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItDoesIfEverySourceNumbersSomeOfItsCalls(int seed) {
        sources = 3;
        numberingSources = 3;
        whatASiteHasConfirmedOutlastsEveryLoss(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItDoesIfEachTokenNumbersItsReadingsByItsOwnCount(int seed) {
        numberingSources = 0;
        tokensCountApart = true;
        whatASiteHasConfirmedOutlastsEveryLoss(seed);
    }

    private void makeCalls(SplittableRandom dice, State expected) {
        for (int left = dice.nextInt(48); left > 0; left--) {
            Site site = sites.get(dice.nextInt(sites.size()));
            Declaration.Builder call = draw(dice);
            story.add("site " + site.agent.site + ": " + call.toString().replace('\n', ' '));
            assertThat(cluster.declare(0, site.agent.site, call).getState())
                    .as(() -> String.join("\n", story))
                    .isEqualTo(expected);
            cluster.run(2);

            site.model.remove(call.getSource());
            if (call.getWithdrawn()) {
                site.model.remove(Budgets.readingOf(call.getSource()));
            } else if (call.getExpiresWallMs() == 0) { // the others have expired by the next comparison
                site.model.put(call.getSource(), call.getKbps());
            }
        }
        cluster.run(dice.nextInt(2) * (EXPIRY_MS + 500));
    }

    private Declaration.Builder draw(SplittableRandom dice) {
        counter += 10;
        int drawn = dice.nextInt(sources);
        String source = "source" + drawn;
        boolean numbered = drawn < numberingSources && dice.nextBoolean();
        boolean reading = dice.nextBoolean();
        int token = dice.nextInt(1, 3);
        Declaration.Builder call = Declaration.newBuilder()
                .setSource(reading ? Budgets.readingOf(source) : source)
                .setLinkReading(reading)
                .setToken(token)
                .setWho("token" + token)
                .setSequence(numbered ? counter : 0)
                .setMadeWallMs(cluster.world.wallMs());
        if (reading && tokensCountApart) {
            call.setSequence(token * 1_000_000L + counter);
        }
        if (!reading && dice.nextBoolean()) {
            return call.setWithdrawn(true);
        }
        return call.setKbps(counter)
                .setExpiresWallMs(dice.nextInt(3) == 0 ? cluster.operator(0).expiryAfter(EXPIRY_MS) : 0);
    }

    private Settings backUp() {
        Settings.Builder saved =
                Generations.backedUp(cluster.operator(0).settings()).toBuilder().clearRestoredDeclarations();
        for (Site site : sites) {
            for (Declaration one : dueAt(site).getDeclarationsList()) {
                saved.addRestoredDeclarationsBuilder().setSite(site.agent.site).setDeclaration(one);
            }
        }
        return saved.build();
    }

    private SimDisk.Copy[] disks() {
        return cluster.controllers.stream()
                .map(machine -> machine.disk().copy())
                .toArray(SimDisk.Copy[]::new);
    }

    private void restore() {
        story.add("restore");
        cluster.found(Generations.restored(backup));
    }

    private void recover() {
        story.add("recovery");
        long generation = cluster.operator(0).settings().getGeneration();
        cluster.restartWith(oldDisks[0], null, null);
        cluster.await(
                "the loss to show",
                () -> cluster.node(0).cluster().status().lostCopies().size() == TestCluster.SHARDS + 1);
        assertThat(cluster.node(0).recover()).isTrue();
        cluster.await("a new generation", () -> cluster.operator(0).settings().getGeneration() > generation);
        awaitReadiness();
    }

    private void startOnOldDisks() {
        story.add("old disks");
        cluster.restartWith(oldDisks);
        awaitReadiness();
    }

    private void awaitReadiness() {
        cluster.await("the cluster to be ready", () -> IntStream.range(0, 3).allMatch(cluster::isReady));
    }

    private void assertAgreesWithItsModel(Site site) {
        assertThat(List.of(live(site.agent.ledger.budget()), live(dueAt(site))))
                .as(() -> "site " + site.agent.site + " after\n" + String.join("\n", story))
                .containsOnly(site.model);
    }

    private Budget dueAt(Site site) {
        return cluster.read(0, site.agent.site, SiteView::dueBudget);
    }

    private static Map<String, Long> live(Budget budget) {
        return budget.getDeclarationsList().stream()
                .filter(call -> !call.getWithdrawn())
                .collect(toMap(Declaration::getSource, Declaration::getKbps));
    }
}
