package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** Everything at once: new lineups, missing reports, bursts and cuts, in the same records. */
class UpheavalTest {
    private static final int CHANNELS = 12;

    private TestSite site;
    private Random random;
    private long nextViewer = 1000;

    static LongStream seeds() {
        // In these, a cut lowers an unmeasured viewer on a channel that is at max_groups.
        LongStream rare = LongStream.of(1639, 2637, 2921);
        return LongStream.concat(LongStream.range(0, Long.getLong("seeds", 40)), rare);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRecordIsSound(long seed) {
        Crowd crowd = new Crowd(Crowd.oddLineup(seed, CHANNELS), seed);
        random = crowd.random;
        site = crowd.site(0, 60);
        long needKbps = site.needKbps();

        for (int step = 0; step < 150; step++) {
            site.nowMs += random.nextInt(3000);
            if (random.nextInt(10) == 0) {
                site.lineup = otherLineup();
            }
            for (int reports = random.nextInt(12); reports > 0; reports--) {
                long viewer = site.ledger.viewer(random.nextInt(site.ledger.size()));
                site.report(viewer, random.nextBoolean() ? LinkState.NONE : crowd.link("phone"));
            }
            site.reporting = random.nextInt(4) != 0;
            site.takeSurvey();

            Ledger held = Ledger.fromSnapshot(site.ledger.snapshot());
            long budgetKbps = (long) (needKbps * 2 * Math.pow(random.nextDouble(), 3));
            Work work = new Work(requests(crowd), random.nextInt(5) == 0 ? Budgets.of(budgetKbps) : null);

            SiteRecord record = site.commit(work);

            if (record != null) {
                checkPlaces();
                record.getChangesList().forEach(change -> checkChange(change, held));
                assertThat(record.getRefusalsCount() + answered(record, work))
                        .isEqualTo(work.requests().stream()
                                .filter(request -> request.getSeq() <= record.getThroughSeq())
                                .count());
            }
        }
    }

    private List<SiteRequest> requests(Crowd crowd) {
        List<SiteRequest> requests = new ArrayList<>();
        for (int count = random.nextInt(4) * random.nextInt(4); count > 0; count--) {
            SiteRequest request = random.nextInt(4) == 0 ? crowd.join(site, nextViewer++) : crowd.zap(site);
            site.links.putIfAbsent(request.getViewer(), LinkState.NONE);
            if (requests.stream().noneMatch(other -> other.getViewer() == request.getViewer())) {
                requests.add(request);
            }
        }
        return requests;
    }

    /** Other ladders, a channel fewer at times, and devices that share no codec. */
    private Lineup otherLineup() {
        NetworkConfig.Builder network =
                Crowd.oddLineup(random.nextInt(3), CHANNELS - random.nextInt(2)).config().toBuilder();
        if (random.nextBoolean()) {
            network.getDevicesBuilder(0).addCodecs("h264");
            network.getDevicesBuilder(1).addCodecs("hevc").setMaxHeight(720);
        }
        return Lineup.of(network.setVersion(site.lineup.version() + 1).build());
    }

    private static long answered(SiteRecord record, Work work) {
        return record.getChangesList().stream()
                .filter(change ->
                        work.requests().stream().anyMatch(request -> request.getRequestKey() == change.getRequestKey()))
                .count();
    }

    private void checkPlaces() {
        Ledger ledger = site.ledger;
        int[] groups = new int[CHANNELS + 1];
        for (int slot = 0; slot < ledger.size(); slot++) {
            if (ledger.kbps(slot) != 0) {
                Ladder ladder = site.lineup.ladder(ledger.channel(slot));
                int tier = ladder.bitOf(ledger.kbps(slot));
                assertThat(ladder.playable(site.lineup.device(ledger.device(slot))) & tier)
                        .as("playable")
                        .isNotZero();
                assertThat(ledger.address(slot)).isEqualTo(ladder.address(ladder.tierOf(ledger.kbps(slot))));
                groups[ladder.number()] |= tier;
                assertThat(Integer.bitCount(groups[ladder.number()])).isLessThanOrEqualTo(site.lineup.maxGroups());
            }
        }
    }

    private void checkChange(Change change, Ledger held) {
        if (change.getRequestKey() != 0) {
            assertThat(change.getKbps()).as("admitted to the slate").isPositive();
            return;
        }
        int slot = held.slotOf(change.getViewer());
        if (!isMeasured(change.getViewer())
                && slot != Ledger.NONE
                && held.channel(slot) == change.getChannel()
                && held.kbps(slot) != 0
                && change.getReason() != Reason.CATALOG) {
            assertThat(change.getKbps()).as("moved up unmeasured: %s", change).isLessThanOrEqualTo(held.kbps(slot));
        }
    }

    private boolean isMeasured(long viewer) {
        return site.measurements.isFresh(0, site.nowMs) && LinkState.isFresh(site.measurements.link(viewer));
    }
}
