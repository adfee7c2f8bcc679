package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LossSpells;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.LossSpell;

class SiteConcernsTest {
    private AgentRig rig = new AgentRig();

    @Test
    void upstreamLossIsRememberedAfterItEnds() {
        gather(1, 2);
        rig.setLoss(0, 300_000);
        rig.run(3_000);
        rig.setLoss(0, 0);
        rig.run(120_000);
        assertThat(concerns("shared_loss")).singleElement().satisfies(concern -> {
            assertThat(concern.getDetail()).contains("all channels were lost", "uplink");
            assertThat(concern.getSpellsList())
                    .extracting(LossSpell::getChannel)
                    .containsOnly(0);
        });
        rig.run(LossSpells.KEPT_MS);
        assertThat(concerns("shared_loss")).isEmpty();
    }

    @Test
    void lastingDamagePagesAndABriefOneIsOnlyCounted() {
        gather(7, 7, 1);
        rig.setLoss(7, 300_000);
        rig.run(3_000);
        rig.setLoss(0, 0);
        rig.run(3_000);
        assertThat(concerns("pictures_damaged")).isEmpty();

        rig.setLoss(7, 300_000);
        rig.run(10_000);
        assertThat(concerns("pictures_damaged")).singleElement().satisfies(concern -> {
            assertThat(concern.getCritical()).isTrue();
            assertThat(concern.getDetail()).contains("2 of its viewers");
        });

        rig.setLoss(0, 0);
        rig.run(12_000);
        assertThat(concerns("pictures_damaged")).isEmpty();
        assertThat(rig.controllers.vitals.get(0).getDamage().getViewerMsList().stream()
                        .reduce(0L, Long::sum))
                .isBetween(25_000L, 27_000L);
    }

    @Test
    void lossOnOneChannelIsItsFeeds() {
        gather(7, 1);
        rig.setLoss(7, 2_000);
        rig.run(10_000);
        assertThat(concerns("shared_loss"))
                .singleElement()
                .extracting(Concern::getDetail)
                .asString()
                .contains("channel 7 are lost", "feed");
    }

    @Test
    void linesThatAllLoseAlikeAreNoLossUpstream() {
        rig.setLoss(0, 0);
        gather(7, 7, 7, 7).forEach(viewer -> viewer.lossPpm = 10_000);
        rig.run(15_000);
        assertThat(concerns("shared_loss")).isEmpty();
    }

    @Test
    void aCutThatTheMonitorReportsIsNoNews() {
        gather(1, 2, 3, 4);
        rig.preventCuts();
        rig.setCapacity(100);
        rig.setLoss(0, 600_000);
        rig.run(10_000);
        assertThat(concerns("shared_loss")).isEmpty();
    }

    @Test
    void aTierWithAnInventedAddressIsLeftOutWhereVideoIsReal() {
        rig.watching(1, 120);
        assertThat(concerns("no_address")).isEmpty();

        rig = new AgentRig(1, (site, loop, clockUs) -> new RealVideo());
        Player viewer = rig.watching(1, 119);
        assertThat(rig.controllers.ledger.budget().getRealAddressesOnly()).isTrue();
        assertThat(viewer.tune(120).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        rig.run(5);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(120);
        assertThat(concerns("no_address"))
                .singleElement()
                .extracting(Concern::getDetail)
                .asString()
                .contains("ch120 at 400 kbit/s");
    }

    @Test
    void aChannelIsServedOnTheTiersThatHaveAddresses() {
        Player viewer = atASitePlannedWithRealAddresses();

        assertThat(viewer.tune(120).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(concerns("no_address")).hasSize(1);
    }

    @Test
    void aChannelWithNoAddressAtAllIsStillRefused() {
        assertThat(atASitePlannedWithRealAddresses().tune(118).getReason()).isEqualTo(Reason.NO_ADDRESS);
    }

    @Test
    void aBoxWithoutAPortIsRefusedAndOneThatLosesItsPortIsNamed() {
        RealVideo plane = new RealVideo();
        plane.ports = PortList.newBuilder().addViewers(1).build();
        rig = new AgentRig(1, (site, loop, clockUs) -> plane);
        rig.watching(1, 119);
        assertThat(concerns("no_port")).isEmpty();

        Player unlisted = rig.player(2);
        assertThat(unlisted.tune(119).getReason()).isEqualTo(Reason.NO_PORT);
        rig.run(3_000);
        assertThat(concerns("no_port"))
                .extracting(Concern::getRefused, Concern::getDarkViewersList)
                .containsExactly(tuple(1, List.of()));

        plane.ports = PortList.newBuilder().addViewers(2).build();
        rig.run(4_000);
        assertThat(unlisted.tune(119).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(concerns("no_port"))
                .extracting(Concern::getRefused, Concern::getDarkViewersList)
                .containsExactly(tuple(0, List.of(1L)));
    }

    @Test
    void aViewerBehindARelayNeedsNoPort() {
        RealVideo plane = new RealVideo();
        plane.ports = PortList.getDefaultInstance();
        rig = new AgentRig(1, (site, loop, clockUs) -> plane);
        Ticket onALine = SiteKey.derive(
                        MasterKeys.newest(rig.controllers.masters),
                        rig.ticket(3).site())
                .issue(3, Priority.STANDARD, TicketTerm.getDefaultInstance(), "home3");
        for (Player phone : List.of(rig.player(2), new Player(rig, onALine))) {
            phone.relayed = true;
            assertThat(phone.tune(119).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        }
        rig.run(3_000);
        assertThat(concerns("no_port")).isEmpty();
    }

    private Player atASitePlannedWithRealAddresses() {
        rig = new AgentRig(1, (site, loop, clockUs) -> new RealVideo());
        Player viewer = rig.watching(1, 119);
        NetworkConfig.Builder network = rig.controllers.network.toBuilder();
        network.getChannelsBuilder(117).getTiersBuilderList().forEach(tier -> tier.setInvented(true));
        rig.controllers.publish(network.setVersion(network.getVersion() + 1).build());
        rig.run(2_000);
        return viewer;
    }

    private List<Player> gather(int... channels) {
        return IntStream.range(0, channels.length)
                .mapToObj(i -> rig.watching(i + 1, channels[i]))
                .toList();
    }

    private List<Concern> concerns(String name) {
        return rig.controllers.vitals.stream()
                .flatMap(node -> node.getConcernsList().stream())
                .filter(concern -> concern.getName().equals(name))
                .toList();
    }

    private static final class RealVideo extends IdlePlane {
        PortList ports;

        @Override
        public PortList ports() {
            return ports;
        }

        @Override
        public long handoffUs() {
            return 1_000_000;
        }
    }
}
