package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.declaration;

import com.google.common.collect.Iterables;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.CohortRules;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LocalRefusal;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.TableTerms;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.protocol.vitals.SilentGroup;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.testing.Spoiler;

/** Every replica applies what a site writes. Whatever that is, it harms only that site. */
class BadSiteTest {
    private final TestCluster cluster = new TestCluster();
    private final WritingAgent bad = WritingAgent.owning(cluster, 0, 20);
    private final WritingAgent neighbour = WritingAgent.owning(cluster, TestCluster.SHARDS, 1);
    private long peerBytes;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 30));
    }

    static LongStream fewSeeds() {
        return LongStream.range(0, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void spoiledMessagesStopNoReplicaNowOrAtItsNextStart(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 1; round <= 120; round++) {
            FromSite.Builder message = soundMessage(round, random);
            FieldDescriptor body = Iterables.getLast(message.getAllFields().keySet());
            for (int times = random.nextInt(4); times > 0; times--) {
                if (message.getAppend().getStepsCount() > 0 && random.nextInt(4) != 0) {
                    message.getAppendBuilder()
                            .setSteps(
                                    0,
                                    Spoiler.spoil(
                                                    Steps.parse(
                                                            message.getAppend().getSteps(0)),
                                                    random)
                                            .toByteString());
                } else if (random.nextInt(4) != 0) {
                    message.setField(body, Spoiler.spoil((Message) message.getField(body), random));
                } else {
                    message = Spoiler.spoil(message.build(), random).toBuilder().setSite(bad.site);
                }
            }
            bad.sendToAll(message);
            cluster.run(20);
            goOnFromWhatIsStored(random);
            assertThat(cluster.reply(0, 0, Query.newBuilder().setOverview(Page.getDefaultInstance()))
                            .getStatesCount())
                    .isEqualTo(2);
        }
        assertThat(counted("records_applied_total")).isPositive();

        assertThat(counted("records_rejected_total")).isZero();
        assertNeighbourIsServed();
        SiteSnapshot stored =
                cluster.read(0, 0, site -> TestCluster.rebuilt(site).end().snapshot());

        cluster.replace(0);
        cluster.controllers.forEach(Machine::restart);
        cluster.await("the restart", () -> cluster.isReady(3));
        cluster.run(2_000);
        assertNeighbourIsServed();
        cluster.controllers.subList(0, 3).forEach(Machine::kill);
        assertThat(cluster.<SiteSnapshot>read(
                                3, 0, site -> TestCluster.rebuilt(site).end().snapshot())
                        .getViewerList())
                .isEqualTo(stored.getViewerList());
    }

    @Test
    void aHugeRecordIsRefusedBeforeItIsProposed() {
        long bytesBefore = peerBytes();
        SiteRecord.Builder huge =
                bad.next().addChanges(WritingAgent.joining(21, 1).setDevice("x".repeat(8 << 20)));
        assertThat(bad.store(Steps.of(huge.build())).getDetail()).contains("it has over");
        assertNeighbourIsServed();
        assertThat(peerBytes() - bytesBefore).isLessThan(1 << 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWouldFillTheHeapIsRefusedUnread(boolean byItsRows) {
        SiteRecord.Builder huge = byItsRows
                ? bad.next().addAllChanges(Collections.nCopies(1 << 20, Change.getDefaultInstance()))
                : bad.next().addChanges(WritingAgent.joining(21, 1).setDevice("x".repeat(20 << 20)));

        assertThat(bad.ask(
                                bad.append(Steps.of(huge.build())),
                                message -> !message.getError().isEmpty())
                        .getError())
                .contains("too large");
        assertThat(counted("steps_rejected_total")).isZero();
        assertNeighbourIsServed();
    }

    @Test
    void moreLinksGiveASiteNoMoreRoom() {
        List<WritingAgent> links =
                Stream.generate(() -> new WritingAgent(cluster, 0)).limit(5).toList();
        links.forEach(link -> IntStream.range(0, 10_000).forEach(unused -> link.send(link.append())));
        assertNeighbourIsServed();
        cluster.run(1_000);

        assertThat(counted("messages_throttled_total")).isGreaterThan(30_000);
    }

    @ParameterizedTest
    @MethodSource("fewSeeds")
    void largeAndSpoiledAppendsOnManyLinksDelayNoNeighbour(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<WritingAgent> links =
                Stream.generate(() -> new WritingAgent(cluster, 0)).limit(4).toList();
        for (int round = 1; round <= 8; round++) {
            int bytes = 1 << random.nextInt(16, 22);
            ChainStep step = switch (random.nextInt(4)) {
                case 0 -> bad.opening(bytes / 64);
                case 1 ->
                    Steps.of(bad.next()
                            .addAllRefusals(Collections.nCopies(bytes / 8, Refusal.getDefaultInstance()))
                            .build());
                case 2 ->
                    Steps.of(bad.next()
                            .setBudget(bad.budget().toBuilder().setLinkMonitor("x".repeat(bytes)))
                            .build());
                default ->
                    Steps.of(bad.next()
                            .addAllChanges(LongStream.rangeClosed(1, bytes / 64)
                                    .mapToObj(viewer ->
                                            WritingAgent.joining(viewer, 1).build())
                                    .toList())
                            .build());
            };
            FromSite.Builder message = bad.append(random.nextBoolean() ? step : Spoiler.spoil(step, random));
            for (int copies = random.nextInt(1, 24); copies > 0; copies--) {
                links.get(copies % links.size())
                        .sendTo(random.nextInt(4) == 0 ? bad.follower() : bad.leader(), message);
            }
            assertNeighbourIsServed();
            assertNeighbourIsServed();
            goOnFromWhatIsStored(random);
        }

        assertThat(counted("messages_shed_total") + counted("records_rejected_total"))
                .isZero();
        neighbour.open(5);
        assertThat(cluster.ledger(0, neighbour.site).size()).isEqualTo(5);
    }

    @Test
    void aFloodIsHeldToTheSitesRateAndDelaysNoNeighbour() {
        long bytesBefore = peerBytes();
        long startMs = cluster.world.nowMs();
        for (int burst = 0; burst < 30; burst++) {
            for (int record = 0; record < 10; record++) {
                bad.deliveredVersion = bad.version;
                bad.send(bad.append(Steps.of(bad.next()
                        .setBudget(bad.budget().toBuilder().setLinkMonitor("x".repeat(200_000)))
                        .build())));
            }
            assertNeighbourIsServed();
        }
        long allowedBytes = (2L << 20) * (cluster.world.nowMs() - startMs + 4_000) / 1_000;
        assertThat((peerBytes() - bytesBefore) / 2)
                .as("to each follower, of 60 MB")
                .isBetween(allowedBytes / 2, allowedBytes + (1 << 20));
        assertThat(counted("messages_shed_total")).isZero();
    }

    @Test
    void aLargeSitesTwentyReadingsASecondAreNoFlood() {
        WritingAgent large = WritingAgent.owning(cluster, 1, 80_000);
        for (int reading = 0; reading < 200; reading++) {
            large.deliveredVersion = large.version;
            large.send(large.append(Steps.of(large.next()
                    .setBudget(large.budget().toBuilder().setLinkKbps(900_000 + reading))
                    .build())));
            cluster.run(50);
        }

        assertThat(counted("messages_throttled_total")).isZero();
        assertThat(large.store().getStoredVersion()).isEqualTo(large.version);
    }

    @Test
    void aFloodOfSmallMessagesFillsNoInbox() {
        IntStream.range(0, 50_000).forEach(unused -> bad.send(bad.append()));
        assertNeighbourIsServed();
        cluster.run(1_000);
        assertThat(counted("messages_throttled_total")).isGreaterThan(30_000);
    }

    @Test
    void aSiteIsGrantedAtMostThirtyTimesAMinute() {
        for (int claim = 0; claim < 1_200; claim++) {
            bad.send(bad.newClaim());
            cluster.run(50);
        }
        assertThat(bad.grant.getOwner().getEpoch())
                .as("with a minute's worth saved up")
                .isBetween(55L, 62L);
    }

    @Test
    void itIsOpenedAtMostSixtyTimesAMinuteUnderOneGrant() {
        for (int opening = 0; opening < 1_200; opening++) {
            bad.version =
                    cluster.read(0, 0, site -> TestCluster.rebuilt(site).end().version());
            bad.deliveredVersion = bad.version;
            bad.send(bad.append(bad.opening(1)));
            cluster.run(50);
        }

        assertThat(bad.version - bad.grant.getFirstVersion())
                .as("with a minute's worth saved up")
                .isBetween(110L, 130L);
    }

    @Test
    void aSiteCanMakeUpNoDeclaration() {
        cluster.declare(0, 0, declaration(1, 50_000).setCall(1));
        cluster.declare(0, neighbour.site, declaration(2, 0).setCall(2));
        Declaration genuine = bad.declared.getDeclarations(0);
        Declaration forged =
                genuine.toBuilder().setSequence(9).setKbps(900_000).setCall(9).build();

        for (Declaration offered : List.of(forged, neighbour.declared.getDeclarations(0))) {
            FromSite.Builder claim =
                    bad.newClaim().setTableTerms(TableTerms.newBuilder().addDeclarations(offered));
            claim.getClaimBuilder().setKnownRevision(1_000);
            assertThat(bad.ask(claim, ToSite::hasGrant).getGrant().getDeclared().getDeclarationsList())
                    .containsExactly(genuine);
        }
        bad.store(Steps.of(bad.opening(20).getOpening().toBuilder()
                .setBudget(bad.budget().toBuilder().setDeclarations(0, forged))
                .build()));
        bad.deliver();

        assertThat(cluster.<Collection<Declaration>>read(0, 0, SiteView::declared))
                .containsExactly(genuine);
        assertThat(cluster.read(0, 0, SiteView::dueBudget).getDeclarationsList())
                .as("what a backup reads")
                .containsExactly(genuine);
    }

    private FromSite.Builder soundMessage(int round, SplittableRandom random) {
        return switch (random.nextInt(10)) {
            case 0 -> bad.newClaim();
            case 1 -> bad.append(bad.opening(random.nextInt(30)));
            case 2 ->
                bad.header()
                        .setSummary(bad.summary
                                .clone()
                                .addVitals(NodeVitals.newBuilder()
                                        .addConcerns(Concern.newBuilder()
                                                .addDarkViewers(1)
                                                .addSilentGroups(SilentGroup.newBuilder()
                                                        .setChannel(2)
                                                        .setKbps(WritingAgent.KBPS))))
                                .addLocalRefusals(LocalRefusal.newBuilder().setNumber(round)));
            case 3 ->
                bad.header()
                        .setHello(SiteHello.getDefaultInstance())
                        .setTableTerms(TableTerms.newBuilder().addAllDeclarations(bad.declared.getDeclarationsList()));
            case 4 -> {
                var unused = cluster.send(0, 0, declaration(round, 100_000 + round));
                cluster.run(10);
                yield bad.append(Steps.of(bad.next().setBudget(bad.budget()).build()));
            }
            case 5 ->
                bad.append(Steps.of(bad.next()
                        .setEarly(true)
                        .setBudget(bad.budget().toBuilder().setLinkKbps(9_500))
                        .setCohorts(CohortRules.newBuilder()
                                .addDeviceNames("tv")
                                .addChannel(2)
                                .addKbps(WritingAgent.KBPS)
                                .addRuleCount(1)
                                .addCohort(Priorities.rank(Priority.STANDARD))
                                .addOutcome(0)
                                .addToKbps(400)
                                .addToAddress(1)
                                .addToSource(0))
                        .build()));
            default -> bad.append(bad.join(1 + random.nextInt(40), 1 + random.nextInt(10)));
        };
    }

    private void goOnFromWhatIsStored(SplittableRandom random) {
        Owner granted = cluster.read(0, 0, SiteView::owner);
        bad.version = cluster.read(0, 0, site -> TestCluster.rebuilt(site).end().version());
        bad.clockId = granted.getClockId();
        if (!cluster.read(0, 0, site -> TestCluster.rebuilt(site).end().owner()).equals(granted) || !bad.owns()) {
            cluster.run(2_000);
            bad.open(20);
        }
        bad.deliveredVersion = random.nextInt(3) == 0 ? bad.deliveredVersion : bad.version;
    }

    private void assertNeighbourIsServed() {
        long startMs = cluster.world.nowMs();
        assertThat(neighbour.store(neighbour.join(neighbour.version, 1)).getStoredVersion())
                .isEqualTo(neighbour.version);
        assertThat(cluster.world.nowMs() - startMs).as("simulated ms").isLessThan(100);
    }

    private long counted(String name) {
        return IntStream.range(0, 3)
                .mapToLong(id -> cluster.operator(id).counters().get(name))
                .sum();
    }

    /** Between controllers, from the first call on. */
    private long peerBytes() {
        cluster.world.network().tapFrames((from, to, frame) -> {
            peerBytes += cluster.controllers.contains(from) && cluster.controllers.contains(to) ? frame.length : 0;
            return frame;
        });
        return peerBytes;
    }

    @Test
    void norCanItEndOneBesideAnotherThatItHandsBack() {
        cluster.declare(
                0,
                0,
                declaration(1, 50_000).setExpiresWallMs(cluster.operator(0).expiryAfter(3_600_000)));
        cluster.run(500);
        SimDisk.Copy[] old = cluster.controllers.stream()
                .map(machine -> machine.disk().copy())
                .toArray(SimDisk.Copy[]::new);
        cluster.declare(0, 0, declaration(1, 90_000).setSource("works"));
        List<Declaration> genuine = bad.declared.getDeclarationsList();
        cluster.restartWith(old);
        cluster.run(5_000);

        TableTerms.Builder table = TableTerms.newBuilder().addAllDeclarations(genuine);
        table.getDeclarationsBuilder(0).setWithdrawn(true);
        bad.sendToAll(bad.header().setHello(SiteHello.getDefaultInstance()).setTableTerms(table));
        cluster.run(1_000);

        assertThat(cluster.read(0, 0, SiteView::dueBudget).getDeclarationsList())
                .isEqualTo(genuine);
    }
}
