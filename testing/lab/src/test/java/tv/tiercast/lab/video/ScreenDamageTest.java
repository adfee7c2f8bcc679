package tv.tiercast.lab.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.lab.video.ScreenDamage.Charge;
import tv.tiercast.lab.video.ScreenEvents.Kind;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;

class ScreenDamageTest {
    private static final long S = 1_000_000;

    private final ScreenEvents events = new ScreenEvents(List.of(1L, 2L, 3L), S);
    private final byte[] shown = new byte[25 * 60];

    @Test
    void eachDamagedFrameIsChargedOnceToWhatCausedIt() {
        cutAt10AndRaiseAt20();
        damage(0, 25);
        damage(249, 265);
        damage(400, 405);
        damage(510, 511);
        damage(1_200, 1_250);
        ScreenDamage screen = screen(1);
        screen.addRestart(30 * S);
        screen.charge(0, 59 * S);

        assertThat(screen.charges)
                .containsExactly(
                        new Charge(Kind.FORCED_MOVE, 0.64),
                        new Charge(Kind.PLANNED_MOVE, 0.04),
                        new Charge(Kind.RESTART, 2));
        assertThat(screen.otherS).isEqualTo(0.2);
        assertThat(screen.strip(9 * S, 12 * S)).isEqualTo("1xxx11");
    }

    @Test
    void aViewerThatACutLeavesIsABystanderAndOneThatItParksIsNeither() {
        cutAt10AndRaiseAt20();
        ScreenDamage bystander = screen(2);
        ScreenDamage parked = screen(3);
        bystander.charge(0, 59 * S);
        parked.charge(0, 59 * S);

        assertThat(bystander.charges).containsExactly(new Charge(Kind.BYSTANDER, 0));
        assertThat(parked.charges).isEmpty();
        assertThat(events.cuts)
                .containsExactly(new ScreenEvents.FittedCut(
                        10 * S, Set.of(new ScreenEvents.Tier(1, 4_500), new ScreenEvents.Tier(3, 800))));
    }

    @Test
    void missingProgramsAreNamedWithTheirPackages() {
        assertThatThrownBy(() -> Programs.requireAll("/nowhere"))
                .hasMessageContainingAll(
                        "ffmpeg, ip, nft, tc, unshare", "apt install ffmpeg iproute2 nftables util-linux");
    }

    private void cutAt10AndRaiseAt20() {
        deliver(1, holding(1, 4_500), holding(2, 800), holding(3, 800));
        uplink(10 * S, 2_000);
        deliver(10 * S + 20_000, holding(1, 800), holding(3, 0));
        deliver(10 * S + 60_000, holding(1, 1_100));
        uplink(15 * S, 10_000);
        deliver(20 * S, holding(1, 4_500));
    }

    private ScreenDamage screen(long viewer) {
        return new ScreenDamage(events.byScreen.get(viewer), shown, (channel, atUs) -> atUs, S);
    }

    private void damage(int fromFrame, int untilFrame) {
        Arrays.fill(shown, fromFrame, untilFrame, FrameJudge.DAMAGED);
    }

    private void uplink(long atUs, long kbps) {
        events.onEvent(SiteEvent.newBuilder()
                .setAtUs(atUs)
                .setUplink(Uplink.newBuilder().setDueUs(atUs).setKbps(kbps))
                .build());
    }

    private void deliver(long atUs, Holding... holdings) {
        events.onEvent(SiteEvent.newBuilder()
                .setAtUs(atUs)
                .setDelivery(Delivery.newBuilder().addAllHoldings(List.of(holdings)))
                .build());
    }

    private static Holding holding(int viewer, int kbps) {
        return Holding.newBuilder()
                .setViewer(viewer)
                .setChannel(viewer)
                .setKbps(kbps)
                .build();
    }
}
