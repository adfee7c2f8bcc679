package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.enrol.MachineKeys;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.Viewer;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.real.RealPlatform;

class EnrolmentIT {
    /** A renewal takes about 7 s to reach every link, and has a quarter of this before the alarm. */
    private static final int LIFE_S = Integer.getInteger("tiercast.certificateLifeS", 30);

    private static final int VIEWERS = 100;
    private static final long BETWEEN_REQUESTS_MS = 10;

    @TempDir
    Path home;

    @Test
    void aSiteEnrolsAndOutlivesItsFirstCertificatesWithNoRequestRefused() throws Exception {
        try (LocalCluster cluster = new LocalCluster(home);
                RealPlatform platform = RealPlatform.withoutLinks()) {
            cluster.startCentre(LocalCluster.EXAMPLE.resolve("network.yaml"));
            Distribution tiercast = cluster.tiercast;
            Distribution.Command tokens =
                    tiercast.run("enrolment", "tokens", 0, "--standby", "--certificates-last", LIFE_S + "s");
            for (String machine : List.of("main", "standby")) {
                Files.writeString(
                        home.resolve("token"),
                        tokens.says("0," + machine + ",(.*)").group(1) + "\n");
                tiercast.run("keys", "join", machine, "--token-file", "token");
                tiercast.start("keys", "refresh", machine, "--keep");
            }
            tiercast.start("forwarder", "--keys", "main/forwarder", "--listen", cluster.forwarder, "--data", "tables");
            startAgent(cluster, "main", cluster.agent, "any");
            cluster.awaitStatus(status -> status.getTotals().getSitesConnected() == 1);
            startAgent(cluster, "standby", cluster.standby, "standby");
            tiercast.start("keys", "join", "thief", "--token-file", "token")
                    .ends(2)
                    .says("has been used");
            cluster.awaitStandby();

            try (OperatorClient client = new OperatorClient(cluster.profile())) {
                List<Viewer> viewers = new ArrayList<>();
                for (int id = 1; id <= VIEWERS; id++) {
                    Ticket ticket =
                            Ticket.parse(client.ticket(id, 0, Priority.STANDARD).getTicket());
                    viewers.add(new Viewer(platform, cluster.agent, ticket, "tv", new FastLine()));
                }
                eventually(() ->
                        assertThat(viewers.get(0).tune(1).join().getOutcome()).isEqualTo(Answer.Outcome.ADMITTED));

                // By the end, every certificate that a node holds now has expired.
                List<Answer> answers = changeChannelsUntil(Instant.now().plusSeconds(LIFE_S + 2), viewers);

                assertThat(answers)
                        .hasSizeGreaterThan(VIEWERS)
                        .filteredOn(answer -> answer.getOutcome() != Answer.Outcome.ADMITTED)
                        .isEmpty();
                assertThat(client.call(Endpoints.STATUS).getAlarmsList())
                        .noneMatch(
                                alarm -> alarm.getName().matches("certificate|agent_takeover|no_standby|file_refused"));
                System.out.println(answers.size() + " requests were admitted");
            }

            long nowMs = System.currentTimeMillis();
            assertThat(tiercast.run("access", "revoke-certificate", "site-0-standby", "--keys", cluster.keys, "--json")
                            .json()
                            .findValues("issued_before_wall_ms"))
                    .as("it covers any enrolment that the cluster has lost")
                    .hasSize(1)
                    .allMatch(before -> before.asLong() > nowMs);
            eventually(() -> assertThat(home.resolve("tables/revocations")).exists());

            // This comes last, since the forwarder hears nothing once its certificate has run out.
            tiercast.run("enrolment", "stop", 0, "--machine", "main");
            tiercast.start("keys", "refresh", "main").ends(2).says("stopped the renewals");
            tiercast.run("enrolment", "list").says("site-0-main .* stopped .*\nsite-0-standby +agent +revoked");
        }
    }

    private void startAgent(LocalCluster cluster, String machine, Address listen, String role) throws Exception {
        List<String> controllers = MachineKeys.open(home.resolve(machine)).sitePorts().stream()
                .map(Address::toString)
                .toList();
        cluster.tiercast.start(
                "agent",
                "--keys=" + machine + "/agent",
                "--controller=" + String.join(",", controllers),
                "--listen=" + listen,
                "--role=" + role,
                "--forwarder=" + cluster.forwarder);
    }

    /** Each viewer has one request under way at most. */
    private static List<Answer> changeChannelsUntil(Instant end, List<Viewer> viewers) throws InterruptedException {
        List<CompletableFuture<Answer>> asked = new ArrayList<>();
        for (int next = 0; Instant.now().isBefore(end); next++) {
            if (next >= VIEWERS) {
                asked.get(next - VIEWERS).join();
            }
            asked.add(viewers.get(next % VIEWERS).tune(1 + next % 3).orTimeout(2, TimeUnit.MINUTES));
            Thread.sleep(BETWEEN_REQUESTS_MS);
        }
        return asked.stream().map(CompletableFuture::join).toList();
    }

    private static final class FastLine implements ViewerListener {
        @Override
        public void onAssignment(Assignment assignment) {}

        @Override
        public Measurement measure() {
            return Measurement.ofBandwidth(100_000);
        }
    }
}
