package tv.tiercast.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SiteSetTest {
    @Property(seed = "1")
    void readsBackWhatItWrites(@ForAll Set<@IntRange(max = 40) Integer> sites) {
        SiteSet set = SiteSet.of(sites.stream().mapToInt(site -> site));
        assertThat(SiteSet.parse(set.toString())).isEqualTo(set);
    }

    @Test
    void readsListsRangesAndStrides() {
        assertThat(SiteSet.parse("3, 10-12,20-29/4").stream()).containsExactly(3, 10, 11, 12, 20, 24, 28);
    }

    @Test
    void namesThePartThatIsWrong() {
        assertThatThrownBy(() -> SiteSet.parse("1,9-2")).hasMessageContaining("'9-2'");
        assertThatThrownBy(() -> SiteSet.parse("north")).hasMessageContaining("'north'");
    }
}
