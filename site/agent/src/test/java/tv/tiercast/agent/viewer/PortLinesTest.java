package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.runtime.Crew;

class PortLinesTest {
    private static final int SCREENS = 3;
    private static final long NOW_MS = 20_000;

    private record Division(List<Integer> states, List<LineLimit> limits) {}

    @Test
    void aLargeSitesLinesAreDividedAlikeInWhicheverOrderTheCrewTakesThem() {
        List<Integer> jobCounts = new ArrayList<>();
        Crew backwards = jobs -> {
            jobCounts.add(jobs.size());
            Lists.reverse(jobs).forEach(job -> job.aside().run());
            jobs.forEach(job -> job.then().run());
        };

        Division shared = divide(300, () -> backwards);

        assertThat(jobCounts).containsExactly(3);
        assertThat(shared.limits).flatExtracting(LineLimit::getViewerList).contains(1L, 451L, 900L);
        assertThat(shared).isEqualTo(divide(300, () -> Crew.NONE));
    }

    @Test
    void aSmallSiteStartsNoCrew() {
        Division alone = divide(128, () -> {
            throw new AssertionError("the crew was asked for");
        });

        assertThat(alone.limits).isNotEmpty();
    }

    /** Each home's screens watch different channels at the lowest tier, on a line that has no room for all that they want. */
    private static Division divide(int homes, Supplier<Crew> crew) {
        Ladders ladders = new Ladders();
        ladders.set(Lineup.builtIn().config());
        PortLines lines = new PortLines(ladders, crew);
        lines.beginSurvey();
        for (int screen = 0; screen < homes * SCREENS; screen++) {
            int home = screen / SCREENS;
            Session session = new Session(1 + screen, 0, new Keyring(0, () -> 0), ticketed -> {});
            session.port = "home" + home;
            session.device = "tv";
            session.setTier(1 + screen % SCREENS, 400);
            for (long atMs = NOW_MS - 10_000; atMs <= NOW_MS; atMs += 1_000) {
                session.filter().report(atMs, atMs, 5_000 + 10 * home, LinkFilter.ABSENT, 0, 0);
            }
            lines.add(session, LinkState.of(4_500, 0));
        }
        Division division = new Division(new ArrayList<>(), new ArrayList<>());
        lines.divide(NOW_MS, (session, state) -> division.states.add(state), division.limits::add);
        return division;
    }
}
