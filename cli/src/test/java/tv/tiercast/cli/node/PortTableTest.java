package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortTableTest {
    @TempDir
    Path folder;

    @Test
    void aChangeIsTakenOnceItStandsStillAndABadOneNever() throws Exception {
        PortTable table = new PortTable(write("\uFEFFName;Port;Viewer\r\nAda;p1;9007199254740991\r\n"));
        write("viewer,port\n1,p1\n2,p1\n");
        table.look();
        assertThat(table.get()).isEqualTo(Map.of(9_007_199_254_740_991L, "p1"));
        table.look();
        assertThat(table.get()).isEqualTo(Map.of(1L, "p1", 2L, "p1"));

        write("viewer,port\n1,\n");
        table.look();
        table.look();
        assertThat(table.get()).hasSize(2);
    }

    @Test
    void errorsNameTheLine() {
        assertThatThrownBy(() -> new PortTable(write("viewer,port\n1,p1\n1,p2\n")))
                .hasMessageContainingAll("ports.csv:3", "twice");
        assertThatThrownBy(() -> new PortTable(write("viewer,port\nv1,p1\n")))
                .hasMessageContainingAll("ports.csv:2", "'v1'");
        assertThatThrownBy(() -> new PortTable(write("viewer,port\n1,p 1\n")))
                .hasMessageContainingAll("ports.csv:2", "interface");
    }

    private Path write(String text) throws Exception {
        return Files.writeString(folder.resolve("ports.csv"), text);
    }
}
