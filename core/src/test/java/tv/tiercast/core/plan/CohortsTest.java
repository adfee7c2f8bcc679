package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.Seeds;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.draft.BarredRises;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.CohortRoster;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SilentViewerClaims;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/**
 * Crowded sites, where many viewers are alike. Each record must equal that of a twin planner, which reads every viewer afresh
 * and seats it alone. {@code -Dseeds=N -Dseed=FIRST} plays other seeds.
 */
class CohortsTest {

    private static final long FIRST = Long.getLong("seed", 0);
    private static final long SEEDS = Long.getLong("seeds", 60);
    private static final int STEPS = 300;
    private static final String[] DEVICES = {"tv", "tv", "tv", "tablet", "phone"};
    private static final int[] LINKS = {
        TestSite.FAST,
        TestSite.FAST,
        TestSite.FAST,
        LinkState.NONE,
        LinkState.LAPSED,
        LinkState.of(LinkState.NO_CEILING, 4_000),
        LinkState.of(800, 0, LinkState.LOSSY),
        LinkState.of(2_500, 0),
        LinkState.of(2_600, 0, LinkState.TRIAL),
        LinkState.of(2_500, 0, LinkState.THIN),
        LinkState.of(4_500, 0, LinkState.UNPROVEN)
    };

    @Test
    void cohortsDecideAsSingleViewersDo() {
        LongAdder crowdsMoved = new LongAdder();

        assertThat(Seeds.findings(FIRST, SEEDS, seed -> crowdsMoved.add(new Twins(seed).play())))
                .isEmpty();
        assertThat(crowdsMoved.sum()).isGreaterThan(5 * SEEDS);
    }

    /** Few mistakes in a roster change a decision at once, so another one follows the site and is checked slot by slot. */
    private static final class RosterWatch {
        final Measurements measurements = new Measurements();
        final CohortRoster roster;
        private final Lineup lineup;

        RosterWatch(Lineup lineup) {
            this.lineup = lineup;
            roster = new CohortRoster(lineup, true);
        }

        void check(Ledger ledger) {
            roster.noteChanges(ledger, measurements.takeChanges(ledger.size()));
            Draft kept = new Draft(ledger, lineup, measurements.asSource(true, 0), roster, new BarredRises());
            Draft fresh = new Draft(
                    ledger, lineup, measurements.asSource(true, 0), new CohortRoster(lineup, false), new BarredRises());
            int viewers = 0;
            for (Ladder ladder : lineup.ladders()) {
                ChannelAudience audience = new ChannelAudience(kept, ladder);
                for (int i = 0; i < audience.size(); i++) {
                    viewers += audience.seat(i).viewers();
                }
            }
            assertThat(viewers).isEqualTo(ledger.size());
            kept = new Draft(ledger, lineup, measurements.asSource(true, 0), roster, new BarredRises());
            for (int slot = 0; slot < ledger.size(); slot++) {
                assertThat(traitsOf(kept, kept.standInAt(slot)))
                        .isEqualTo(traitsOf(fresh, fresh.seatOf(ledger.viewer(slot))));
            }
        }

        private List<?> traitsOf(Draft draft, Seat seat) {
            Ladder ladder = lineup.ladder(seat.channel);
            Preference preference = draft.classify(seat, ladder);
            boolean claims = SilentViewerClaims.keepsClaim(draft, seat);
            return List.of(
                    seat.channel,
                    seat.rank,
                    seat.kbps(),
                    seat.knowsGoal(),
                    preference.usable(),
                    seat.wish().usable(),
                    seat.wish().penalty(seat.heldTier()),
                    claims ? draft.wishWithoutCeiling(seat, ladder).options() : -1);
        }
    }

    private static final class Twins {
        private final SplittableRandom random;
        private final FuzzMix mix;
        private final TestSite site;
        private final SitePlanner twin = new SitePlanner(SitePlanner.Shortcuts.NO_COHORTS);
        private final Measurements twinsMeasurements = new Measurements();
        private final RosterWatch watch;
        private final int crowd;
        private final Survey.Builder listing = Survey.newBuilder().setFull(true);
        private long nextViewer = 1;

