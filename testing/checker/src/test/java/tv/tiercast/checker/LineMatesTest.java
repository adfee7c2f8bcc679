package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A critical viewer (1) and a basic one (4) want 4,500 kbit/s each. In each test the first story is allowed. */
class LineMatesTest {
    @Test
    void onlyALineThatIsSharedAndNarrowExcusesALowering() {
        assertThat(lowered(4, "p1", 9_500)).isEmpty();
        assertThat(lowered(4, "", 9_500)).containsExactly("priority", "fresh");
        assertThat(lowered(4, "p1", 12_500)).containsExactly("priority", "fresh");
    }

    @Test
    void theLowerPriorityYieldsFirst() {
        assertThat(lowered(4, "p1", 7_000)).isEmpty();
        assertThat(lowered(1, "p1", 7_000)).containsExactly("priority");
    }

    @Test
    void aMateThatIsSilentCannotYield() {
        assertThat(lowers(pair("p1", 7_000).fallsSilent(4), 1, 7_000).broken()).isEmpty();
        assertThat(lowers(pair("p1", 12_500).fallsSilent(4), 1, 12_500).broken())
                .contains("priority");
    }

    @Test
    void aScreenIsRaisedOnceTheLineHasRoom() {
        assertThat(lowers(pair("p1", 9_500), 4, 9_500).waitsUntil(90).broken()).isEmpty();
        assertThat(lowers(pair("p1", 9_500), 4, 9_500)
                        .measures(4, 12_500)
                        .waitsUntil(90)
                        .broken())
                .containsOnly("priority");
    }

    private static List<String> lowered(long viewer, String port, int lineKbps) {
        return lowers(pair(port, lineKbps), viewer, lineKbps).broken();
    }

    private static Story pair(String port, int lineKbps) {
        Story story = new Story();
        story.port = port;
        return story.at(1)
                .joins(1, 1, 4_500)
                .joins(4, 2, 4_500)
                .measures(1, lineKbps)
                .measures(4, lineKbps);
    }

    private static Story lowers(Story story, long viewer, int lineKbps) {
        return story.waitsUntil(20)
                .reported(viewer, lineKbps)
                .delivers(holds(viewer, viewer == 1 ? 1 : 2, 1_500, OWN_LINK));
    }
}
