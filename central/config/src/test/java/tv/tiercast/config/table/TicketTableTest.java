package tv.tiercast.config.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.config.table.TicketTable.Holder;
import tv.tiercast.protocol.ledger.Priority;

class TicketTableTest {
    private static final Holder USUAL = new Holder(7, "0", Priority.STANDARD, "", List.of());

    private final List<String> warnings = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void aViewerWithARowForEachPackageIsRefusedByItsLine() {
        assertThatThrownBy(() -> read("viewer,packages\n7,basic\n8,basic\n7,sport\n"))
                .hasMessageContaining(":4: viewer 7 is listed twice, with other packages");
    }

    @Test
    void anExportsEmptyCellsAndRowsReadAsInAPortsTable() throws IOException {
        assertThat(read("viewer,site,priority,port,packages\n7,NULL,\\N,N/A,NULL\nNULL,0,basic,p1,sport\n"))
                .containsExactly(USUAL);
        assertThat(warnings).singleElement().asString().contains("without a viewer: 3");
    }

    private List<Holder> read(String text) throws IOException {
        return TicketTable.read(Files.writeString(folder.resolve("subscribers.csv"), text), USUAL, warnings::add);
    }
}
