package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.SiteRequest;

/** What is taken from another channel or site must be what would have been worked out here. */
class PrecedentsTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void aSharedDemandOrMenuEqualsOneMadeAfresh(long seed) {
        Lineup lineup = seed == 0 ? Lineup.builtIn() : Crowd.oddLineup(seed, 3);
        Crowd crowd = new Crowd(lineup, seed);
        Precedents precedents = Precedents.of(lineup);
        for (int round = 0; round < 10_000; round++) {
            Ladder ladder = lineup.ladder(crowd.channel());
            List<Seat> seats = new ArrayList<>();
            for (int viewer = crowd.random.nextInt(3); viewer >= 0; viewer--) {
                Seat seat = anySeat(crowd, lineup, ladder, viewer);
                assertThat(describe(precedents.demand(Demand.key(ladder, seat), ladder, seat), ladder))
                        .isEqualTo(describe(new Demand(ladder, lineup, seat), ladder));
                seats.add(seat);
            }
            Roster roster = new Roster(precedents, ladder, seats);

            assertThat(describe(roster.menu(new MenuSearch()))).isEqualTo(describe(new MenuSearch().menuOf(roster)));
        }
    }

    /** Measured or not, on any tier, the slate or none yet, and perhaps with a device that the lineup has lost. */
    private static Seat anySeat(Crowd crowd, Lineup lineup, Ladder ladder, long viewer) {
        Random random = crowd.random;
        int tier = random.nextInt(ladder.size() + 2) - 2;
        int heldKbps = tier >= 0 ? ladder.kbps(tier) : tier == -1 ? 0 : Seat.ARRIVING;
        return new Seat(
                viewer,
                ladder.number(),
                random.nextInt(Priorities.COUNT),
                random.nextInt(lineup.deviceCount() + 1) - 1,
                random.nextInt(3) == 0 ? LinkState.NONE : crowd.link("phone"),
                heldKbps,
                heldKbps == Seat.ARRIVING && random.nextBoolean() ? SiteRequest.getDefaultInstance() : null);
    }

    private static List<?> describe(Demand demand, Ladder ladder) {
        long[] parked = new long[Levels.COUNT];
        demand.addParked(parked, 1);
        return List.of(
                demand.pinned,
                demand.toleratingOneOf(1 << (ladder.size() - 1)).options(),
                LongList.of(parked),
                IntStream.range(0, ladder.size()).mapToObj(demand::penalty).toList());
    }

    private static List<?> describe(Menu menu) {
        return List.of(
                IntStream.rangeClosed(0, menu.last()).mapToObj(menu::tiers).toList(), LongList.of(menu.penalties));
    }
}
