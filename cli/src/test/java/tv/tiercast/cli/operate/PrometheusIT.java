package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.runtime.Address;

/** The dashboard's queries and the alert rules that ship, in a real Prometheus that scrapes a real cluster. */
@Tag("linux")
class PrometheusIT {
    private static final Path MONITORING = Distribution.ROOT.resolve("cli/src/dist/monitoring");
    private static final ObjectMapper JSON = new ObjectMapper();

    private Address prometheus;

    @Test
    void everyPanelHasDataAndAPageNamesItsSiteCauseAndRunbook(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            startPrometheus(cluster, home);
            for (int site = 0; site < 2; site++) {
                cluster.tiercast
                        .start("watch", "--viewer", 7 + site, "--site", site)
                        .says("it asked for this channel");
            }
            cluster.tiercast.run("budget", 0, 0);
            cluster.tiercast.start("watch", "--viewer", 9, "--site", 0);

            eventually(() -> {
                assertThat(value("sum(tiercast_site_viewers_at_goal)")).isEqualTo(1);
                assertThat(value("tiercast_site_score{site='0'}")).isEqualTo(1);
                assertThat(value("tiercast_site_score{site='1'}")).isBetween(3.0, 5.0);
                assertThat(value("tiercast_site_need_kbps{site='0'}")).isPositive();
                assertThat(value("sum(tiercast_channel_viewers{kbps='0'})")).isEqualTo(1);
                assertThat(value("sum(tiercast_channel_viewers)")).isEqualTo(2);
                assertThat(value("sum(tiercast_time_to_fit_seconds_count)")).isEqualTo(1);
                String refused = "sum(tiercast_refusals_total{reason='budget',priority='standard'})";
                assertThat(value(refused)).isPositive();
                assertThat(value("sum(tiercast_request_seconds_count) - " + refused))
                        .isEqualTo(2);
            });
            List<JsonNode> queries = JSON.readTree(Files.readString(MONITORING.resolve("dashboard.json")))
                    .findValues("expr");
            assertThat(queries).hasSizeGreaterThan(10);
            for (JsonNode query : queries) {
                String text = query.asText().replace("$__rate_interval", "5m").replaceAll("\\$(region|channel)", ".*");
                eventually(() -> assertThat(value(text)).as(text).isNotNaN());
            }
            for (JsonNode query : queries) {
                String text = query.asText().replaceAll("\\$(region|channel)", ".*");
                // As while a former leader's last scrape lingers.
                String twice = text.replaceAll(
                        "tiercast_(site_viewers|channel_viewers)\\b(\\{[^}]*})?",
                        "($0 or label_replace($0, 'instance', 'former', '', ''))");
                if (!twice.equals(text)) {
                    eventually(() -> assertThat(value("sum(" + twice + ") - sum(" + text + ")"))
                            .as(text)
                            .isZero());
                }
            }
            eventually(() -> {
                JsonNode page = annotationsOf("TiercastViewersParked");
                assertThat(page.path("sites").asText()).matches("0 \\([^,]+\\)");
                assertThat(page.path("cause").asText()).contains("park");
                assertThat(page.path("runbook_url").asText())
                        .isIn(cluster.apiAddresses().stream()
                                .map(api -> "https://" + api + "/runbook#viewers_parked")
                                .toList());
            });

            cluster.tiercast.run("budget", "all", "100%", "--source", "works", "--for", "1h", "--maintenance");
            eventually(() ->
                    assertThat(value("count(ALERTS{severity='critical'})")).isNaN());
            cluster.killBothAgents();
            eventually(() -> assertThat(value(
                            "count(tiercast_alarm_detail{alarm='maintenance',detail=~'.*site_cut_off.*'} offset 3s)"))
                    .isEqualTo(3));
            assertThat(value("count(ALERTS{severity='critical'})")).isNaN();
        }
    }

    private void startPrometheus(LocalCluster cluster, Path home) throws Exception {
        String token = cluster.tiercast
                .run("access", "grant", "prometheus", "--json")
                .json()
                .get("token")
                .asText();
        Path config = Files.writeString(home.resolve("prometheus.yaml"), """
                global: {scrape_interval: 1s, evaluation_interval: 1s}
                rule_files: ['%s']
                scrape_configs:
                  - job_name: tiercast
                    scheme: https
                    tls_config: {ca_file: '%s'}
                    authorization: {credentials: '%s'}
                    static_configs: [{targets: %s}]
                """.formatted(
                MONITORING.resolve("alerts.yaml"),
                cluster.keys.resolve("agent/ca.pem"),
                token,
                cluster.apiAddresses().stream().map(api -> "'" + api + "'").toList()));
        Path unpacked = Distribution.ROOT.resolve("target/prometheus/usr/bin/prometheus");
        prometheus = cluster.freeAddress();
        cluster.tiercast.startProgram(List.of(
                Files.exists(unpacked) ? unpacked.toString() : "prometheus",
                "--config.file=" + config,
                "--storage.tsdb.path=" + home.resolve("series"),
                "--web.listen-address=" + prometheus));
        eventually(() -> assertThat(value("sum(up)")).isEqualTo(3));
    }

    private JsonNode annotationsOf(String name) {
        for (JsonNode alert : get("alerts").path("alerts")) {
            if (alert.at("/labels/alertname").asText().equals(name)) {
                return alert.path("annotations");
            }
        }
        throw new AssertionError(name + " is not raised");
    }

    /** Of the first series; NaN if there is none. */
    private double value(String query) {
        return get("query?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8))
                .at("/result/0/value/1")
                .asDouble(Double.NaN);
    }

    private JsonNode get(String call) {
        try (InputStream answer =
                URI.create("http://" + prometheus + "/api/v1/" + call).toURL().openStream()) {
            return JSON.readTree(answer).path("data");
        } catch (IOException e) {
            throw new AssertionError("Prometheus did not answer " + call, e);
        }
    }
}
