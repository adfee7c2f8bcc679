package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tv.tiercast.forwarder.ForwarderRig.install;
import static tv.tiercast.forwarder.ForwarderRig.place;
import static tv.tiercast.forwarder.ForwarderRig.record;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;

class ForwarderDiskTest {
    private static final int SITES = 8;

    @Test
    void whatWasConfirmedSurvivesACrashAtAnyMoment() {
        for (int seed = 0; seed < 60; seed++) {
            ForwarderRig rig = new ForwarderRig(seed);
            ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
            // Crashes gather around the first compaction, which begins after a second.
            int rounds = seed % 2 == 0 ? 990 + seed / 2 : rig.world.random().nextInt(2_500);
            IntStream.range(0, rounds).forEach(round -> sendRound(rig, agent, round));
            rig.forwarder.powerLoss();
            rig.forwarder.restart();

            ForwarderRig.Peer successor = rig.connect(Role.AGENT, "all");
            for (int site = 0; site < SITES; site++) {
                Table table = successor.open(site);
                assertThat(table.getSnapshot().getVersion()).isGreaterThanOrEqualTo(confirmedVersion(agent, site));
                assertIsATrueTable(table, site);
            }
        }
    }

    @Test
    void compactionBoundsTheLog() {
        ForwarderRig rig = new ForwarderRig(1);
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        IntStream.range(0, 25_000).forEach(round -> sendRound(rig, agent, round));
        rig.forwarder.kill();
        assertThat(rig.forwarder.disk().fileNames()).hasSizeBetween(1, 3);
        rig.forwarder.restart();
        Table table = rig.connect(Role.AGENT, "all").open(3);
        assertThat(table.getSnapshot().getVersion()).isGreaterThanOrEqualTo(confirmedVersion(agent, 3));
        assertIsATrueTable(table, 3);
    }

    @Test
    void aFlippedByteNeverGivesAWrongTable() {
        List<Long> versions = new ArrayList<>();
        for (int seed = 0; seed < 60; seed++) {
            ForwarderRig rig = new ForwarderRig(seed);
            ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
            IntStream.range(0, 800).forEach(round -> sendRound(rig, agent, round));
            rig.forwarder.kill();
            rig.forwarder.disk().corruptByte(name -> true);
            rig.forwarder.restart();
            Table table = rig.connect(Role.AGENT, "all").open(0);
            assertIsATrueTable(table, 0);
            versions.add(table.getSnapshot().getVersion());
        }
        assertThat(versions).contains(0L, 100L);
    }

    @Test
    void installsThatPileUpBehindASlowDiskAreJudgedInOrder() {
        ForwarderRig rig = new ForwarderRig(1);
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        rig.forwarder.disk().setSyncTime(ofSeconds(2));
        IntStream.range(0, 800).forEach(round -> sendRound(rig, agent, round));
        agent.send(0, ForwarderCall.newBuilder().setInstall(install(100, record(0, 101, 1))));
        assertThat(agent.events).isEmpty();

        rig.world.runFor(ofSeconds(10));
        assertThat(agent.events).hasSize(801);
        assertThat(agent.events).filteredOn(ForwarderEvent::hasRejected).hasSize(1);
        Table table = agent.open(0);
        assertThat(table.getSnapshot().getVersion()).isEqualTo(100);
        assertIsATrueTable(table, 0);
    }

    @Test
    void behindAHungDiskItGoesOnFromMemoryAndSavesAgainWhenTheDiskAnswers() {
        ForwarderRig rig = new ForwarderRig(1);
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        agent.open(0);
        rig.forwarder.disk().setSyncTime(ofSeconds(30));
        IntStream.range(0, 8_000).forEach(round -> sendRound(rig, agent, round));
        assertThat(confirmedVersion(agent, 3)).isEqualTo(1_000);
        assertThat(agent.last(ForwarderEvent::hasInstalled, ForwarderEvent::getSavedVersion))
                .isZero();
        assertThat(concerns(agent)).singleElement().asString().contains("has not finished a write");

        rig.forwarder.disk().setSyncTime(Duration.ofMillis(1));
        rig.world.runFor(ofSeconds(90));
        rig.forwarder.powerLoss();
        rig.forwarder.restart();
        assertThat(rig.connect(Role.AGENT, "all").open(3).getSnapshot().getVersion())
                .isEqualTo(1_000);
    }

    @Test
    void behindAFullDiskItDeliversFromMemorySaysSoAndSavesAgainWhenThereIsRoom() {
        ForwarderRig rig = new ForwarderRig(1);
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        agent.open(0);
        rig.forwarder.disk().fill(0);
        IntStream.range(0, 4_000).forEach(round -> sendRound(rig, agent, round));
        assertThat(confirmedVersion(agent, 3)).isEqualTo(500);
        assertThat(concerns(agent)).singleElement().asString().contains("No space left");
        assertThat(agent.last(ForwarderEvent::hasInstalled, ForwarderEvent::getSavedVersion))
                .as("the last version that the reserved space took")
                .isBetween(50L, 499L);

        rig.forwarder.disk().unfill();
        // Site 7 has no more installs, and is saved all the same.
        IntStream.range(4_000, 8_000)
                .filter(round -> round % SITES != 7)
                .forEach(round -> sendRound(rig, agent, round));
        rig.world.runFor(ofMillis(50));
        assertThat(concerns(agent)).isEmpty();
        assertThat(agent.last(ForwarderEvent::hasInstalled, ForwarderEvent::hasSavedVersion))
                .isFalse();
        rig.forwarder.powerLoss();
        rig.forwarder.restart();
        ForwarderRig.Peer successor = rig.connect(Role.AGENT, "all");
        for (int site = 0; site < SITES; site++) {
            Table table = successor.open(site);
            assertThat(table.getSnapshot().getVersion()).isEqualTo(site == 7 ? 500 : 1_000);
            assertIsATrueTable(table, site);
        }
    }

