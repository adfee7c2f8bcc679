package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.ForwarderRig.install;
import static tv.tiercast.forwarder.ForwarderRig.place;
import static tv.tiercast.forwarder.ForwarderRig.record;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.simulator.SimDisk;

/** Four sites have each saved three versions, of which the last is a cut. */
class DamagedLogTest {
    private static final int SITES = 4;
    private static final String LOG = ".log";
    private static final String COPY = ".copy";

    private final ForwarderRig rig = new ForwarderRig(1);
    private final List<Table> saved = new ArrayList<>();
    private SimDisk.Copy sound;
    private int logBytes;
    private int agents;

    @BeforeEach
    void saveTables() throws IOException {
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        for (int version = 1; version <= 3; version++) {
            for (int site = 0; site < SITES; site++) {
                int kbps = version == 3 ? 400 : 2_000 + version;
                Install.Builder install = install(1, record(site, version, kbps, place(1, 1, kbps, Reason.BUDGET)));
                agent.call(site, ForwarderCall.newBuilder().setInstall(install));
            }
        }
        saved.addAll(tables());
        rig.world.runFor(ofSeconds(3));
        rig.forwarder.powerLoss();
        sound = rig.forwarder.disk().copy();
        damage(LOG, 0, 0, same -> same);
    }

    @ParameterizedTest
    @ValueSource(ints = {0xFF, 0x01})
    void aFlippedByteDarkensNoSite(int mask) throws IOException {
        for (String suffix : List.of(LOG, COPY)) {
            for (int at = 0; at < logBytes; at++) {
                damage(suffix, at, 1, value -> value ^ mask);
                assertThat(restartAndCountLostSites())
                        .as("byte %d of %s", at, suffix)
                        .isZero();
            }
        }
    }

    @Test
    void norDoesAWipedStretch() throws IOException {
        for (int at = 0; at < logBytes; at += 7) {
            damage(LOG, at, 100, value -> 0);
            assertThat(restartAndCountLostSites()).as("from byte %d", at).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, COPY})
    void norDoesAFileThatIsGone(String suffix) throws IOException {
        rig.forwarder.kill();
        Disk disk = rig.forwarder.boot().disk(Path.of("data"));
        for (String name : disk.list()) {
            if (name.endsWith(suffix)) {
                disk.delete(name);
            }
        }

        assertThat(restartAndCountLostSites()).isZero();
    }

    @Test
    void norDoesDamageToDifferentWritesInBothFiles() throws IOException {
        damage(LOG, logBytes / 2, 1, value -> ~value);
        sound = rig.forwarder.disk().copy();
        damage(COPY, logBytes / 4, 1, value -> ~value);

        assertThat(restartAndCountLostSites()).isZero();
    }

    @Test
    void damageToTheSameWriteInBothBringsBackNoEarlierTable() throws IOException {
        damage(LOG, logBytes / 2, 1, value -> ~value);
        sound = rig.forwarder.disk().copy();
        damage(COPY, logBytes / 2, 1, value -> ~value);

        assertThat(restartAndCountLostSites()).isEqualTo(SITES);
        assertThat(restartAndCountLostSites()).isEqualTo(SITES);
    }

    @ParameterizedTest
    @CsvSource({".log, .copy", ".copy, .log"})
    void aFileThatWasMendedMendsTheOtherAfterAPowerLoss(String first, String second) throws IOException {
        damage(first, logBytes / 2, 1, value -> ~value);
        rig.restart();
        rig.world.runFor(ofMillis(50));
        rig.forwarder.powerLoss();
        sound = rig.forwarder.disk().copy();
        damage(second, logBytes / 2, 1, value -> ~value);

        assertThat(restartAndCountLostSites()).isZero();
    }

    @Test
    void damageJustBeforeACrashLosesNothing() throws IOException {
        damageJustBeforeACrash();

        assertThat(tables())
                .extracting(table -> table.getSnapshot().getVersion())
                .containsExactly(6L, 3L, 3L, 3L);
    }

    /** Only site 0 has written since the log was at rest. The first of its three writes is damaged. */
    private void damageJustBeforeACrash() throws IOException {
        rig.restart();
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        for (int version = 4; version <= 6; version++) {
            agent.install(install(1, record(0, version, 400)));
        }
        rig.forwarder.kill();
        sound = rig.forwarder.disk().copy();
        damage(LOG, logBytes + 30, 1, value -> ~value);
        rig.restart();
    }

    private int restartAndCountLostSites() {
        rig.restart();
        List<Table> tables = tables();
        int lost = 0;
        for (int site = 0; site < SITES; site++) {
            if (tables.get(site).getSnapshot().getVersion() == 0) {
                lost++;
            } else {
                assertThat(tables.get(site).getSnapshot())
                        .isEqualTo(saved.get(site).getSnapshot());
            }
        }
        return lost;
    }

    private List<Table> tables() {
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "agent-" + agents++, "all");
        return IntStream.range(0, SITES).mapToObj(agent::open).toList();
    }

    private void damage(String suffix, int from, int length, IntUnaryOperator change) throws IOException {
        rig.forwarder.kill();
        rig.forwarder.disk().restore(sound);
        Disk disk = rig.forwarder.boot().disk(Path.of("data"));
        logBytes = 0;
        for (String name :
                disk.list().stream().filter(each -> each.endsWith(suffix)).toList()) {
            try (DiskFile file = disk.open(name)) {
                ByteBuffer bytes = file.copy();
                int used = bytes.limit();
                while (used > 0 && bytes.get(used - 1) == 0) {
                    used--;
                }
                for (int at = Math.max(0, from - logBytes); at < Math.min(used, from + length - logBytes); at++) {
                    bytes.put(at, (byte) change.applyAsInt(bytes.get(at)));
                }
                file.write(0, bytes);
                file.sync();
                logBytes += used;
            }
        }
    }
}
