package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Probe;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Train;

class TrainsTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final long cookie = cookieOf(viewer);

    @Test
    void aTrainIsSoManyFullDatagrams() {
        assertThat(probe(viewer, cookie, 9))
                .extracting(
                        train -> ToViewer.newBuilder().setTrain(train).build().getSerializedSize())
                .hasSize(9)
                .containsOnly(Datagrams.MAX_BYTES - Datagrams.HEADER_BYTES - Datagrams.TAG_BYTES);
    }

    @Test
    void aCookieIsGoodOnlyAtItsOwnAddress() {
        viewer.changeAddress();

        assertThat(probe(viewer, cookie, 9))
                .singleElement()
                .matches(train -> train.getPadding().isEmpty());
        assertThat(probe(viewer, cookieOf(viewer), 9)).hasSize(9);
    }

    @Test
    void aGreedyViewerGetsAboutOneLongestTrainASecond() {
        int datagrams = IntStream.range(0, 500)
                .map(i -> probe(viewer, cookie, -1).size())
                .sum();

        assertThat(datagrams).isBetween(10 * Datagrams.LONGEST_TRAIN, 12 * Datagrams.LONGEST_TRAIN);
    }

    @Test
    void aViewerThatHasLeftGetsNone() {
        viewer.tune(0);

        assertThat(probe(viewer, cookie, 9)).isEmpty();
    }

    @Test
    void aCrowdGetsAFewWholeTrainsAtATime() {
        List<Player> crowd =
                IntStream.range(2, 42).mapToObj(id -> rig.watching(id, 5)).toList();
        List<Long> cookies = crowd.stream().map(this::cookieOf).toList();
        for (int i = 0; i < crowd.size(); i++) {
            ask(crowd.get(i), cookies.get(i), 20);
        }
        rig.run(20);

        assertThat(crowd).extracting(each -> each.trains.size()).containsOnly(0, 20);
    }

    private long cookieOf(Player player) {
        return probe(player, 0, 9).get(0).getCookie();
    }

    private List<Train> probe(Player player, long withCookie, int datagrams) {
        ask(player, withCookie, datagrams);
        rig.run(20);
        return player.trains;
    }

    private static void ask(Player player, long withCookie, int datagrams) {
        player.trains.clear();
        player.sendSealed(FromViewer.newBuilder()
                .setProbe(Probe.newBuilder().setId(1).setCookie(withCookie).setDatagrams(datagrams))
                .build());
    }
}