    @Test
    void itStartsOnAFailingDiskWithItsTablesAndSavesAgainWhenThatIsMended() {
        ForwarderRig rig = new ForwarderRig(1);
        ForwarderRig.Peer first = rig.connect(Role.AGENT, "all");
        IntStream.range(0, 80).forEach(round -> sendRound(rig, first, round));
        rig.world.runFor(ofMillis(50));
        rig.forwarder.disk().failSyncs(true);

        rig.restart();
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        assertThat(agent.open(3).getSnapshot().getVersion()).isEqualTo(10);
        IntStream.range(80, 1_600).forEach(round -> sendRound(rig, agent, round));
        assertThat(concerns(agent)).singleElement().asString().contains("Input/output error");

        rig.forwarder.disk().failSyncs(false);
        rig.world.runFor(ofSeconds(7));
        rig.forwarder.powerLoss();
        rig.forwarder.restart();
        Table table = rig.connect(Role.AGENT, "all").open(3);
        assertThat(table.getSnapshot().getVersion()).isEqualTo(200);
        assertIsATrueTable(table, 3);
    }

    @Test
    void itDoesNotSaveOverTablesThatItCouldNotRead() {
        ForwarderRig rig = new ForwarderRig(1);
        ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
        IntStream.range(0, 80).forEach(round -> sendRound(rig, agent, round));
        rig.world.runFor(ofMillis(50));
        rig.forwarder.disk().failReads(true);

        assertThatThrownBy(rig::restart).hasStackTraceContaining("cannot use the folder");

        rig.forwarder.disk().failReads(false);
        rig.world.runFor(ofSeconds(7));
        rig.restart();
        Table table = rig.connect(Role.AGENT, "all").open(3);
        assertThat(table.getSnapshot().getVersion()).isEqualTo(10);
    }

    @Test
    void aCrashWhileTheDiskIsFullOrJustAfterLeavesATrueTableThatItServes() {
        for (int seed = 0; seed < 20; seed++) {
            ForwarderRig rig = new ForwarderRig(seed);
            ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");
            IntStream.range(0, 400).forEach(round -> sendRound(rig, agent, round));
            rig.forwarder.disk().fill(seed);
            IntStream.range(400, 2_900).forEach(round -> sendRound(rig, agent, round));
            if (seed % 2 == 0) {
                rig.forwarder.disk().unfill();
            }
            IntStream.range(2_900, 2_980 + 2 * seed).forEach(round -> sendRound(rig, agent, round));
            rig.forwarder.powerLoss();
            rig.forwarder.restart();

            Table table = rig.connect(Role.AGENT, "all").open(3);
            assertThat(table.getSnapshot().getVersion()).isGreaterThanOrEqualTo(50);
            assertIsATrueTable(table, 3);
        }
    }

    private static List<String> concerns(ForwarderRig.Peer agent) {
        List<ForwarderEvent> counts =
                agent.events.stream().filter(ForwarderEvent::hasCounters).toList();
        return counts.get(counts.size() - 1).getCounters().getVitals().getConcernsList().stream()
                .map(Concern::getDetail)
                .toList();
    }

    private static void sendRound(ForwarderRig rig, ForwarderRig.Peer agent, int round) {
        int site = round % SITES;
        long version = round / SITES + 1L;
        agent.send(
                site,
                ForwarderCall.newBuilder()
                        .setInstall(install(version, recordOf(site, version))
                                .setNote(ByteString.copyFromUtf8("note " + version))));
        rig.world.runFor(ofMillis(1));
    }

    private static SiteRecord recordOf(int site, long version) {
        return record(
                site,
                version,
                1_000_000,
                place(1 + version % 13, 1 + (int) (version % 5), 400 + (int) version, Reason.BUDGET));
    }

    private static long confirmedVersion(ForwarderRig.Peer agent, int site) {
        assertThat(agent.events).noneMatch(ForwarderEvent::hasRejected);
        return agent.events.stream()
                .filter(event -> event.getSite() == site)
                .mapToLong(event -> event.getInstalled().getVersion())
                .max()
                .orElse(0);
    }

    private static void assertIsATrueTable(Table table, int site) {
        SiteSnapshot snapshot = table.getSnapshot();
        Ledger expected = new Ledger(site);
        for (long version = 1; version <= snapshot.getVersion(); version++) {
            expected.apply(recordOf(site, version));
        }
        assertThat(snapshot).isEqualTo(expected.snapshot());
        assertThat(table.getEpoch()).isEqualTo(snapshot.getVersion());
        assertThat(table.getNote().toStringUtf8())
                .isEqualTo(snapshot.getVersion() == 0 ? "" : "note " + snapshot.getVersion());
    }
}