        Twins(long seed) {
            random = new SplittableRandom(seed);
            mix = seed % 3 == 0 ? FuzzMix.WOBBLE : seed % 3 == 1 ? FuzzMix.RIDES : FuzzMix.DEFAULT;
            crowd = 30 + random.nextInt(150);
            site = new TestSite(mix.lineup(seed), 1_000_000);
            site.planner = new SitePlanner();
            watch = new RosterWatch(site.lineup);
            survey();
        }

        /** Returns how many records moved a crowd. */
        long play() {
            while (site.ledger.size() < crowd && nextViewer < 4L * crowd) {
                plan(Work.of(List.of(request(nextViewer++))));
            }
            for (int step = 0; step < STEPS; step++) {
                step(random.nextInt(40));
            }
            return site.records.stream()
                    .filter(record -> record.getChangesCount() > 10)
                    .count();
        }

        private void step(int kind) {
            if (kind < 22) {
                plan(Work.of(requests()));
            } else if (kind < 36) {
                for (int count = random.nextInt(6); count > 0; count--) {
                    listing.addViewer(anyViewer()).addLink(anyLink());
                }
                site.nowMs += kind == 22 ? 60_000 : 1_000;
                survey();
                plan(Work.NONE);
            } else if (kind < 38) {
                int channels = site.lineup.ladders().size();
                plan(Work.of(Budgets.of(random.nextInt(4) == 0 ? 1_000_000 : mix.budgetKbps(random, crowd, channels))));
            } else if (kind == 38) {
                site.nowMs += Measurements.MAX_AGE_MS;
            } else {
                Ledger delivered = new Ledger(site.ledger);
                plan(Work.of(requests()));
                site.voidTo(delivered);
                watch.roster.noteChanges(site.ledger, null);
            }
        }

        /** The site may be some records behind, or even go back. */
        private void survey() {
            long behind = random.nextInt(3) == 0 ? random.nextInt(4) : 0;
            listing.setOldestMeasurementMs(site.nowMs - 1_000)
                    .setSurveyedVersion(Math.max(0, site.ledger.version() - behind));
            site.measurements.accept(0, listing.build());
            twinsMeasurements.accept(0, listing.build());
            watch.measurements.accept(0, listing.build());
            listing.clearFull().clearViewer().clearLink();
        }

        private void plan(Work work) {
            SiteRecord.Builder expected = twin.plan(site.ledger, site.lineup, twinsMeasurements, work, site.nowMs);
            if (random.nextBoolean()) {
                watch.check(site.ledger);
            }
            Ledger before = new Ledger(site.ledger);
            SiteRecord record = site.commit(work);
            if (record != null) {
                watch.roster.noteRecord(before, record);
            }
            assertThat(contentOf(record == null ? null : record.toBuilder())).isEqualTo(contentOf(expected));
            if (!site.unsettled(work).isEmpty()) {
                plan(Work.of(site.unsettled(work)));
            }
        }

        private List<SiteRequest> requests() {
            List<SiteRequest> requests = new ArrayList<>();
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                int kind = random.nextInt(4);
                long viewer = kind == 0 ? nextViewer++ : anyViewer();
                if (requests.stream().noneMatch(request -> request.getViewer() == viewer)) {
                    requests.add(kind == 1 ? site.leaving(viewer) : request(viewer));
                }
            }
            return requests;
        }

        private SiteRequest request(long viewer) {
            int link = anyLink();
            listing.addViewer(viewer).addLink(link);
            int channels = site.lineup.ladders().size();
            int channel = 1 + Math.min(random.nextInt(channels), random.nextInt(channels));
            Priority priority = Priority.forNumber(1 + random.nextInt(4));
            return site.request(viewer, channel, DEVICES[random.nextInt(DEVICES.length)], priority, link);
        }

        private long anyViewer() {
            return site.ledger.size() == 0 ? nextViewer++ : site.ledger.viewer(random.nextInt(site.ledger.size()));
        }

        private int anyLink() {
            return LINKS[random.nextInt(LINKS.length)];
        }

        /** Whatever the order of its viewers. */
        private static List<?> contentOf(SiteRecord.Builder record) {
            return record == null
                    ? List.of()
                    : List.of(
                            Set.copyOf(record.getChangesList()),
                            Set.copyOf(record.getNewClaimsList()),
                            Set.copyOf(record.getLapsedClaimsList()),
                            record.clearChanges()
                                    .clearNewClaims()
                                    .clearLapsedClaims()
                                    .clearWallMs()
                                    .build());
        }
    }
}
