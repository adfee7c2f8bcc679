package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;
import tv.tiercast.protocol.ledger.Priority;

class AccessIT {
    @TempDir
    Path home;

    @Test
    void aPriorityChangesAndAnAgentIsRevokedAndReturnsWhileEveryoneWatchesOn() throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            Distribution tiercast = cluster.tiercast;
            try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
                crowd.gather();
                tiercast.start("access", "grant", "billing", "--profile", cluster.keys)
                        .ends(2)
                        .says("is a folder");
                tiercast.run("access", "grant", "billing", "--subscriber-system", "--profile", "billing.json");
                tiercast.start("backup", "stolen.json", "--cluster", "billing.json")
                        .ends(1)
                        .says("needs the role operator");
                tiercast.run("priority", 1, "basic", "--site", 0, "--cluster", "billing.json");
                eventually(() -> assertThat(priorityOfViewerOne(cluster)).isEqualTo(Priority.BASIC));

                tiercast.run("access", "revoke-certificate", "agent", "--keys", cluster.keys);
                cluster.awaitStatus(status -> status.getAlarmsList().stream()
                        .anyMatch(alarm -> alarm.getDetail().contains("taken over by agent standby (certificate ")));
                tiercast.run("access", "revoke-certificate", "standby", "--keys", cluster.keys);
                cluster.awaitStatus(status -> status.getTotals().getSitesConnected() == 0);
                eventually(() -> assertThat(home.resolve("tables/revocations")).exists());

                tiercast.run("keys", "renew", cluster.keys, "agent", "--days", 5);
                cluster.awaitStatus(status -> status.getAlarmsList().stream()
                        .anyMatch(alarm -> alarm.getName().equals("certificate")
                                && alarm.getDetail().contains("agent agent")));
                crowd.tune(1, 2);
                assertThat(priorityOfViewerOne(cluster)).isEqualTo(Priority.BASIC);
                tiercast.run("audit").says("billing +priority");
                crowd.assertPromisesKept();

                try (OperatorClient client = new OperatorClient(cluster.profile())) {
                    client.declare("outage", 1, Map.of(0, 0L)).join();
                }
                tiercast.run("priority", 1, "premium", "--site", 0);
                eventually(() -> assertThat(priorityOfViewerOne(cluster))
                        .as("though parked")
                        .isEqualTo(Priority.PREMIUM));
            }
        }
    }

    private static Priority priorityOfViewerOne(LocalCluster cluster) {
        return cluster.call(
                        Endpoints.VIEWER,
                        ViewerRequest.newBuilder().setViewer(1).build())
                .getPlace()
                .getPriority();
    }
}
