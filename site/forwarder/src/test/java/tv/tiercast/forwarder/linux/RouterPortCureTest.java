package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.Flow;

class RouterPortCureTest {
    private static final Flow STATIC = new Flow(0xEF010101, 1);
    private static final Flow OTHER = new Flow(0xEF010102, 1);
    private static final long VIDEO = 60_000;

    private final RouterPortCure cure = new RouterPortCure("up0", false);

    @Test
    void aGroupThatCameAllAlongIsNoFloodHoweverOftenTheRulesAreFlushed() {
        cure.findsFlood(Map.of(STATIC, VIDEO));
        flush();
        flush();

        assertThat(cure.findsFlood(Map.of(STATIC, VIDEO))).isFalse();
    }

    @Test
    void aFloodBesideSuchAGroupIsFoundOnce() {
        cure.findsFlood(Map.of(STATIC, VIDEO));
        flush();

        assertThat(cure.findsFlood(Map.of(STATIC, VIDEO, OTHER, VIDEO))).isTrue();
        assertThat(cure.findsFlood(Map.of(STATIC, VIDEO, OTHER, VIDEO))).isFalse();
        assertThat(cure.findsFlood(Map.of(STATIC, VIDEO, OTHER, VIDEO))).isFalse();
    }

    @Test
    void theLastPacketsOfACuredFloodDoNotExcuseTheNext() {
        flush();
        assertThat(cure.findsFlood(Map.of(OTHER, VIDEO))).isTrue();
        cure.findsFlood(Map.of(OTHER, VIDEO));
        flush();

        assertThat(cure.findsFlood(Map.of(OTHER, VIDEO))).isTrue();
    }

    @Test
    void whatTheSiteAsksForIsNoFlood() {
        flush();
        cure.onAskedFor(List.of(OTHER));

        assertThat(cure.findsFlood(Map.of(OTHER, VIDEO))).isFalse();
    }

    /** The round that puts the rules back reads counters that are new. */
    private void flush() {
        cure.onQueryEscaped();
        assertThat(cure.findsFlood(Map.of())).isFalse();
    }
}
