package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.CatalogAnswer;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Document;
import tv.tiercast.simulator.Machine;

/** What the controllers send to an agent when 400 channels change a little. */
class CatalogDifferenceTest {
    private final TestCluster cluster = new TestCluster();
    private final List<CatalogAnswer> answers = new ArrayList<>();
    private UnaryOperator<ControllerFrame> tampering = frame -> frame;
    private Machine answerer;
    private TestAgent agent;

    @BeforeEach
    void connect() {
        cluster.configure(network ->
                network.clearChannels().addAllChannels(BuiltIn.network(400).getChannelsList()));
        cluster.run(100);
        cluster.world.network().tapFrames((from, to, bytes) -> {
            if (!cluster.controllers.contains(from) || cluster.controllers.contains(to)) {
                return bytes;
            }
            ControllerFrame frame = LinkedAgent.parse(bytes);
            if (frame.hasCatalogAnswer()) {
                answerer = from;
                answers.add(frame.getCatalogAnswer());
            }
            return tampering.apply(frame).toByteArray();
        });
        agent = cluster.audience(0, 10);
    }

    @Test
    void threeNewLinksBringOneCompressedCatalog() {
        assertThat(agent.catalog).isEqualTo(catalog());
        assertThat(answers).hasSize(1);
        assertThat(answers.get(0).getSerializedSize()).isLessThan(catalog().getSerializedSize() / 4);
    }

    @Test
    void aChangeIsOneSmallDifference() {
        answers.clear();
        disableTier(399);
        awaitCatalog();

        assertThat(answers).singleElement().matches(answer -> answer.getSerializedSize() < 150);
    }

    @Test
    void newLinksAnEditOfASiteAndAnOverrideBringNoCatalog() {
        answers.clear();
        cluster.controllers.forEach(controller -> cluster.world.network().resetLinks(controller, agent.machine));
        cluster.configure(network -> network.addSites(TestCluster.site(9)));
        awaitCatalog();
        int topologies = agent.topologiesHeard;
        cluster.await(cluster.operator(0)
                .updateSettings(SettingsEdits.withOverride(cluster.operator(0).settings(), 1, 5, Priority.BASIC)));
        cluster.run(1_000);

        assertThat(answers).isEmpty();
        assertThat(agent.topologiesHeard).isEqualTo(topologies);
    }

    @Test
    void restartedControllersSendWhatWasMissedAsADifference() {
        answers.clear();
        var cutOff = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        disableTier(397);
        disableTier(398);
        cluster.controllers.forEach(Machine::kill);
        cutOff.heal();
        cluster.controllers.forEach(Machine::restart);
        awaitCatalog();

        assertThat(answers).singleElement().matches(answer -> answer.getSerializedSize() < 200);
    }

    @Test
    void anAgentWhoseCatalogIsNoLongerKeptGetsTheWhole() {
        var cutOff = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        for (int i = 0; i <= SettingsEdits.KEPT_CONFIGS; i++) {
            String name = "renamed-" + i;
            cluster.configure(network -> network.setChannels(
                    300, network.getChannels(300).toBuilder().setName(name)));
        }
        cluster.run(5_000);
        answers.clear();
        cutOff.heal();
        awaitCatalog();

        assertThat(answers)
                .singleElement()
                .matches(answer -> Document.baseOf(answer.getDifference()).equals(Document.EMPTY.digest()));
    }

    @Test
    void anotherControllerIsAskedIfTheFirstStandsStill() {
        answers.clear();
        tampering = frame -> {
            if (frame.hasCatalogAnswer() && answers.size() == 1) {
                cluster.world.network().partition(answerer, agent.machine);
                return ControllerFrame.getDefaultInstance();
            }
            return frame;
        };
        disableTier(399);
        cluster.run(800);

        assertThat(agent.catalog).isEqualTo(catalog());
        assertThat(answers).hasSize(2);
    }

    @Test
    void aDifferenceFromOtherContentsIsNotAppliedAndTheWholeIsFetched() {
        answers.clear();
        tampering = frame -> {
            if (!frame.hasCatalogAnswer() || answers.size() > 1) {
                return frame;
            }
            Document other = CatalogContents.documentOf(BuiltIn.network(399));
            return CatalogContents.answerWith(CatalogContents.documentOf(catalog()), other)
                    .build();
        };
        cluster.configure(network -> network.removeChannels(350));
        awaitCatalog();

        assertThat(answers).hasSize(2);
    }

    @Test
    void aCutPassesACatalogThatIsStillOnItsWayButTheEntryDoesNot() {
        tampering = frame -> frame.toBuilder().clearCatalogAnswer().build();
        disableTier(399);
        cluster.run(100);

        assertThat(cluster.declare(0, 0, TestCluster.declaration(1, 5_000)).getState())
                .isEqualTo(DeclarationOutcome.State.IN_FORCE);
        assertThat(agent.received)
                .noneMatch(message ->
                        message.getEntry().getConfigVersion() == catalog().getVersion());
    }

    @Test
    void aSuccessorHasTheCatalogOfTheSitesTableBeforeItsGrant() {
        NetworkConfig planned = cluster.operator(0).settings().getConfig();
        agent.machine.kill();
        cluster.configureWithoutParking(network -> network.removeChannels(3));
        cluster.run(100);
        answers.clear();

        TestAgent successor = cluster.agent(0);
        cluster.await("the successor to own the site", successor::owns);

        ToSite grant = successor.received.stream()
                .filter(message -> message.getGrant().hasDeclared())
                .findFirst()
                .orElseThrow();
        assertThat(grant.getEarlierCatalogsList())
                .singleElement()
                .matches(earlier -> earlier.getConfig()
                        .equals(planned.toBuilder()
                                .clearSites()
                                .addSites(TestCluster.site(0))
                                .build()));
        assertThat(answers).hasSize(2);
        assertThat(answers.get(1).getSerializedSize()).isLessThan(500);
    }

    private void disableTier(int channel) {
        cluster.configure(network -> network.addDisabledTiers(
                DisabledTier.newBuilder().setChannel(channel).setKbps(800)));
    }

    private void awaitCatalog() {
        cluster.await("the catalog", () -> agent.catalog.equals(catalog()));
        cluster.run(1_000);
    }

    private NetworkConfig catalog() {
        return cluster.operator(0).settings().getConfig().toBuilder()
                .clearSites()
                .build();
    }
}
