package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.Token;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.OperationFailedException;

/** The audit trail of real processes, through a crash and a restore. */
class AuditIT {
    private static final Empty NOTHING = Empty.getDefaultInstance();
    private static final String PREFIX = "call-";

    /** Each has a source of its own, and a site takes 64. */
    private static final int MOST_CALLS = 60;

    @Test
    void itListsWhatTookEffectAndSaysWhereItCannot(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            cluster.tiercast.run("budget", 0, 5, "--source", "brief", "--for", "2s");
            eventually(() -> assertThat(trail(cluster)).contains("budget: brief: expired at sites 0"));
            killTheControllerThatIsTakingCalls(cluster);
            restoreAnOlderBackup(cluster, home.resolve("backup.json"));
        }
    }

    private static void killTheControllerThatIsTakingCalls(LocalCluster cluster) throws Exception {
        Set<String> confirmed = ConcurrentHashMap.newKeySet();
        CountDownLatch underWay = new CountDownLatch(20);
        List<Thread> callers = new ArrayList<>();
        for (int caller = 0; caller <= LocalCluster.SITES.size(); caller++) {
            int own = caller;
            callers.add(new Thread(
                    () -> callUntilRefused(cluster.profile().without(0).without(2), own, confirmed, underWay)));
        }
        callers.forEach(Thread::start);
        assertThat(underWay.await(2, TimeUnit.MINUTES)).isTrue();
        cluster.kill(1);
        for (Thread caller : callers) {
            caller.join();
        }
        eventually(() -> {
            Stream<String> sources = LocalCluster.SITES.stream()
                    .mapToObj(site -> cluster.call(
                            Endpoints.LEDGER,
                            SiteRequest.newBuilder().setSite("" + site).build()))
                    .flatMap(ledger -> ledger.getBudget().getDeclarationsList().stream())
                    .map(Declaration::getSource);
            Stream<String> tokens = cluster.call(Endpoints.TOKENS, NOTHING).getTokensList().stream()
                    .map(Token::getName);
            List<String> inEffect = Stream.concat(sources, tokens)
                    .filter(name -> name.startsWith(PREFIX))
                    .toList();
            assertThat(cluster.call(Endpoints.AUDIT, NOTHING).getEntriesList().stream()
                            .map(AuditEntry::getDetail)
                            .filter(detail -> detail.startsWith(PREFIX))
                            .map(detail -> detail.replaceFirst("[ :].*", "")))
                    .containsExactlyInAnyOrderElementsOf(inEffect)
                    .containsAll(confirmed);
        });
    }

    /** Declares budgets at the caller's own site; the caller that has none makes tokens. */
    private static void callUntilRefused(
            ClientProfile profile, int caller, Set<String> confirmed, CountDownLatch done) {
        try (OperatorClient client = new OperatorClient(profile)) {
            for (int i = 0; i < MOST_CALLS; i++) {
                String name = PREFIX + caller + "-" + i;
                if (caller == LocalCluster.SITES.size()) {
                    client.call(
                            Endpoints.TOKEN_ADD,
                            Token.newBuilder()
                                    .setName(name)
                                    .setRole(Role.READ_ONLY)
                                    .build());
                } else {
                    BudgetRequest request = BudgetRequest.newBuilder()
                            .setSource(name)
                            .addBudgets(BudgetEntry.newBuilder().setSite(caller).setKbps(5000))
                            .build();
                    if (client.call(Endpoints.BUDGETS, request).getSites(0).getState() == BudgetOutcome.State.UNKNOWN) {
                        continue;
                    }
                }
                confirmed.add(name);
                done.countDown();
            }
        } catch (OperationFailedException killed) {
            // That call may or may not have taken effect.
        }
    }

    private static void restoreAnOlderBackup(LocalCluster cluster, Path backup) throws Exception {
        cluster.tiercast.run("access", "grant", "leaver", "--operator");
        cluster.tiercast.run("access", "grant", "spare", "--operator");
        cluster.tiercast.run("access", "grant", "stolen", "--operator");
        cluster.tiercast.run("backup", backup);
        cluster.tiercast.run("access", "revoke", "leaver");
        cluster.tiercast.run("access", "revoke", "spare");
        cluster.tiercast.run("access", "revoke-certificate", "monitor", "--keys", cluster.keys);
        cluster.tiercast.run("budget", 3, 4, "--source", "later");
        cluster.kill(0, 2);
        for (int id = 0; id < 3; id++) {
            MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        restore(cluster, backup, 0, "--keep=nobody").ends(2).says("no token named 'nobody'");
        for (int id = 0; id < 3; id++) {
            restore(cluster, backup, id, "--keep=spare", "--revoke=stolen")
                    .ends(0)
                    .says("hands back its viewers, budgets, uplink and priority overrides");
        }
        cluster.startControllers(0, 1, 2);
        eventually(() -> {
            assertThat(String.join("\n", trail(cluster)))
                    .containsSubsequence(
                            "token add: leaver", "incomplete: ", "budget: later", "restore: from the backup of")
                    .containsOnlyOnce("restore: ");
            assertThat(cluster.call(Endpoints.REVOCATIONS, NOTHING).toString()).contains("monitor");
            assertThat(trail(cluster)).containsOnlyOnce("token revoke: leaver, as the sites had it");
        });
        assertThat(cluster.call(Endpoints.TOKENS, NOTHING).toString())
                .contains("spare")
                .doesNotContain("leaver", "stolen");
    }

    private static Distribution.Command restore(LocalCluster cluster, Path backup, int id, String... more)
            throws Exception {
        Stream<Object> words = Stream.of("restore", backup, "--keys", cluster.keysOf(id), "--data", cluster.dataOf(id));
        return cluster.tiercast.start(Stream.concat(words, Stream.of(more)).toArray());
    }

    private static List<String> trail(LocalCluster cluster) {
        return cluster.call(Endpoints.AUDIT, NOTHING).getEntriesList().stream()
                .map(entry -> entry.getAction() + ": " + entry.getDetail())
                .toList();
    }
}
