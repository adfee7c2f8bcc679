package tv.tiercast.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
    private final List<String> closed = new ArrayList<>();
    private final ConnectionPool<String> pool = new ConnectionPool<>(3, closed::add);

    @Test
    void aHoarderLosesOnlyItsOwnOldest() {
        pool.add("modest", "a");
        for (int i = 0; i < 5; i++) {
            pool.add("hoard" + i, "b");
        }
        assertThat(closed).containsExactly("hoard0", "hoard1", "hoard2");
    }

    @Test
    void amongEqualsTheLongestUnusedGoesAndNeverTheNewcomer() {
        List.of("a", "b", "c", "a", "d").forEach(name -> pool.add(name, name));
        assertThat(closed).containsExactly("b");
        assertThat(pool.remove("c")).isTrue();
        pool.add("e", "e");
        assertThat(closed).containsExactly("b");
    }

    @Test
    void onlyACallerThatHasLeftThePoolOutlastsAFloodFromManyAddresses() {
        List.of("known", "slow").forEach(name -> pool.add(name, name));
        pool.remove("known");
        List.of("a", "b", "c", "d").forEach(name -> pool.add(name, name));
        assertThat(closed).containsExactly("slow", "a");
    }
}
