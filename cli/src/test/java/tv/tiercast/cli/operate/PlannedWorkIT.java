package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.BudgetListRequest;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.ListedBudget;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;

/** A night's maintenance, as an operator plans it, against real processes and viewers. */
class PlannedWorkIT {
    private static final String NOTE = "Zürich's <b>line card</b>, 100%s";

    @Test
    void workIsPlannedCancelledRestoredAndDoneAndPagesNobody(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            Distribution tiercast = cluster.tiercast;
            tiercast.start("watch", "--viewer", 7, "--site", 0).says("it asked for this channel");
            refusesWhatIsUnsafe(tiercast);

            tiercast.run("budget", "0-1", 0, "--from", "in 2h", "--for", "2h", "-m", NOTE, "--maintenance")
                    .says("site 0: due");
            tiercast.run("budget", 0, 500);
            tiercast.run("budgets")
                    .says("(?s)stands +operator +0 +500.0.*due, maintenance +operator@\\S+ +0,1 .*"
                            + Pattern.quote(NOTE));
            assertThat(parkedAt("in 3h", tiercast)).isEqualTo(1);
            assertThat(parkedAt("in 5h", tiercast)).isZero();
            assertThat(alarms(cluster)).extracting(Alarm::getName).doesNotContain("maintenance");

            isDoneQuietly(cluster);

            List<ListedBudget> before = listed(cluster);
            restoreWithoutTheSites(cluster, home.resolve("backup.json"));
            eventually(() -> assertThat(listed(cluster)).hasSize(2).isEqualTo(before));
            tiercast.run("budgets", "--cancel", before.get(1).getSource());
            assertThat(listed(cluster)).containsExactly(before.get(0));
            // No site has reported since the restore, so any of them may still hold that source.
            tiercast.run("budgets", "--cancel", before.get(1).getSource()).says("site 3: pending");
        }
    }

    private static void refusesWhatIsUnsafe(Distribution tiercast) throws Exception {
        assertThat(tiercast.start("budget", 0, 1, "--maintenance").ends(2).all())
                .contains("needs an end");
        assertThat(tiercast.start("budget", 0, 1, "--from", "2020-01-01")
                        .ends(2)
                        .all())
                .contains("has passed");
        assertThat(tiercast.start("budget", 0, 1, "-m", "two\nlines").ends(2).all())
                .contains("one line");
    }

    private static void isDoneQuietly(LocalCluster cluster) throws Exception {
        String source = cluster.tiercast
                .run("budget", 0, 0, "--from", "in 3s", "--for", "1h", "-m", NOTE, "--maintenance", "--json")
                .json()
                .get("source")
                .asText();
        eventually(() -> {
            assertThat(alarms(cluster))
                    .noneMatch(Alarm::getCritical)
                    .anyMatch(alarm -> alarm.getAdvice() && alarm.getDetail().contains("holds back viewers_parked"));
            assertThat(cluster.call(
                                    Endpoints.VIEWER,
                                    ViewerRequest.newBuilder().setViewer(7).build())
                            .getExplanation())
                    .contains("It is parked", "for maintenance", NOTE);
            assertThat(cluster.call(Endpoints.AUDIT, Empty.getDefaultInstance()).getEntriesList())
                    .extracting(AuditEntry::getDetail)
                    .filteredOn(detail -> detail.startsWith(source))
                    .satisfiesExactly(
                            planned -> assertThat(planned).contains(" from ", " until ", NOTE),
                            started -> assertThat(started).contains("has started"));
        });

        cluster.tiercast.run("budget", 0, 0);
        cluster.tiercast.run("budgets", "--cancel", source);
        eventually(() -> assertThat(alarms(cluster))
                .extracting(Alarm::getName)
                .contains("viewers_parked")
                .doesNotContain("maintenance"));
        cluster.tiercast.start("budgets", "--cancel", source).ends(1).says("nothing stands or is due");
    }

    private static void restoreWithoutTheSites(LocalCluster cluster, Path backup) throws Exception {
        cluster.tiercast.run("backup", backup);
        cluster.killBothAgents();
        cluster.kill(0, 1, 2);
        for (int id = 0; id < 3; id++) {
            MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
            cluster.tiercast.run("restore", backup, "--keys", cluster.keysOf(id), "--data", cluster.dataOf(id));
        }
        cluster.startControllers(0, 1, 2);
        cluster.awaitStatus(status -> status.getServing());
    }

    private static int parkedAt(String when, Distribution tiercast) throws Exception {
        return tiercast.run("whatif", 0, "--at", when, "--json")
                .json()
                .at("/total/parked")
                .asInt(-1);
    }

    private static List<Alarm> alarms(LocalCluster cluster) {
        return cluster.call(Endpoints.STATUS, Empty.getDefaultInstance()).getAlarmsList();
    }

    private static List<ListedBudget> listed(LocalCluster cluster) {
        return cluster.call(Endpoints.BUDGET_LIST, BudgetListRequest.getDefaultInstance())
                .getBudgetsList();
    }
}
