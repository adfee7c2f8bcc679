package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Platform;

class TicketDatesTest {
    private static final String REQUEST = "{'viewer': 1, 'site': '0'}";

    private final AtomicLong slowByMs = new AtomicLong(120_000);

    @Test
    void twoRestartedControllersWhoseClocksDifferIssueNoTicketUntilOneIsSet(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            cluster.start(
                    folder, cluster.members.subList(0, 2), (id, data) -> {}, (id, real) -> id == 0 ? slow(real) : real);
            // Two that have both restarted serve nothing until the third answers or is given up.
            ThreeControllers.await(
                    () -> cluster.call("POST", "/v1/controllers/2/gone", "{}").status() == 200);

            ThreeControllers.await(() -> {
                ThreeControllers.Response answer = cluster.call("POST", "/v1/tickets", REQUEST);
                assertThat(answer.status()).isEqualTo(503);
                return answer.body().contains("no ticket can be dated");
            });

            slowByMs.set(0);
            ThreeControllers.await(
                    () -> cluster.call("POST", "/v1/tickets", REQUEST).status() == 200);
        }
    }

    @Test
    void theAuditTrailIsDatedByTheAgreedTime(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            cluster.start(folder, cluster.members, (id, data) -> {}, (id, real) -> slow(real));
            ThreeControllers.await(
                    () -> cluster.call("POST", "/v1/tickets", REQUEST).status() == 200);
            ThreeControllers.await(() -> cluster.call("GET", "/v1/backup", "").status() == 200);

            long agreedMs = System.currentTimeMillis() - slowByMs.get();
            ThreeControllers.await(
                    () -> cluster.call("GET", "/v1/audit", "").body().contains("backup"));
            assertThat(cluster.call("GET", "/v1/audit", "").json().path("entries"))
                    .filteredOn(entry -> entry.path("action").asText().equals("backup"))
                    .isNotEmpty()
                    .allMatch(entry -> entry.path("wall_ms").asLong() < agreedMs + 1_000);
        }
    }

    private Platform slow(Platform real) {
        return Reflection.newProxy(
                Platform.class,
                (self, method, arguments) -> method.getName().equals("wallMs")
                        ? real.wallMs() - slowByMs.get()
                        : method.invoke(real, arguments));
    }
}
