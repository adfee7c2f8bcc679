package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.runtime.Address;

/** Every kind of client follows a takeover between real processes, and the operator is told of it. */
class StandbyIT {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void clientsFollowTheStandbyWhenTheAgentIsKilled(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            cluster.awaitStandby();
            Distribution.Command watch = cluster.tiercast.start("watch", "--site", "harbour");
            Distribution.Command python = cluster.python(cluster.ticket(8, 0), "--channel=3");
            String web = cluster.ticket(9, 0);
            assertThat(tune(cluster.agent, web)).contains("admitted", "\"standby\":\"" + cluster.standby);
            watch.says("at 4000 kbit/s");
            python.says("at 4000 kbit/s");
            CompletableFuture<String> checkIn = call(cluster.standby, web, "check_in", "");

            cluster.killAgent();
            cluster.tiercast.run("budget", 0, 1).says("in force");

            watch.says("down to 900 kbit/s");
            python.says("channel 3 at 900 kbit/s");
            assertThat(checkIn.join()).contains("\"agent\":\"" + cluster.standby);
            assertThat(call(cluster.standby, web, "report", "{}").join()).contains("\"kbps\":900");
            assertThat(cluster.tiercast.run("status").all())
                    .containsPattern(
                            "agent_takeover.* by agent standby \\(certificate .* from agent agent \\(certificate ");
            String late = cluster.ticket(10, 1);
            cluster.tiercast.run(
                    "watch", "--ticket", late, "--agent", cluster.agent, "--standby", cluster.standby, "--for=0");
            cluster.python(late, "--standby=" + cluster.standby, "--seconds=0").ends(0);
        }
    }

    /** Repeats it under its id while it is pending. As its viewer's first request, it is not sent back with 307. */
    private String tune(Address agent, String ticket) throws IOException {
        ObjectMapper json = new ObjectMapper();
        ObjectNode request = json.createObjectNode().put("channel", 3).put("device", "tv");
        JsonNode answer;
        int tries = 0;
        do {
            answer = json.readTree(
                    call(agent, ticket, "tune", request.toString()).join());
            request.set("id", answer.get("id"));
        } while (answer.path("outcome").asText().equals("pending") && ++tries < 20);
        return answer.toString();
    }

    private CompletableFuture<String> call(Address agent, String ticket, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + agent + "/v1/" + path))
                .header("Authorization", "Bearer " + ticket)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(HttpResponse::body);
    }

    @Test
    void thePythonExampleAndAWebPlayerKnowTheThirdAgent(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            cluster.awaitStandby();
            Address third = cluster.freeAddress();
            cluster.addThirdAgent(third);
            String web = cluster.ticket(9, 0);
            LocalCluster.eventually(
                    () -> assertThat(call(cluster.agent, web, "report", "{}").join())
                            .contains("\"other_standbys\":[\"" + third + "\"]"));

            Distribution.Command python = cluster.pythonBehindANat(cluster.ticket(8, 0), "--channel=3");
            String wrote = "wrote to port " + third.port();
            python.says("(?s)at 4000 kbit/s.*" + wrote + "|" + wrote + ".*at 4000 kbit/s");
            cluster.killBothAgents();
            cluster.tiercast.start("budget", 0, 1);
            python.says("channel 3 at 900 kbit/s");
        }
    }
}
