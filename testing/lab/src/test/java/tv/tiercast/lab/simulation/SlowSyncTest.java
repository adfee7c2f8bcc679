package tv.tiercast.lab.simulation;

import static com.google.common.math.Quantiles.median;
import static com.google.common.math.Quantiles.percentiles;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.viewer.Answer;

/** Times are simulated. A simulated sync takes from a half to one and a half times its stated length. */
class SlowSyncTest {
    private static final int RETRY_PAUSE_MS = 1_000;

    private static final String BUSY_SITES = """
            name: slow-sync
            duration_s: 16
            round_trip_ms: 10
            sites: {count: 4, viewers: 100}
            zaps_per_hour: 200
            events:
              - {at_s: 1, do: degrade, node: %s, fsync_ms: %d}
              - {at_s: 5, do: budget, sites: 0-1, to_share_of_need: 0.3, for_s: 3}
              - {at_s: 7.3, do: budget, sites: 2-3, to_share_of_need: 0.3, by: link, for_s: 3}
              - {at_s: 13.1, do: budget, to_share_of_need: 0.2}
            """;

    @ParameterizedTest
    @CsvSource({"200, 1", "500, 1", "500, 3"})
    void aCutOrARequestWaitsOnlyForTheSyncUnderWayAndItsOwn(int syncMs, long seed) {
        assertTwoSyncs("all-controllers", syncMs, seed);
    }

    /** Three short syncs can pass for two long ones, so it takes a few seeds. */
    @Test
    void soDoesACutBehindASlowForwarder() {
        for (long seed = 1; seed <= 8; seed++) {
            assertTwoSyncs("forwarder-of-site-0", 1_000, seed);
        }
    }

    private static void assertTwoSyncs(String node, int syncMs, long seed) {
        SimulatedRun run = SimulatedRun.of(seed, BUSY_SITES.formatted(node, syncMs));

        double twoSyncsMs = 2 * 1.5 * syncMs;
        // A site falls back without waiting for the controllers' disks, but does wait for its own.
        boolean ownDisk = node.startsWith("forwarder");
        assertFitted(run, "link", ownDisk, syncMs);
        // It acts only on a declaration that is committed.
        assertFitted(run, "operator", true, syncMs);
        // The slow forwarder serves the even sites.
        List<Wait> slowed = waits(run.history(), site -> !ownDisk || site % 2 == 0);
        assertThat(median().compute(
                                slowed.stream().map(wait -> wait.ms(wait.dueUs)).toList()))
                .isBetween(syncMs / 2.0, 2.0 * syncMs);
        // The slowest requests also wait for the same viewer's previous one.
        assertThat(run.figure("/tune_ms/max")).isLessThan(2 * twoSyncsMs + 50);

        List<Wait> waits = waits(run.history(), site -> true);
        // A lost refusal waits for the viewer's retry, however fast the disks are.
        SimulatedRun lossless = SimulatedRun.of(seed, "messages_lost: 0\n" + BUSY_SITES.formatted(node, syncMs));
        assertEachIsSettled(waits(lossless.history(), site -> true), twoSyncsMs, 50);
        assertEachIsSettled(waits(run.history(), site -> true, true), twoSyncsMs, RETRY_PAUSE_MS + 50);
        assertThat(p99(waits.stream().filter(wait -> !wait.isOvertaken()).map(wait -> wait.ms(wait.sentUs))))
                .isLessThan(twoSyncsMs + 50);
        assertThat(p99(waits.stream().map(wait -> wait.ms(wait.isOvertaken() ? wait.overtakenUs : wait.sentUs))))
                .as("the fallback is answered within two syncs")
                .isLessThan(twoSyncsMs + 50);
    }

    private static void assertFitted(SimulatedRun run, String by, boolean waitsForDisk, int syncMs) {
        assertThat(run.figure("/time_to_fit_by_source_ms/" + by + "/max"))
                .as(by)
                .isBetween(waitsForDisk ? syncMs / 2.0 : 0, waitsForDisk ? 2 * 1.5 * syncMs + 50 : syncMs / 2.0);
    }

    /** The answer to a fallback may just miss the sync of a request that is on its way, which then waits for a third. */
    private static void assertEachIsSettled(List<Wait> waits, double twoSyncsMs, int extraMs) {
        assertThat(waits)
                .allSatisfy(wait -> assertThat(wait.ms(wait.sentUs))
                        .isLessThan((wait.isOvertaken() ? 1.5 : 1) * twoSyncsMs + extraMs));
    }

    private static double p99(Stream<Double> values) {
        return percentiles().index(99).compute(values.toList());
    }

    private static List<Wait> waits(History history, IntPredicate sites) {
        return waits(history, sites, false);
    }

    /** With {@code untilDelivered}, an admission whose answer the network loses is settled all the same. */
    private static List<Wait> waits(History history, IntPredicate sites, boolean untilDelivered) {
        record Asked(int site, long viewer, long key) {}
        Map<Asked, Wait> waits = new HashMap<>();
        Map<Integer, Long> fallbacks = new HashMap<>();
        for (String part : history.parts()) {
            history.readPart(part, event -> {
                int site = event.getSite();
                long fallback = event.getDelivery().getDecisionsList().stream()
                        .map(Decision::getRecord)
                        .filter(SiteRecord::getEarly)
                        .mapToLong(SiteRecord::getVersion)
                        .reduce(event.getDelivery().getFallbackNumber(), Math::max);
                event.getDelivery().getDecisionsList().stream()
                        .filter(decision -> untilDelivered)
                        .flatMap(decision -> decision.getRecord().getChangesList().stream())
                        .forEach(change -> waits.computeIfPresent(
                                new Asked(site, change.getViewer(), change.getRequestKey()),
                                (asked, wait) -> wait.settled(event.getAtUs())));
                if (event.hasRequest()
                        && sites.test(site)
                        && event.getAtUs() >= history.window().getStartUs()) {
                    waits.put(
                            new Asked(
                                    site,
                                    event.getViewer(),
                                    event.getRequest().getMadeUnder()
                                            ^ event.getRequest().getId()),
                            new Wait(event.getRequest().getDueUs(), event.getAtUs(), 0, History.NEVER_US));
                } else if (fallback > fallbacks.getOrDefault(site, 0L)) {
                    fallbacks.put(site, fallback);
                    waits.replaceAll((asked, wait) -> asked.site == site ? wait.fellBack(event.getAtUs()) : wait);
                } else if (event.hasAnswer() && event.getAnswer().getOutcome() != Answer.Outcome.PENDING) {
                    waits.computeIfPresent(
                            new Asked(
                                    site,
                                    event.getViewer(),
                                    event.getAnswer().getMadeUnder()
                                            ^ event.getAnswer().getId()),
                            (asked, wait) -> wait.settled(event.getAtUs()));
                }
            });
        }
        return List.copyOf(waits.values());
    }

    /** @param overtakenUs the first fallback while it was open; 0 if there was none */
    private record Wait(long dueUs, long sentUs, long overtakenUs, long settledUs) {
        boolean isOvertaken() {
            return overtakenUs != 0;
        }

        double ms(long sinceUs) {
            return (settledUs - sinceUs) / 1e3;
        }

        Wait fellBack(long atUs) {
            return isOvertaken() || settledUs <= atUs ? this : new Wait(dueUs, sentUs, atUs, settledUs);
        }

        Wait settled(long atUs) {
            return new Wait(dueUs, sentUs, overtakenUs, Math.min(settledUs, atUs));
        }
    }
}
