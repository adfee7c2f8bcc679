package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SocketDropsTest {
    private static final String HEADING =
            "   sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode ref pointer drops";

    @Test
    void dropsAreCountedOnceForEachSocketThoughItsPortIsBoundAgain(@TempDir Path folder) throws IOException {
        Path table = Files.write(folder.resolve("udp"), List.of(HEADING, row(11, 5)));
        SocketDrops drops = new SocketDrops(List.of(table, folder.resolve("udp6")));
        assertThat(drops.readNew()).isEqualTo(Map.of(7_500, 5L));
        assertThat(drops.readNew()).isEmpty();

        Files.write(table, List.of(HEADING));
        assertThat(drops.readNew()).isEmpty();
        Files.write(table, List.of(HEADING, row(11, 7), row(11, 7)));
        assertThat(drops.readNew()).isEqualTo(Map.of(7_500, 2L));
        Files.write(table, List.of(HEADING, row(12, 3)));
        assertThat(drops.readNew()).isEqualTo(Map.of(7_500, 3L));

        assertThat(drops.covers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7_500)))
                .isTrue();
        assertThat(SocketDrops.NONE.covers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7_500)))
                .isFalse();
    }

    private static String row(int inode, int drops) {
        return "  123: 0100007F:1D4C 00000000:0000 07 00000000:00000000 00:00000000 00000000     0        0 " + inode
                + " 2 0000000000000000 " + drops + "   ";
    }
}
