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
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.testing.KnownBug;

/** Four sites have each saved three versions, of which the last is a cut. */
class DamagedLogTest {
    private static final int SITES = 4;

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
        rig.forwarder.kill();
        sound = rig.forwarder.disk().copy();
        damage(0, 0, same -> same);
    }

    @ParameterizedTest
    @ValueSource(ints = {0xFF, 0x01})
    void anyFlippedByteCostsAtMostOneSiteAndBringsBackNoEarlierTable(int mask) throws IOException {
        for (int at = 0; at < logBytes; at++) {
            damage(at, 1, value -> value ^ mask);
            assertThat(restartAndCountLostSites()).as("byte %d", at).isLessThan(2);
        }
    }

    @Test
    void aWipedStretchBringsBackNoEarlierTable() throws IOException {
        List<Integer> lost = new ArrayList<>();
        for (int at = 0; at < logBytes - 160; at += 7) {
            damage(at, 100, value -> 0);
            lost.add(restartAndCountLostSites());
        }
        assertThat(lost)
                .as("the stretch is shorter than two installs")
                .contains(2)
                .doesNotContain(SITES);
    }

    @Test
    void whatWasSalvagedOutlastsTheNextRestart() throws IOException {
        damage(logBytes / 2, 1, value -> ~value);
        int lost = restartAndCountLostSites();
        rig.world.runFor(ofMillis(50));
        rig.forwarder.powerLoss();
        assertThat(restartAndCountLostSites()).isEqualTo(lost).isLessThan(2);
    }

    @Test
    @KnownBug("the log has one copy of each record, so a site whose record is damaged has no table")
    void aFlippedByteDarkensNoSite() throws IOException {
        for (int at = 0; at < logBytes; at++) {
            damage(at, 1, value -> ~value);
            assertThat(restartAndCountLostSites()).as("byte %d", at).isZero();
        }
    }

    /** Only site 0 has written since the log was at rest. The first of its three writes is damaged. */
    @Test
    @KnownBug("damage that no register follows may hide a record of any site, so all lose their tables")
    void damageJustBeforeACrashSparesTheOtherSites() throws IOException {
        rig.restart();
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        for (int version = 4; version <= 6; version++) {
            agent.install(install(1, record(0, version, 400)));
        }
        rig.forwarder.kill();
        sound = rig.forwarder.disk().copy();
        damage(logBytes + 30, 1, value -> ~value);
        rig.restart();

        assertThat(tables().subList(1, SITES))
                .extracting(table -> table.getSnapshot().getVersion())
                .containsOnly(3L);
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

    private void damage(int from, int length, IntUnaryOperator change) throws IOException {
        rig.forwarder.kill();
        rig.forwarder.disk().restore(sound);
        Disk disk = rig.forwarder.boot().disk(Path.of("data"));
        logBytes = 0;
        for (String name : disk.list().stream().sorted().toList()) {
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
