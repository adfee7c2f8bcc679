package tv.tiercast.core.plan.solve;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Crowd;

/** What is taken from another channel or site must be what would have been worked out here. */
class MenuCacheTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void aSharedPreferenceOrMenuEqualsOneMadeAfresh(long seed) {
        Lineup lineup = seed == 0 ? Lineup.builtIn() : Crowd.oddLineup(seed, 3);
        Random random = new Random(seed);
        MenuCache cache = MenuCache.of(lineup);
        for (int round = 0; round < 10_000; round++) {
            Ladder ladder = lineup.ladders().get(random.nextInt(lineup.ladders().size()));
            Census census = new Census(3);
            for (int viewer = random.nextInt(3); viewer >= 0; viewer--) {
                int device = random.nextInt(lineup.deviceCount() + 1) - 1;
                int ceilingKbps = random.nextInt(3) == 0 ? LinkState.NO_CEILING : random.nextInt(20_000);
                int lossPpm = random.nextBoolean() ? 0 : LinkState.lossPpm(LinkState.of(1, 1 << random.nextInt(21)));
                int rank = random.nextInt(Priorities.COUNT);
                int options = device < 0 ? 0 : ladder.options(device, ceilingKbps);
                Preference shared = cache.preference(ladder, device, ceilingKbps, lossPpm, rank);
                Preference own = Preference.of(ladder, device, options, 0, lossPpm, rank, lineup.minScore(rank));
                int content = random.nextInt(ladder.size());
                if (own.accepts(content) && random.nextBoolean()) {
                    shared = shared.contentWith(content);
                    own = own.contentWith(content);
                }
                assertThat(describe(shared, ladder)).isEqualTo(describe(own, ladder));
                census.add(shared, 1);
            }

            assertThat(describe(cache.menu(ladder, census, new MenuSearch())))
                    .isEqualTo(describe(new MenuSearch().menuOf(ladder, census, lineup.maxGroups())));
        }
    }

    private static List<?> describe(Preference preference, Ladder ladder) {
        long[] parked = new long[Levels.COUNT];
        preference.addTo(parked, Preference.PARKED, 1);
        return List.of(
                preference.options(),
                LongList.of(parked),
                IntStream.range(0, ladder.size()).mapToObj(preference::penalty).toList());
    }

    private static List<?> describe(Menu menu) {
        return List.of(
                IntStream.rangeClosed(0, menu.last()).mapToObj(menu::tiers).toList(), LongList.of(menu.penalties));
    }
}
