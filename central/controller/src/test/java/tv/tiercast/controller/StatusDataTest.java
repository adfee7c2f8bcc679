package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;

/** What controllers gather for {@code status} and {@code why}. */
class StatusDataTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void everyControllerHearsOfAnothersDiskAndFailingChecks() {
        cluster.controllers.get(2).disk().fill(50 << 20);
        cluster.operator(2).addCheck(() -> new HealthCheck("fan", false, false, "stopped"));
        cluster.run(2000);
        NodeVitals heard = cluster.operator(0).vitals().getOrDefault(2, NodeVitals.getDefaultInstance());
        assertThat(heard.getDiskFreeBytes()).isBetween(1L, 50L << 20);
        assertThat(heard.getVersion()).isEqualTo(Release.VERSION).matches("\\d+\\.\\d+.*");
        assertThat(heard.getConcernsList()).extracting(Concern::getName).containsExactly("fan");
    }

    @Test
    void aControllerNamesAnAgentWhoseCertificateHasExpired() {
        LinkGuard guard = cluster.guardOf(2);
        Identity own = new Identity(Identity.Role.CONTROLLER, "controller-2", SiteSet.ALL);
        Instant end = Instant.EPOCH.plusSeconds(1);
        Identity north = new Identity(Identity.Role.AGENT, "north", SiteSet.ALL, "7", Instant.EPOCH, end);
        guard.admit(new MuteLink(north), own, north, end);
        guard.sweep(own, end.plusSeconds(1));
        cluster.run(2000);

        assertThat(cluster.operator(0)
                        .vitals()
                        .getOrDefault(2, NodeVitals.getDefaultInstance())
                        .getConcernsList())
                .extracting(concern -> concern.getName() + ": " + concern.getDetail())
                .singleElement()
                .asString()
                .contains("certificate: agent north", "expired at");
    }

    @Test
    void theLedgerRemembersAStandbyAndATakeoverOverTheOwnersRestarts() {
        TestAgent first = cluster.audience(0, 1);
        TestAgent standby = cluster.agent(0);
        standby.standby = true;
        standby.address = "there:1";
        cluster.run(1000);
        first.machine.kill();
        cluster.await("the takeover", standby::owns);
        Owner successor = standby.ledger.owner();

        for (int restart = 0; restart < 2; restart++) {
            standby = standby.restarted();
            cluster.await("the claim", standby::owns);
        }

        Owner owner = standby.ledger.owner();
        assertThat(owner.getHadSecondAgent()).isTrue();
        assertThat(owner.getReplaced()).isEmpty();
        assertThat(owner.getEarlierReplaced()).isNotEmpty().isEqualTo(successor.getReplaced());
        assertThat(owner.getEarlierSinceWallMs()).isEqualTo(successor.getSinceWallMs());
    }

    @Test
    void aLoneAgentsRestartIsNoSecondAgentButAStandbyThatHasDiedIs() {
        TestAgent agent = cluster.audience(0, 1).restarted();
        cluster.await("the claim", agent::owns);
        assertThat(agent.ledger.owner().getHadSecondAgent()).isFalse();

        TestAgent standby = cluster.agent(0);
        standby.standby = true;
        standby.address = "there:1";
        cluster.run(1000);
        standby.machine.kill();
        agent = agent.restarted();
        cluster.await("the claim", agent::owns);
        assertThat(agent.ledger.owner().getHadSecondAgent()).isTrue();
    }

    @Test
    void controllersThatNeverHeardAStandbyLearnOfItFromTheOwner() {
        TestAgent agent = cluster.audience(0, 1);
        for (boolean onlyAdvice : List.of(true, false)) {
            agent.vitals = NodeVitals.newBuilder()
                    .setRole("agent")
                    .addConcerns(
                            Concern.newBuilder().setName(Concerns.NO_STANDBY).setAdvice(onlyAdvice))
                    .build();
            cluster.run(2000);
            agent = agent.restarted();
            cluster.await("the claim", agent::owns);
            assertThat(agent.ledger.owner().getHadSecondAgent()).isEqualTo(!onlyAdvice);
        }
    }

    @Test
    void anAgentsOwnRefusalsJoinTheStoryOnceInAnyOrderAndItsVitalsAreKept() {
        TestAgent agent = cluster.audience(0, 1);
        cluster.run(100);
        agent.vitals = NodeVitals.newBuilder().setRole("forwarder").build();
        SiteSummary.Builder summary = SiteSummary.newBuilder().addVitals(agent.vitals);
        summary.addLocalRefusalsBuilder()
                .setNumber(1)
                .setAtMs(agent.header().getNowMs())
                .getRefusalBuilder()
                .setViewer(1)
                .setChannel(7)
                .setReason(Reason.CUT_OFF);
        SiteSummary.Builder later = SiteSummary.newBuilder();
        later.addLocalRefusalsBuilder().setNumber(2).getRefusalBuilder().setViewer(2);
        agent.send(agent.header().setSummary(later));
        agent.send(agent.header().setSummary(summary));
        agent.send(agent.header().setSummary(summary));
        cluster.run(100);
        agent.request(1, 7);
        cluster.run(100);

        List<ViewerEvent> story = cluster.read(0, 0, site -> TestCluster.story(site, 1));
        assertThat(story)
                .extracting(ViewerEvent::getReason)
                .containsExactly(Reason.REQUESTED, Reason.CUT_OFF, Reason.REQUESTED);
        assertThat(cluster.<List<NodeVitals>>read(0, 0, SiteView::vitals)).isEqualTo(summary.getVitalsList());
    }

    @Test
    void aFallbackIsShownUntilTheSiteSaysThatItHasEnded() throws Exception {
        TestAgent agent = cluster.audience(0, 20);
        agent.fallback = FallbackNotice.getDefaultInstance();
        cluster.run(500);
        assertThat(cluster.state(0, 0).hasFallback())
                .as("before it is delivered")
                .isFalse();

        agent.fallback = FallbackNotice.newBuilder()
                .setNumber(agent.ledger.version() + 1)
                .setBudgetKbps(3000)
                .setLoadKbps(2800)
                .setViewers(18)
                .setParked(6)
                .setSinceMs(agent.header().getNowMs())
                .build();
        cluster.run(500);
        agent.machine.pause();
        cluster.run(6000);
        SiteState state = cluster.state(0, 0);
        assertThat(state.getFallback().getLastedMs()).isBetween(6000L, 7000L);
        assertThat(List.of(state.getParked(), state.getLowered())).containsExactly(6, 12);
        assertThat(cluster.newestSample(0).getCommittedKbps()).isEqualTo(2800);

        agent.fallback = null;
        agent.machine.resume();
        cluster.run(1000);
        assertThat(cluster.state(0, 0).hasFallback()).isFalse();
        assertThat(cluster.state(0, 0).getParked()).isZero();
    }

    @Test
    void viewersOfASilentGroupOrWithoutAPortAreCountedOnce() throws Exception {
        TestAgent agent = cluster.audience(0, 3);
        List.of(1, 2, 3).forEach(viewer -> agent.request(viewer, viewer == 3 ? 8 : 7));
        cluster.run(1000);
        NodeVitals.Builder vitals = NodeVitals.newBuilder();
        vitals.addConcernsBuilder()
                .addSilentGroupsBuilder()
                .setChannel(7)
                .setKbps(agent.ledger.kbps(agent.ledger.slotOf(1)));
        vitals.addConcernsBuilder().addDarkViewers(2).addDarkViewers(99);
        agent.vitals = vitals.build();
        cluster.run(1000);
        assertThat(cluster.state(0, 0).getDark()).isEqualTo(2);

        agent.vitals =
                vitals.addConcerns(Concern.newBuilder().addDarkViewers(3)).build();
        cluster.run(1000);
        assertThat(cluster.state(0, 0).getDark()).isEqualTo(3);
    }

    @Test
    void refusalsCountWhileTheyAreRecentAndTheRoomIsStillLacking() throws Exception {
        TestAgent agent = cluster.audience(0, 1);
        cluster.declare(0, 0, TestCluster.declaration(1, 500));
        agent.request(2, 7);
        agent.request(3, 8);
        cluster.run(1000);
        agent.request(3, 8);
        cluster.run(1000);
        assertThat(cluster.state(0, 0).getRefused()).isEqualTo(2);

        cluster.declare(0, 0, TestCluster.declaration(2, 50_000));
        assertThat(cluster.state(0, 0).getRefused()).isZero();
        cluster.declare(0, 0, TestCluster.declaration(3, 500));
        cluster.run(260_000);
        assertThat(cluster.state(0, 0).getRefused()).isZero();
    }

    @Test
    void aRecoveringSiteSaysWhenItsViewersAreRaised() throws Exception {
        TestAgent agent = cluster.audience(0, 20);
        cluster.declare(0, 0, TestCluster.declaration(1, 5_000));
        cluster.run(3000);
        cluster.declare(0, 0, TestCluster.declaration(2, 0).setWithdrawn(true));
        long cutKbps = agent.ledger.loadKbps();
        long namedMs = 0;
        while (agent.ledger.loadKbps() == cutKbps) {
            SiteState state = cluster.state(0, 0);
            namedMs = agent.ledger.loadKbps() == cutKbps && state.hasHoldEndsWallMs()
                    ? state.getHoldEndsWallMs()
                    : namedMs;
            cluster.run(100);
        }
        assertThat(cluster.<Long>read(0, 0, SiteView::wallMs) - namedMs).isBetween(0L, 1000L);
    }

    @Test
    void aMoveThatWaitedForItsSiteIsDatedByItsDelivery() {
        TestAgent agent = cluster.audience(0, 1);
        int leader = agent.leader();
        cluster.run(1000);
        agent.machine.pause();
        cluster.run(2000);
        cluster.declare(leader, 0, TestCluster.declaration(1, 0));
        cluster.run(40_000);
        long backMs = cluster.read(leader, 0, SiteView::wallMs);
        agent.machine.resume();
        cluster.run(3000);

        assertThat(cluster.<List<ViewerEvent>>read(leader, 0, site -> TestCluster.story(site, 1)))
                .filteredOn(event -> event.getKbps() == 0)
                .extracting(ViewerEvent::getWallMs)
                .singleElement()
                .matches(wallMs -> wallMs >= backMs);
    }

    @Test
    void aSitesBudgetsStayInTheAuditTrailOnceItIsRemoved() throws Exception {
        cluster.declare(0, 3, TestCluster.declaration(1, 5_000).setCall(77));
        cluster.configure(config -> config.removeSites(3));
        cluster.run(500);

        assertThat(cluster.reply(0, 1, Query.newBuilder().setDeclared(Page.getDefaultInstance()))
                        .getDeclaredList())
                .singleElement()
                .matches(call ->
                        call.getFirst().getCall() == 77 && call.getSitesList().equals(List.of(3)));
    }

    @Test
    void anOverrideGoesToTheSiteAtOnceAndCountsOnlyWhenItsAgentReportsIt() throws Exception {
        TestAgent agent = cluster.audience(1, 1);
        for (int viewer = 1; viewer <= 5; viewer++) {
            Settings next =
                    SettingsEdits.withOverride(cluster.operator(0).settings(), 1, viewer, PriorityOverrides.REVOKED);
            long version = SettingsEdits.keysVersion(next, 1);
            cluster.await(cluster.operator(0).updateSettings(next));
            cluster.run(20);
            assertThat(agent.received).anyMatch(message -> message.getKeys().getVersion() == version);
            assertThat(cluster.state(0, 1).getKeysVersion()).isLessThan(version);

            agent.keysVersion = version;
            agent.beat();
            cluster.run(20);
            assertThat(cluster.state(0, 1).getKeysVersion()).isEqualTo(version);
        }
    }

    private record MuteLink(Identity peer) implements Link {
        @Override
        public void send(byte[] frame) {}

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public Loop loop() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }

    @Test
    void aLostStandbyIsRememberedThoughTheOwnerAndAllControllersStopAtOnce() {
        TestAgent agent = cluster.audience(0, 1);
        TestAgent standby = cluster.agent(0);
        standby.standby = true;
        standby.address = "there:1";
        cluster.run(1000);
        standby.machine.kill();
        agent.lostStandby = true;
        cluster.run(15_000);

        cluster.controllers.forEach(Machine::kill);
        TestAgent next = agent.restarted();
        cluster.controllers.forEach(Machine::restart);
        cluster.await("the claim", next::owns);

        assertThat(next.ledger.owner().getHadSecondAgent()).isTrue();
    }
}
