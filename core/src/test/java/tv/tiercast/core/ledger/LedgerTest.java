package tv.tiercast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.core.ledger.RejectedRecordException.Kind;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

class LedgerTest {
    private static final int[] RATES = {0, 400, 800, 1500, 4500};

    private record Place(
            int channel, int kbps, Priority priority, String device, long requestKey, long number, Reason reason) {}

    private Ledger ledger = new Ledger(7);

    static LongStream seeds() {
        return LongStream.range(0, 30);
    }

    @Test
    void leavesAreRememberedThroughCopiesUntilTheirTimeIsUp() {
        Change.Builder gone = Change.newBuilder().setGone(true);
        ledger.apply(next().setWallMs(1_000)
                .addChanges(gone.setViewer(1).setRequestKey(11).setReason(Reason.LEFT))
                .addChanges(gone.setViewer(2).setRequestKey(12).setReason(Reason.EXPIRED))
                .build());
        ledger = new Ledger(Ledger.fromSnapshot(ledger.snapshot()));
        ledger.apply(next().setWallMs(1_000 + RecentByViewer.LIFE_MS).build());
        assertThat(ledger.departures().keyOf(1)).isEqualTo(11);
        assertThat(ledger.departures().keyOf(2)).isZero();

        ledger.apply(next().setWallMs(1_001 + RecentByViewer.LIFE_MS).build());
        assertThat(ledger.departures().keyOf(1)).isZero();
    }

    @Test
    void aCopyAndItsOriginalGainAndLoseViewersApart() {
        ledger.apply(next().addChanges(join(1, 0)).addChanges(join(2, 0)).build());
        Ledger untouched = new Ledger(ledger);
        Ledger grown = new Ledger(ledger);
        SiteRecord.Builder crowd = next();
        LongStream.range(3, 40).forEach(viewer -> crowd.addChanges(join(viewer, 0)));
        grown.apply(crowd.build());
        ledger.apply(next().addChanges(Change.newBuilder().setViewer(1).setGone(true))
                .build());

        assertThat(ledger.snapshot().getViewerList()).containsExactly(2L);
        assertThat(untouched.snapshot().getViewerList()).containsExactly(1L, 2L);
        assertThat(grown.size()).isEqualTo(39);
        assertThat(untouched.slotOf(ledger, 0)).isEqualTo(1);
        assertThat(ledger.slotOf(untouched, 0)).isEqualTo(Ledger.NONE);
    }

    @Test
    void roomThatIsKeptForARefusalOutlastsANewNumberButNotANewRequest() {
        Change.Builder place = Change.newBuilder()
                .setViewer(1)
                .setChannel(1)
                .setKbps(400)
                .setRequestKey(11)
                .setPriority(Priority.STANDARD)
                .setDevice("tv");
        ledger.apply(next().setBudget(Budgets.of(500)).addChanges(place).build());
        SiteRecord.Builder refusal = next();
        refusal.getHoldsBuilder().setNowMs(1_000);
        refusal.addRefusalsBuilder()
                .setViewer(1)
                .setChannel(2)
                .setReason(Reason.BUDGET)
                .setPriority(Priority.STANDARD);
        ledger.apply(refusal.build());

        ledger.apply(next().addChanges(place).build());
        assertThat(ledger.holds().reservationsAt(1_000)).hasSize(1);

        ledger.apply(next().addChanges(place.setRequestKey(12)).build());
        assertThat(ledger.holds().reservationsAt(1_000)).isEmpty();
    }

    @Test
    void aLedgerSaysWhenItHasNoRoomForMoreLeaves() {
        SiteRecord.Builder record = next();
        for (int viewer = 1; viewer <= Departures.MAX_SIZE + 1; viewer++) {
            record.addIdleLeavesBuilder().setViewer(viewer).setRequestKey(viewer);
        }
        assertThat(ledger.departures().isFull()).isFalse();
        ledger.apply(record.build());

        assertThat(ledger.departures().isFull()).isTrue();
        assertThat(ledger.departures().keyOf(1)).isZero();
        assertThat(ledger.departures().keyOf(2)).isEqualTo(2);
    }

    @Test
    void aSnapshotKeepsSourcesAndHasNoColumnForThemUnlessThereAreSome() {
        Change.Builder join =
                Change.newBuilder().setChannel(1).setPriority(Priority.BASIC).setDevice("tv");
        ledger.apply(next().setBudget(Budgets.of(9000))
                .addChanges(join.setViewer(1).setKbps(400))
                .build());
        assertThat(ledger.snapshot().getSourceList()).isEmpty();

        ledger.apply(next().addChanges(join.setViewer(2).setKbps(800).setSource(0xC0000201))
                .build());
        Ledger copy = Ledger.fromSnapshot(ledger.snapshot());

        assertThat(copy.source(copy.slotOf(1))).isZero();
        assertThat(copy.source(copy.slotOf(2))).isEqualTo(0xC0000201);
    }

