package tv.tiercast.forwarder;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.runtime.Identity.Role;

class BranchReadingsTest {
    private static final List<LinkConfig> LINKS = Stream.of("east", "west")
            .map(name -> LinkConfig.newBuilder()
                    .setName(name)
                    .setKbps(9_000)
                    .setTvShare(0.5)
                    .build())
            .toList();

    private final ForwarderRig rig = new ForwarderRig(1);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");

    @BeforeEach
    void installTheTree() {
        SiteRecord first = ForwarderRig.record(0, 1, 10_000);
        agent.install(ForwarderRig.install(
                1,
                first.toBuilder()
                        .setBudget(LinkBudgets.withLinks(first.getBudget(), LINKS))
                        .build()));
    }

    @Test
    void eachLinkHasItsOwnReadingUnderItsOwnShareAndKeepsItThroughARestart() {
        say("east", 1, LinkCapacity.newBuilder().setKbps(3_800).setUplinkKbps(4_000));
        say("west", 2, LinkCapacity.newBuilder().setKbps(700));
        say("", 3, LinkCapacity.newBuilder().setKbps(8_000));
        assertThat(BranchReadings.kbpsOf(told())).isEqualTo(Map.of("east", 2_000L, "west", 700L));
        assertThat(told().getKbps()).isEqualTo(8_000);

        restart();
        assertThat(BranchReadings.kbpsOf(told())).isEqualTo(Map.of("east", 2_000L, "west", 700L));
        assertThat(told().getLinksOrThrow("east").getAssumed()).isTrue();
    }

    @Test
    void aWithdrawalEndsTheReadingsOfItsLinkAlone() {
        say("east", 1, LinkCapacity.newBuilder().setKbps(2_000));
        say("west", 2, LinkCapacity.newBuilder().setKbps(700));
        restart();
        ForwarderRig.Peer command = say("east", 3, LinkCapacity.newBuilder().setWithdraws(true));
        assertThat(command.events).anyMatch(event -> event.getCapacity().getWithdraws());
        restart();
        assertThat(BranchReadings.kbpsOf(told())).isEqualTo(Map.of("west", 700L));
    }

    @Test
    void aLinkThatTheSiteLacksIsRefusedUnlessTheTableMayBeAnOldOne() {
        assertThat(say("north", 1, LinkCapacity.newBuilder().setKbps(700)).events)
                .anyMatch(event -> event.getRejected().getDetail().contains("no link 'north'"));
        assertThat(told().getLinksMap()).isEmpty();

        restart();
        assertThat(say("north", 2, LinkCapacity.newBuilder().setKbps(700)).events)
                .noneMatch(ForwarderEvent::hasRejected);
        assertThat(told().getLinksMap()).containsOnlyKeys("north");
        agent.install(ForwarderRig.install(1).setWitnessed(true));
        assertThat(told().getLinksMap()).isEmpty();
    }

    @Test
    void aSilentMonitorsAlarmNamesItsLink() {
        agent.open(0);
        say("east", 1, LinkCapacity.newBuilder().setKbps(2_000)).link.close();
        rig.world.runFor(ofSeconds(12));
        assertThat(agent.events.stream().flatMap(event -> event.getCounters().getVitals().getConcernsList().stream()))
                .anyMatch(concern -> concern.getDetail().endsWith("a cut of link east would have gone unseen"));
    }

    private ForwarderRig.Peer say(String link, long run, LinkCapacity.Builder reading) {
        ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "monitor", "0");
        monitor.call(
                0,
                ForwarderCall.newBuilder().setSetCapacity(reading.setLink(link).setRun(run)));
        return monitor;
    }

    private LinkCapacity told() {
        return agent.open(0).getCapacity();
    }

    private void restart() {
        rig.world.runFor(ofSeconds(2));
        rig.restart();
        rig.world.runFor(ofSeconds(1));
        agent = rig.connect(Role.AGENT, "0");
    }
}
