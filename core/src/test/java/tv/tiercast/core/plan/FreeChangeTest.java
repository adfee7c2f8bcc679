package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;

/** Changes of channel that add no uplink, or seem not to. The lowest tier is 400 kbit/s. */
class FreeChangeTest {
    private static final int CHANNELS = 12;
    private static final int LOWEST_KBPS = 400;
    private static final int[] CEILINGS_KBPS = {500, 1_000, 1_800, 3_000, 5_000, 50_000, 50_000, 50_000};

    private record Place(int channel, int kbps, int rank) {}

    /** The critical viewer can have 2,500 only while the other two could fall into one group. */
    @Test
    void aChangeThatLeavesTheLoadAsItIsMayTakeAHigherPrioritysRoom() {
        TestSite site = new TestSite(Lineup.builtIn(), 100_000);
        site.join(1, 1, CRITICAL, 2_500);
        site.join(2, 4, PREMIUM, 800);
        site.join(3, 4, BASIC, 400);
        site.budget(1_600);
        site.budget(3_000);

        assertThat(site.join(3, 6, BASIC, 400).getRefusalsList())
                .extracting(Refusal::getReason)
                .containsExactly(Reason.PRIORITY);
        site.run(10_000);
        assertThat(site.kbps(1)).isEqualTo(2_500);
    }

    @Test
    void aChangeThatAddsNoUplinkWhoeverFallsIsNeverRefused() {
        NetworkConfig.Builder network = BuiltIn.network(CHANNELS).toBuilder();
        network.getPolicyBuilder().setMaxGroups(8);
        Lineup lineup = Lineup.of(network.build());

        assertThat(IntStream.range(0, 200)
                        .map(seed -> freeChanges(lineup, seed))
                        .sum())
                .isGreaterThan(10_000);
    }

    /** Plays random requests and budgets, and returns how many of the requests were free. */
    private static int freeChanges(Lineup lineup, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestSite site = new TestSite(lineup, 8_000);
        int[] ranks = random.ints(random.nextInt(8, 40), 0, Priorities.COUNT).toArray();
        int[] ceilingsKbps = random.ints(ranks.length, 0, CEILINGS_KBPS.length)
                .map(index -> CEILINGS_KBPS[index])
                .toArray();
        int free = 0;
        for (int step = 0; step < 300; step++) {
            if (random.nextInt(25) == 0) {
                site.budget(random.nextInt(1_200, 25_000));
            }
            site.run(random.nextInt(700));
            int viewer = random.nextInt(1, ranks.length);
            int channel = 1 + random.nextInt(CHANNELS);
            free += isFree(site.ledger, viewer, channel, ranks[viewer], ceilingsKbps[viewer]) ? 1 : 0;
            List<Refusal> refusals = site.join(viewer, channel, Priorities.ofRank(ranks[viewer]), ceilingsKbps[viewer])
                    .getRefusalsList();
            assertThat(!refusals.isEmpty() && isFree(site.ledger, viewer, channel, ranks[viewer], ceilingsKbps[viewer]))
                    .as("seed %d, step %d: %s", seed, step, refusals)
                    .isFalse();
        }
        return free;
    }

    private static boolean isFree(Ledger ledger, long viewer, int channel, int rank, int ceilingKbps) {
        List<Place> staying = new ArrayList<>();
        List<Place> changed = new ArrayList<>(List.of(new Place(channel, LOWEST_KBPS, rank)));
        for (int slot = 0; slot < ledger.size(); slot++) {
            boolean asks = ledger.viewer(slot) == viewer;
            if (ledger.kbps(slot) > 0) {
                // Where it is, the asker could share any group that its link carries.
                Place place =
                        new Place(ledger.channel(slot), asks ? ceilingKbps : ledger.kbps(slot), ledger.rank(slot));
                staying.add(place);
                if (!asks) {
                    changed.add(place);
                }
            }
        }
        return IntStream.rangeClosed(0, rank).allMatch(falls -> loadKbps(changed, falls) <= loadKbps(staying, falls));
    }

    /** With the viewers of this rank and lower ones fallen as far as they can. */
    private static long loadKbps(List<Place> places, int firstFallingRank) {
        long loadKbps = 0;
        for (int channel = 1; channel <= CHANNELS; channel++) {
            TreeSet<Integer> groups = new TreeSet<>();
            int leastKbps = Integer.MAX_VALUE;
            for (Place place : places) {
                if (place.channel == channel) {
                    leastKbps = Math.min(leastKbps, place.kbps);
                    if (place.rank < firstFallingRank) {
                        groups.add(place.kbps);
                    }
                }
            }
            if (leastKbps != Integer.MAX_VALUE && groups.floor(leastKbps) == null) {
                groups.add(LOWEST_KBPS);
            }
            loadKbps += groups.stream().mapToLong(Integer::longValue).sum();
        }
        return loadKbps;
    }
}
