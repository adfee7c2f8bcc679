package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.controller.TestCluster.BASE_KBPS;
import static tv.tiercast.controller.TestCluster.declaration;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.FindViewer;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Replies;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;

/** What controllers answer and show for a site. */
class SiteQueriesTest {
    private static final Query.Builder COPY = Query.newBuilder().setCopy(1).setAskOwner(true);

    private final TestCluster cluster = new TestCluster();
    private final WritingAgent agent = WritingAgent.owning(cluster, 1, 20);

    @Test
    void aCopyForDecidingHasAViewerWhoseAdmissionIsOnlyStored() throws Exception {
        agent.store(agent.join(21, 15));
        SiteCopy copy = cluster.reply(0, 1, COPY.clone().setAsStored(true)).getCopy();
        assertThat(copy.getLedger().getViewerList()).hasSize(21).contains(21L);
        assertThat(copy.getLinksList()).hasSize(21);
        assertThat(copy.getLedger().getUnconfirmedList()).isEmpty();
    }

    @Test
    void aStoredMoveIsShownAsUnconfirmedAndLeavesNoTraceOnceVoided() throws Exception {
        agent.store(agent.join(21, 15));
        SiteCopy copy = cluster.reply(0, 1, COPY).getCopy();
        assertThat(copy.getLedger().getViewerList()).doesNotContain(21L);
        assertThat(copy.getLedger().getUnconfirmedList())
                .extracting(Change::getViewer)
                .containsExactly(21L);
        assertThat(copy.getState().getCommittedKbps()).isEqualTo(10 * WritingAgent.KBPS);
        assertThat(story(21))
                .singleElement()
                .matches(event -> event.getVersion() > copy.getLedger().getVersion());

        agent.store(Steps.of(agent.next().setParent(agent.deliveredVersion).build()));
        agent.deliver();
        assertThat(cluster.reply(0, 1, COPY).getCopy().getLedger().getUnconfirmedList())
                .isEmpty();
        assertThat(story(21)).isEmpty();
    }

    @Test
    void aStoredMoveThatALaterRecordTakesBackIsStillUnconfirmed() throws Exception {
        SiteSnapshot before = cluster.reply(0, 1, COPY).getCopy().getLedger();
        long zapper = before.getViewer(0);
        Change.Builder leave = Change.newBuilder().setViewer(21).setGone(true).setReason(Reason.EXPIRED);
        agent.store(agent.join(21, 15), agent.join(zapper, 15));
        agent.store(Steps.of(agent.next().addChanges(leave).build()), agent.join(zapper, before.getChannel(0)));

        assertThat(cluster.reply(0, 1, COPY).getCopy().getLedger().getUnconfirmedList())
                .extracting(Change::getViewer, Change::getChannel, Change::getGone)
                .containsExactly(tuple(21L, 0, true), tuple(zapper, before.getChannel(0), false));
    }

    @Test
    void aDeclarationIsInForceOnlyOnceItIsStoredDeliveredAndSaved() {
        var outcome = cluster.send(agent.follower(), 1, declaration(1, 50_000));
        cluster.run(10);
        assertThat(agent.sendersOf(message -> message.getDeclared().getDeclarationsCount() == 1))
                .containsExactlyInAnyOrder(0, 1, 2);
        agent.store(Steps.of(agent.next().setBudget(agent.budget()).build()));
        agent.deliveredVersion = agent.version;
        agent.store();
        cluster.run(100);
        assertThat(outcome).isNotDone();

        agent.deliver();
        assertThat(cluster.await(outcome).get(0))
                .extracting(DeclarationOutcome::getState, DeclarationOutcome::getVersion)
                .containsExactly(State.IN_FORCE, agent.version);
    }

    @Test
    void aPendingCutBindsTheLogAndStandsBesideTheBudgetInForce() throws Exception {
        DeclarationOutcome outcome = cluster.declare(0, 1, declaration(1, 4_000));
        assertThat(outcome.getState()).isEqualTo(State.PENDING);
        assertThat(List.of(outcome.getBudgetKbps(), outcome.getCommittedKbps())).containsExactly(4_000L, 10_000L);
        assertThat(agent.store(agent.join(21, 15)).getBroken()).isEqualTo(BrokenRule.OVER_THE_DECLARED);

        agent.machine.kill();
        cluster.controllers.forEach(Machine::restart);
        cluster.await("the restart", () -> cluster.isReady(0));
        SiteState state = cluster.state(0, 1);
        assertThat(List.of(state.getBudgetKbps(), state.getPendingBudgetKbps(), state.getCommittedKbps()))
                .containsExactly(BASE_KBPS, 4_000L, 10_000L);
        assertThat(state.getBudgetPending()).isTrue();
        assertThat(cluster.reply(0, 1, Query.newBuilder().setDeclarations(Page.getDefaultInstance()))
                        .getDeclarationsList())
                .as("what a backup reads")
                .extracting(one -> one.getDeclaration().getKbps())
                .containsExactly(4_000L);
    }