    /** Against a map that holds the same, through records that fit, records that do not, and snapshots. */
    @ParameterizedTest
    @MethodSource("seeds")
    void followsAPlainModel(long seed) {
        Random random = new Random(seed);
        Map<Long, Place> model = new HashMap<>();
        int rejected = 0;
        for (int step = 0; step < 200; step++) {
            Map<Long, Place> next = new HashMap<>(model);
            SiteRecord.Builder builder = next();
            random.longs(random.nextInt(12), 1, 60)
                    .distinct()
                    .forEach(viewer -> builder.addChanges(change(random, viewer, next)));
            long budgetKbps = Math.max(0, load(next) + random.nextInt(4) - 1);
            SiteRecord record = builder.setBudget(Budgets.of(budgetKbps)).build();

            assertThat(ledger.loadAfter(List.of(record))).isEqualTo(load(next));
            if (load(next) > budgetKbps) {
                assertRejected(Kind.OVER_BUDGET, record);
                rejected++;
            } else {
                ledger.apply(record);
                model = next;
            }
            if (random.nextInt(20) == 0) {
                ledger = Ledger.fromSnapshot(ledger.snapshot());
            }
            assertHolds(model);
        }
        assertThat(rejected).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void foreseesTheLoadAfterSeveralRecords(long seed) {
        Random random = new Random(seed);
        Map<Long, Place> model = new HashMap<>();
        for (int batch = 0; batch < 40; batch++) {
            List<SiteRecord> records = new ArrayList<>();
            for (int i = 1; i <= 4; i++) {
                SiteRecord.Builder builder = next().setVersion(ledger.version() + i);
                random.longs(random.nextInt(12), 1, 20)
                        .distinct()
                        .forEach(viewer -> builder.addChanges(change(random, viewer, model)));
                records.add(builder.setBudget(Budgets.of(load(model))).build());
                assertThat(ledger.loadAfter(records)).isEqualTo(load(model));
            }
            ledger.applyAll(records);
            assertThat(ledger.loadKbps()).isEqualTo(load(model));
        }
    }

    @Test
    void rejectsWrongRecordsWithoutEffect() {
        ledger.apply(next().setBudget(Budgets.of(1000)).addChanges(join(1, 400)).build());

        assertRejected(Kind.WRONG_VERSION, next().setVersion(1).build());
        assertRejected(Kind.WRONG_VERSION, next().setVersion(3).build());
        assertRejected(Kind.MALFORMED, next().setSite(8).build());
        assertRejected(
                Kind.MALFORMED,
                next().addChanges(join(2, 400)).addChanges(join(2, 400)).build());
        assertRejected(
                Kind.MALFORMED,
                next().addChanges(join(1, 400)).addChanges(join(1, 400)).build());
        assertRejected(
                Kind.MALFORMED, next().addChanges(join(2, 400).clearPriority()).build());
        assertRejected(
                Kind.MALFORMED, next().addChanges(join(2, 400).setChannel(0)).build());
        assertRejected(Kind.MALFORMED, next().addChanges(join(2, -400)).build());
        assertRejected(Kind.OVER_BUDGET, next().setBudget(Budgets.of(399)).build());
    }

    @Test
    void appliesSeveralRecordsOrNone() {
        SiteRecord first =
                next().setBudget(Budgets.of(1000)).addChanges(join(1, 400)).build();
        SiteRecord.Builder second = next().setVersion(2).addChanges(join(2, 800));

        assertThatThrownBy(() -> ledger.applyAll(List.of(first, second.build())))
                .hasMessageContaining("1200 kbit/s");
        assertThat(ledger.version()).isZero();

        ledger.applyAll(
                List.of(first, second.addChanges(join(1, 800).clearPriority()).build()));
        assertThat(ledger.loadKbps()).isEqualTo(800);
    }

    @Test
    void aNewOwnerCountsItsRequestsFromNothing() {
        ledger.apply(next().setThroughSeq(9).build());
        ledger.apply(next().build());
        assertThat(ledger.throughSeq()).isEqualTo(9);

        ledger.apply(next().setOwner(Owner.newBuilder().setEpoch(2)).build());
        assertThat(ledger.throughSeq()).isZero();
    }

    @Test
    void aCaptureOutlivesLaterRecords() {
        ledger.apply(next().setBudget(Budgets.of(1000)).addChanges(join(1, 400)).build());
        SiteSnapshot before = ledger.snapshot();
        LedgerImage image = ledger.capture();

        ledger.apply(next().addChanges(join(1, 800).setDevice("phone")).build());
        assertThat(image.toSnapshot()).isEqualTo(before);
    }

    @Test
    void rejectsWrongSnapshots() {
        ledger.apply(next().setBudget(Budgets.of(1000))
                .addChanges(join(1, 400))
                .addChanges(join(2, 400))
                .build());
        SiteSnapshot good = ledger.snapshot();

        for (SiteSnapshot.Builder wrong : List.of(
                good.toBuilder().addViewer(3),
                good.toBuilder().setViewer(1, 1),
                good.toBuilder().setPriority(0, 5),
                good.toBuilder().setDevice(0, 1),
                good.toBuilder().setKbps(0, 800))) {
            assertThatThrownBy(() -> Ledger.fromSnapshot(wrong.build())).isInstanceOf(RejectedRecordException.class);
        }
    }

    private SiteRecord.Builder next() {
        return SiteRecord.newBuilder().setSite(7).setVersion(ledger.version() + 1);
    }

    private static Change.Builder join(long viewer, int kbps) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(1)
                .setKbps(kbps)
                .setPriority(Priority.BASIC)
                .setDevice("tv");
    }

