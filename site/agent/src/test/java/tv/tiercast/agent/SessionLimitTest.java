package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Hello;

class SessionLimitTest {
    private final AgentRig rig = new AgentRig();
    private final Player member = rig.watching(1, 5);

    @Test
    void aNewcomerToAFullSiteIsRefusedUntilThereIsRoom() {
        sayHello(1_000, 106_000);
        Player newcomer = rig.player(2);
        assertThat(newcomer.tune(5).getReason()).isEqualTo(Reason.SITE_FULL);
        assertThat(member.tune(6).getOutcome()).isEqualTo(ADMITTED);

        rig.run(270_000);
        assertThat(newcomer.tune(5).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aJoinThatMayHaveBeenTurnedAwayAlreadyIsNotCalledTooOld() {
        sayHello(1_000, 101_000);
        Player overtaken = rig.player(2);
        overtaken.tune(5);
        byte[] first = overtaken.sent.stream()
                .filter(sent -> Datagrams.readFromViewer(sent, sent.length).hasRequest())
                .findFirst()
                .orElseThrow();
        sayHello(200_000, 205_000);
        overtaken.sendRaw(overtaken.sent.get(0));
        rig.run(100);
        overtaken.answers.clear();

        overtaken.sendRaw(first);
        rig.run(100);

        assertThat(overtaken.answers).extracting(Answer::getReason).containsExactly(Reason.SITE_FULL);
    }

    private void sayHello(long firstViewer, long endViewer) {
        byte[] data = new byte[Datagrams.MAX_BYTES];
        for (long viewer = firstViewer; viewer < endViewer; viewer++) {
            Ticket ticket = rig.ticket(viewer);
            FromViewer hello = FromViewer.newBuilder()
                    .setHello(Hello.newBuilder().setClaims(ticket.claimBytes()))
                    .build();
            member.sendRaw(Arrays.copyOf(data, Datagrams.write(data, ticket.site(), viewer, hello, ticket.key())));
            if (viewer % 200 == 0) {
                rig.run(1);
            }
        }
        rig.run(100);
    }
}