    @Test
    void aLeaderWithoutAQuorumConfirmsNothingAndVouchesForNoRevision() {
        int leader = agent.leader();
        IntStream.of(1, 2)
                .forEach(other -> cluster.controllers.get((leader + other) % 3).pause());
        agent.heard.clear();
        agent.sendTo(leader, agent.append());
        cluster.run(2_000);
        agent.sendTo(leader, agent.header().setHello(SiteHello.getDefaultInstance()));
        cluster.run(100);
        assertThat(agent.all(ToSite::hasGranted)).isNotEmpty();
        assertThat(agent.all(message -> message.hasReceipt() || message.hasDeclared()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkStatesComeFromTheOwner(boolean throughARelay) throws Exception {
        if (throughARelay) {
            agent.relay = agent.follower();
            cluster.world.network().partition(agent.machine, cluster.controllers.get(agent.leader()));
            cluster.run(3_000);
        }
        int link = LinkState.of(2_500, 0);
        agent.linkStates.addViewer(1).addLink(link);
        assertThat(cluster.reply(0, 1, COPY).getCopy().getLinksList()).startsWith(link, LinkState.NONE);
    }

    @Test
    void manyQueriesShareALargeSitesLinkStates() throws Exception {
        agent.open(20_000);
        int link = LinkState.of(2_500, 0);
        agent.linkStates.addViewer(1).addLink(link);
        byte[] lookUp = Query.newBuilder()
                .setViewer(FindViewer.newBuilder().setViewer(1).setSite(1))
                .setAskOwner(true)
                .build()
                .toByteArray();
        List<CompletableFuture<QueryAnswer>> answers = new ArrayList<>();
        for (int ms = 0; ms < 1_000; ms++) {
            answers.add(cluster.operator(0).query(1, lookUp));
            cluster.run(1);
        }
        cluster.run(50);

        for (CompletableFuture<QueryAnswer> answer : answers) {
            assertThat(answer).isDone();
            assertThat(Replies.read(answer.join().bytes()).getViewers(0).getLink())
                    .isEqualTo(link);
        }
        assertThat(agent.all(message -> message.getWantLinkStates() != 0))
                .hasSizeLessThanOrEqualTo(101)
                .filteredOn(question -> !question.getWithoutStates())
                .hasSize(3);
    }

    @Test
    void anAppendWaitsForFewOfManySlowQueries() {
        Machine leader = cluster.controllers.get(agent.leader());
        cluster.query(0, 1, site -> {
            leader.spend(Duration.ofMillis(20));
            return new byte[0];
        });
        byte[] again = Ints.toByteArray(1);
        List<CompletableFuture<QueryAnswer>> answers = IntStream.range(0, 24)
                .mapToObj(unused -> cluster.operator(0).queryPatiently(1, again))
                .toList();
        cluster.run(30);

        long sentMs = cluster.world.nowMs();
        agent.store(agent.join(21, 15));

        assertThat(cluster.world.nowMs() - sentMs).isLessThan(60);
        assertThat(answers).noneMatch(answer -> cluster.await(answer).stale());
    }

    @Test
    void anOwnerThatDoesNotAnswerCostsASecondAndLeavesTheAnswerVouchedFor() throws Exception {
        agent.answersSurveys = false;
        long startMs = cluster.world.nowMs();
        QueryAnswer answer =
                cluster.await(cluster.operator(0).query(1, COPY.build().toByteArray()));
        assertThat(cluster.world.nowMs() - startMs).isBetween(1_000L, 1_100L);
        assertThat(answer.stale()).isFalse();
        assertThat(Replies.read(answer.bytes()).getCopy().getLinksList()).containsOnly(LinkState.NONE);
    }

    @Test
    void theShortageAndAnUnstoredCutComeFromTheSummary() throws Exception {
        agent.store(Steps.of(agent.next()
                .setBudget(agent.budget().toBuilder().setLinkKbps(10_000))
                .build()));
        agent.deliver();
        agent.summary.setShortage(new Shortage(7, true, 0).toMessage());
        cluster.run(300);
        assertThat(cluster.state(0, 1).getLowered()).isEqualTo(7);

        agent.summary.getUnstoredCutBuilder().setNumber(agent.version + 1).setLoadKbps(2_800);
        cluster.run(300);
        assertThat(cluster.state(0, 1).getFallback().getLoadKbps()).isEqualTo(2_800);
        agent.store(Steps.of(agent.next().build()));
        agent.deliver();
        assertThat(cluster.state(0, 1).hasFallback()).isFalse();
    }

    @Test
    void aViewerIsMisrankedUnlessAnOpenSiteHasListedAllSuchWithoutIt() throws Exception {
        agent.summary.setOpen(true).addMisranked(2).addMisranked(999);
        assertThat(List.of(isMisranked(1), isMisranked(2))).containsExactly(false, true);
        assertThat(List.of(isMisranked(998), isMisranked(999)))
                .as("two that it has never admitted")
                .containsExactly(false, true);

        agent.summary.setOpen(false);
        assertThat(isMisranked(1)).isTrue();

        agent.summary.setOpen(true).addAllMisranked(Collections.nCopies(SiteProtocol.MOST_MISRANKED - 1, 3L));
        assertThat(isMisranked(1)).isTrue();
    }

    private boolean isMisranked(long viewer) throws Exception {
        cluster.run(300);
        FindViewer.Builder find = FindViewer.newBuilder().setViewer(viewer).setSite(1);
        return cluster.reply(0, 1, Query.newBuilder().setViewer(find)).getMisranked();
    }

    @Test
    void anOpeningAddsOnlyItsOwnMovesToTheStories() {
        agent.claim();
        agent.store(Steps.of(agent.opening(19).getOpening().toBuilder()
                .setKbps(0, 400)
                .setReason(0, Reason.BUDGET_VALUE)
                .build()));
        agent.deliver();
        assertThat(story(1))
                .last()
                .extracting(ViewerEvent::getKbps, ViewerEvent::getReason)
                .containsExactly(400, Reason.BUDGET);
        assertThat(story(2)).singleElement().matches(event -> event.getVersion() < agent.version);
        assertThat(story(20)).last().matches(ViewerEvent::getGone);
    }

    @Test
    void aCutThatEndedBeforeAnOpeningIsInTheStories() {
        agent.claim();
        ChainStep.Builder step = agent.opening(20).toBuilder();
        SiteSnapshot.Builder opening = step.getOpeningBuilder().setKbps(0, 400).setReason(0, Reason.RECOVERY_VALUE);
        step.getEndedCutBuilder()
                .setBudget(Budgets.of(100))
                .addPlaces(Change.newBuilder()
                        .setViewer(1)
                        .setChannel(opening.getChannel(0))
                        .setReason(Reason.BUDGET));
        agent.store(step.build());
        agent.deliver();

        assertThat(story(1)).extracting(ViewerEvent::getKbps).containsExactly(0, 400);
    }

    @Test
    void aSiteShowsTheCatalogThatItIsStillPlannedUnder() throws Exception {
        cluster.configure(network -> network.removeChannels(19));
        cluster.run(500);
        assertThat(cluster.state(0, 1).getConfigVersion()).isOne();
        agent.store(Steps.of(agent.next().setConfigVersion(2).build()));
        agent.deliver();
        assertThat(cluster.state(0, 1).getConfigVersion()).isEqualTo(2);
    }

    private List<ViewerEvent> story(long viewer) {
        return cluster.read(0, 1, site -> TestCluster.story(site, viewer));
    }

    @Test
    void theReasonsForCutsThatWereNotEarlyAreCounted() {
        for (int missed : new int[] {1, 3, 3}) {
            agent.summary.clearMissedCuts().addMissedCuts(0).addMissedCuts(missed);
            cluster.run(300);
        }

        assertThat(cluster.operator(agent.leader()).counters())
                .containsEntry("fallbacks_missed_out_of_touch_total", 3L)
                .containsEntry("fallbacks_missed_slow_disk_total", 0L);
    }
}