    private Change.Builder change(Random random, long viewer, Map<Long, Place> model) {
        if (random.nextInt(4) == 0) {
            model.remove(viewer);
            return Change.newBuilder().setViewer(viewer).setGone(true);
        }
        Change.Builder change = Change.newBuilder()
                .setViewer(viewer)
                .setChannel(1 + random.nextInt(6))
                .setKbps(RATES[random.nextInt(RATES.length)])
                .setReasonValue(1 + random.nextInt(8));
        Place was = model.get(viewer);
        if (was == null || random.nextBoolean()) {
            change.setPriorityValue(1 + random.nextInt(4))
                    .setDevice("d" + random.nextInt(3))
                    .setRequestKey(random.nextLong());
            was = new Place(
                    0, 0, change.getPriority(), change.getDevice(), change.getRequestKey(), 0, Reason.REQUESTED);
        }
        model.put(
                viewer,
                new Place(
                        change.getChannel(),
                        change.getKbps(),
                        was.priority,
                        was.device,
                        was.requestKey,
                        ledger.version() + 1,
                        change.getReason()));
        return change;
    }

    private static long load(Map<Long, Place> model) {
        return model.values().stream()
                .map(place -> List.of(place.channel, place.kbps))
                .distinct()
                .mapToLong(group -> group.get(1))
                .sum();
    }

    /** Reads the ledger through its groups, so that their lists and counts are checked too. */
    private void assertHolds(Map<Long, Place> model) {
        Map<Long, Place> found = new HashMap<>();
        Groups groups = ledger.groups();
        for (int channel : groups.channels()) {
            for (int group = groups.first(channel); group != Ledger.NONE; group = groups.next(group)) {
                List<Integer> ranks = new ArrayList<>();
                for (int slot = groups.firstMember(group); slot != Ledger.NONE; slot = ledger.nextMember(slot)) {
                    assertThat(ledger.slotOf(ledger.viewer(slot))).isEqualTo(slot);
                    ranks.add(ledger.rank(slot));
                    found.put(
                            ledger.viewer(slot),
                            new Place(
                                    channel,
                                    groups.kbps(group),
                                    ledger.priority(slot),
                                    ledger.device(slot),
                                    ledger.requestKey(slot),
                                    ledger.number(slot),
                                    ledger.reason(slot)));
                }
                assertThat(ranks).hasSize(groups.members(group));
                assertThat(ranks.stream().min(Integer::compare)).hasValue(groups.topRank(group));
            }
        }
        assertThat(found).isEqualTo(model).hasSize(ledger.size());
        assertThat(ledger.loadKbps()).isEqualTo(load(model));
        assertThat(model.values().stream().filter(place -> place.kbps == 0)).hasSize(ledger.parked());
    }

    private void assertRejected(Kind kind, SiteRecord record) {
        SiteSnapshot before = ledger.snapshot();
        assertThatThrownBy(() -> ledger.apply(record))
                .isInstanceOfSatisfying(
                        RejectedRecordException.class, e -> assertThat(e.kind()).isEqualTo(kind));
        assertThat(ledger.snapshot()).isEqualTo(before);
    }
}
