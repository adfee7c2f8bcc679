package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.replication.store.DataFolder;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Document;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.storage.SnapshotFile;

/** Three keepers and a fourth controller, which fetches its directories, share large settings that change a little. */
class SettingsDifferenceTest {
    private static final int BYTES = 500_000;

    private final ReplicationCluster cluster = ReplicationCluster.started(1, 4, 1);
    private final Random random = new Random(1);
    private ByteString settings = noise(BYTES);
    private long version = 1;

    @BeforeEach
    void storeLargeSettings() {
        cluster.loaded = false;
        edit(0);
        cluster.run(5_000);
    }

    @Test
    void anEditIsNeitherSentNorSavedWhole() throws IOException {
        long savedWhole = wholeVersionAt(3);
        edit(0); // the first save of a run is whole
        cluster.run(1_000);
        AtomicLong largest = new AtomicLong();
        cluster.world.network().tapFrames((from, to, frame) -> {
            largest.accumulateAndGet(frame.length, Math::max);
            return frame;
        });
        for (int i = 0; i < 20; i++) {
            edit(i % 4);
        }

        assertThat(largest.get()).isLessThan(2_000);
        assertThat(wholeVersionAt(3)).isEqualTo(savedWhole + 1);
    }

    @Test
    void editsOutlastPowerLossesAndOldAndEmptyDisks() {
        SimDisk.Copy old = cluster.machine(1).disk().copy();
        for (int round = 0; round < 24; round++) {
            edit(round % 4);
            int victim = random.nextInt(4);
            cluster.run(random.nextInt(4));
            cluster.machine(victim).powerLoss();
            for (int missed = random.nextInt(7); missed > 0; missed--) {
                cluster.run(500);
                edit((victim + 1) % 4);
            }
            if (round % 3 == 1 && victim == 1) {
                cluster.machine(victim).disk().restore(old);
            } else if (round % 3 == 2) {
                cluster.machine(victim).disk().erase();
            }
            cluster.machine(victim).restart();
            cluster.run(3_000);
            awaitEverywhere();
        }
    }

    @Test
    void theNewestSettingsAreReadFromTheFolderAlone() throws IOException {
        for (int i = 0; i < 5; i++) {
            edit(0);
        }
        cluster.run(100);
        cluster.machine(3).powerLoss();

        assertThat(new DataFolder(folderOf(3))
                        .readDirectory()
                        .orElseThrow()
                        .getDirectory()
                        .getSettings())
                .isEqualTo(settings);
    }

    @Test
    void aDamagedDifferenceIsReplacedFromThePeers() {
        edit(0);
        cluster.run(100);
        cluster.machine(3).kill();
        assertThat(cluster.machine(3).disk().corruptByte("directory-difference"::equals))
                .isTrue();
        cluster.machine(3).restart();
        cluster.run(1_000);

        awaitEverywhere();
        assertThat(cluster.machine(3).disk().fileNames()).noneMatch(name -> name.endsWith("directory-difference"));
    }

    @Test
    void anOfferFromOtherSettingsThanTheKeepersIsRepeatedWhole() {
        AtomicInteger misfits = new AtomicInteger();
        ByteString misfit = new Document(noise(10)).differenceFrom(new Document(noise(10)));
        cluster.world.network().tapFrames((from, to, frame) -> {
            try {
                PeerMessage.Builder message = PeerMessage.parseFrom(frame).toBuilder();
                if (message.getProposeDirectory().getSettingsDifference().isEmpty()) {
                    return frame;
                }
                misfits.incrementAndGet();
                message.getProposeDirectoryBuilder().setSettingsDifference(misfit);
                return message.build().toByteArray();
            } catch (InvalidProtocolBufferException ofAnotherKind) {
                return frame;
            }
        });

        edit(3);

        assertThat(misfits).hasPositiveValue();
    }

    private void edit(int through) {
        int at = random.nextInt(settings.size());
        settings = settings.substring(0, at).concat(noise(30)).concat(settings.substring(at));
        assertThat(cluster.await(cluster.node(through).cluster.updateSettings(version++, settings)))
                .isTrue();
        awaitEverywhere();
    }

    private void awaitEverywhere() {
        for (int id = 0; id < 4; id++) {
            if (cluster.machine(id).isRunning()) {
                ReplicationCluster.Node node = cluster.node(id);
                cluster.world.runUntil(
                        "the newest settings",
                        Duration.ofSeconds(5),
                        () -> node.directory != null && node.directory.settingsVersion() == version);
                assertThat(node.directory.settings()).isEqualTo(settings);
            }
        }
    }

    private long wholeVersionAt(int id) throws IOException {
        cluster.run(100);
        cluster.machine(id).kill();
        byte[] whole =
                SnapshotFile.read(folderOf(id), "directory").orElseThrow().get(0);
        cluster.machine(id).kill();
        cluster.start(id);
        cluster.run(3_000);
        return DirectoryFile.parseFrom(whole).getDirectory().getSettingsVersion();
    }

    private Disk folderOf(int id) {
        return cluster.machine(id).boot().disk(ReplicationCluster.FOLDER);
    }

    private ByteString noise(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        return ByteString.copyFrom(noise);
    }
}
