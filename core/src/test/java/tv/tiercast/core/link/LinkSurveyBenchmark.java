package tv.tiercast.core.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Reason;

/**
 * What an agent spends on each viewer of a survey; it runs only when named with {@code -Dtest}. Viewers report once a
 * second and follow their ceilings, and lie in one array for each site, as in an agent.
 */
class LinkSurveyBenchmark {
    private static final int SITES = 300;
    private static final int VIEWERS = 667;
    private static final int ROW_CELLS = 33;
    private static final int ROUNDS = 120;
    private static final int[] LADDER_KBPS = {400, 800, 1500, 2500, 4500, 9000};

    private final Random random = new Random(1);

    private final class Viewer {
        final LinkFilter filter;
        final int channel = (int) Math.pow(400, random.nextDouble());
        final boolean paced = random.nextInt(4) == 0;
        final int linkKbps = random.nextBoolean() ? 50_000 : 600 + random.nextInt(12_000);
        final int lossPpm = random.nextInt(12) == 0 ? random.nextInt(8000) : 0;
        final int phaseMs = random.nextInt(1000);
        int kbps = LADDER_KBPS[0];
        int state;

        Viewer(long[] cells, int slot) {
            filter = new LinkFilter(cells, slot * ROW_CELLS);
            filter.begin();
        }

        void reportAndFollow(long nowMs) {
            int capacity = (int) (linkKbps * (0.7 + 0.6 * random.nextDouble()));
            if ((nowMs - phaseMs) % 1000 < 500 && random.nextInt(50) > 0) {
                int bandwidth = paced ? LinkFilter.ABSENT : capacity;
                filter.report(nowMs - phaseMs % 500, nowMs, bandwidth, Math.min(kbps, capacity), lossPpm, 1);
            }
            int ceiling = LinkState.ceilingKbps(state);
            if (LinkState.isFresh(state) && ceiling != kbps) {
                filter.moved(
                        kbps, ceiling, LinkState.has(state, LinkState.LOSSY) ? Reason.LOSS : Reason.OWN_LINK, nowMs);
                kbps = ceiling;
            }
        }
    }

    @Test
    void survey() {
        List<Viewer> viewers = new ArrayList<>();
        while (viewers.size() < SITES * VIEWERS) {
            long[] cells = new long[VIEWERS * ROW_CELLS];
            IntStream.range(0, VIEWERS).forEach(slot -> viewers.add(new Viewer(cells, slot)));
        }
        LinkSurvey[] surveys = new LinkSurvey[SITES];
        Arrays.setAll(surveys, site -> new LinkSurvey());
        long[] nanos = new long[ROUNDS];
        long states = 0;
        for (int round = 0; round < ROUNDS; round++) {
            long nowMs = 10_000 + 500L * round;
            viewers.forEach(viewer -> viewer.reportAndFollow(nowMs));
            long start = System.nanoTime();
            for (int site = 0; site < SITES; site++) {
                states = 31 * states + survey(surveys[site], viewers, site * VIEWERS, nowMs);
            }
            nanos[round] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        System.out.printf("p50 %.1f ns a viewer   states %016x%n", (double) nanos[ROUNDS / 2] / viewers.size(), states);
    }

    /** Returns a hash of the states, by which to compare two builds. */
    private static long survey(LinkSurvey survey, List<Viewer> viewers, int from, long nowMs) {
        long states = 0;
        survey.begin(nowMs);
        for (int i = from; i < from + VIEWERS; i++) {
            Viewer viewer = viewers.get(i);
            viewer.state = survey.survey(viewer.filter, viewer.channel, LADDER_KBPS, viewer.kbps);
            states = 31 * states + viewer.state;
        }
        return states + survey.oldestMeasurementMs();
    }
}
