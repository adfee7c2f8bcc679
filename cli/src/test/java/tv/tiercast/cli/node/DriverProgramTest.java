package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.SwitchDriver.Order;
import tv.tiercast.forwarder.plane.SwitchDriver.Result;

class DriverProgramTest {
    private static final Order ORDER = new Order(
            false,
            Set.of(new Flow(0xE8010101, 0xC0000201)),
            Set.of(new Entry("p1", new Flow(0xEF000001, 0))),
            Set.of(),
            Set.of());

    @TempDir
    private Path folder;

    @Test
    void anOrderIsOneLineAndSoIsItsAnswer() {
        try (DriverProgram driver =
                start("read line; echo \"$line\" >$0; echo '{\"id\": 1, \"ok\": true, \"ports\": [\"p1\"]}'", 60)) {
            assertThat(ask(driver)).isEqualTo(new Result(null, Set.of("p1")));
        }
        assertThat(folder.resolve("file"))
                .hasContent(
                        "{\"id\":1,\"site\":3,\"whole\":false,\"leave\":[{\"group\":\"232.1.1.1\",\"source\":\"192.0.2.1\"}],"
                                + "\"add\":[{\"port\":\"p1\",\"group\":\"239.0.0.1\",\"source\":null}],\"remove\":[],\"join\":[]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            exit 0                                             | 60 | it has ended
            printf '{"id": 1, "ok": true}'                     | 60 | it has ended
            sleep 100; echo '{"id": 1, "ok": true}'            |  3 | did not answer within 3 s
            echo done                                          | 60 | not JSON: done
            echo                                               | 60 | needs the order's id
            echo '{"id": 2, "ok": true}'                       | 60 | needs the order's id
            echo '{"id": 1, "ok": "false"}'                    | 60 | needs the order's id
            head -c 2000000 /dev/zero                          | 60 | longer than 1 MiB
            """)
    void aDriverThatMisbehavesHasDoneNothingAndIsStartedAgain(String deed, int patienceS, String error) {
        try (DriverProgram driver =
                start("read line; [ -f $0 ] && exec echo '{\"id\": 2, \"ok\": true}'; touch $0; " + deed, patienceS)) {
            assertThat(ask(driver).error()).contains(error);
            assertThat(ask(driver).error()).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "up0"                                | needs an "interface"
            {"interface": "up0", "vlan": 4095}   | needs an "interface"
            {"interface": "up0", "vlan": "tv"}   | needs an "interface"
            {"interface": "no-such-cable"}       | cannot speak IGMP on its uplink no-such-cable
            """)
    void anUplinkThatCannotBeUsedFailsTheOrder(String uplink, String error) {
        try (DriverProgram driver =
                start("read line; echo '{\"id\": 1, \"ok\": true, \"uplink\": " + uplink + "}'", 60)) {
            assertThat(ask(driver).error()).contains(error);
        }
    }

    @Test
    void anErrorOutweighsOk() {
        try (DriverProgram driver =
                start("read line; echo '{\"id\": 1, \"ok\": true, \"error\": \"table full\"}'", 60)) {
            assertThat(ask(driver).error()).contains("table full");
        }
    }

    @Test
    void aMissingProgramIsRefusedAtTheStart() {
        assertThatThrownBy(() -> new DriverProgram(List.of(folder + "/absent"), 0, DriverProgram.PATIENCE))
                .hasMessageContainingAll("cannot start the driver", "absent");
    }

    private DriverProgram start(String script, int patienceS) {
        return new DriverProgram(List.of("sh", "-c", script, folder + "/file"), 3, Duration.ofSeconds(patienceS));
    }

    private static Result ask(DriverProgram driver) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        driver.send(ORDER, result::complete);
        return result.join();
    }
}
