package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.BurstSender.Datagram;

class SealedMovesTest {
    private final Sessions sessions =
            new Sessions(new AssignmentAnnouncer(() -> {}, new Allowance(1, 0)), new Keyring(0, () -> 0));
    private int sealed;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, Sessions.FETCHED_AT_ONCE, 2 * Sessions.FETCHED_AT_ONCE + 1})
    void everyMoveIsSentOnceAndOnlyTheSenderSealsIt(int viewers) {
        List<Long> told = new ArrayList<>();
        List<Runnable> underWay = new ArrayList<>();

        SealedMoves moves = new SealedMoves(ledgerOf(viewers), 1, sessions, (burst, whenSent) -> {
            assertThat(told).hasSize(sealed);
            burst.forEach(datagram -> told.add(Longs.fromByteArray(datagram.bytes())));
            assertThat(burst).hasSizeLessThanOrEqualTo(Sessions.FETCHED_AT_ONCE);
            underWay.add(whenSent);
        });

        assertThat(told).isEqualTo(LongStream.rangeClosed(1, viewers).boxed().toList());
        assertThat(sealed).isEqualTo(viewers);
        for (Runnable whenSent : underWay) {
            assertThat(moves.areSent()).isFalse();
            whenSent.run();
        }
        assertThat(moves.areSent()).isTrue();
    }

    @Test
    void aViewerThatMayBeDarkIsLeftOutOfTheBurst() {
        Ledger ledger = ledgerOf(3);
        sessions.run(10_000, session -> {});
        sessions.heard(sessions.findOrAdd(2));
        List<Long> told = new ArrayList<>();

        new SealedMoves(
                ledger,
                1,
                sessions,
                (burst, whenSent) -> burst.forEach(datagram -> told.add(Longs.fromByteArray(datagram.bytes()))));

        assertThat(told).containsExactly(2L);
    }

    private Ledger ledgerOf(int viewers) {
        SiteRecord.Builder record = SiteRecord.newBuilder().setVersion(1);
        Credential ticket = new Credential(new DatagramKey(1, 2), Priority.BASIC, 1, 0, 0, "", false, List.of());
        for (long viewer = 1; viewer <= viewers; viewer++) {
            record.addChanges(
                    Change.newBuilder().setViewer(viewer).setChannel(1).setPriority(Priority.BASIC));
            sessions.findOrAdd(viewer).offer(ticket, new Sealer(viewer));
        }
        Ledger ledger = new Ledger(0);
        ledger.apply(record.build());
        return ledger;
    }

    private final class Sealer implements ViewerEndpoint {
        private final long viewer;

        Sealer(long viewer) {
            this.viewer = viewer;
        }

        @Override
        public void send(ToViewer message) {
            throw new AssertionError("viewer " + viewer + " was told outside a burst");
        }

        @Override
        public boolean seals() {
            return true;
        }

        @Override
        public Datagram seal(ToViewer message) {
            sealed++;
            return new Datagram(null, new InetSocketAddress(0), Longs.toByteArray(viewer));
        }

        @Override
        public long fingerprint() {
            return viewer;
        }
    }
}
