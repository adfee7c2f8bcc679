package tv.tiercast.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.runtime.keys.Revocation;

class LinkGuardTest {
    private static final Instant NOW = Instant.ofEpochSecond(1_000_000);
    private static final Identity.Issuer ENROLLED = new Identity.Issuer("controller-0", Instant.EPOCH);
    private static final Identity FORWARDER = new Identity(Identity.Role.FORWARDER, "forwarder", SiteSet.ALL);

    private final LinkGuard guard = new LinkGuard(revocation -> true);

    @Test
    void anEnrolledPeerThatHasShownItsNewCertificateRaisesNoAlarmForALinkThatIsOnItsWayOut() {
        Identity old = agent(5, ENROLLED);
        guard.admit(new IdleLink(), FORWARDER, old, NOW);
        guard.sweep(FORWARDER, NOW);
        assertThat(guard.expiring()).containsExactly(old);

        guard.admit(new IdleLink(), FORWARDER, agent(30, ENROLLED), NOW);
        guard.sweep(FORWARDER, NOW);
        assertThat(guard.expiring()).isEmpty();
    }

    @Test
    void aCopyOfOfflineKeysThatWasNotRenewedStillRaisesTheAlarm() {
        Identity old = agent(5, null);
        guard.admit(new IdleLink(), FORWARDER, old, NOW);
        guard.admit(new IdleLink(), FORWARDER, agent(30, null), NOW);
        guard.sweep(FORWARDER, NOW);
        assertThat(guard.expiring()).containsExactly(old);
    }

    @ParameterizedTest
    @CsvSource({"9, 12", "86400, 1"})
    void linksAreReplacedInTurnOnlyIfTheOldCertificateWouldOutlastThat(int secondsLeft, int replacedAtOnce) {
        AtomicInteger replaced = new AtomicInteger();
        for (int i = 0; i < 12; i++) {
            Link link = new IdleLink();
            guard.admit(link, agent(secondsLeft, ENROLLED), FORWARDER, NOW);
            guard.onRenewal(link, replaced::incrementAndGet);
        }
        guard.sweep(agent(2 * secondsLeft, ENROLLED), NOW);
        assertThat(replaced).hasValue(replacedAtOnce);
    }

    @Test
    void keysThatOutliveALinkEndWithItsPeersCertificate() {
        guard.sweep(FORWARDER, NOW.plusSeconds(10));
        assertThat(guard.trusts(agent(5, null))).isFalse();
        assertThat(guard.trusts(agent(30, null))).isTrue();

        guard.revoke(List.of(new Revocation("agent", NOW, "signature").toText()));
        assertThat(guard.trusts(agent(30, null))).isFalse();
        assertThat(guard.trusts(FORWARDER)).isTrue();
    }

    /** It is overdue in its last 7 s. */
    private static Identity agent(int secondsLeft, Identity.@Nullable Issuer issuer) {
        Instant expires = NOW.plusSeconds(secondsLeft);
        return new Identity(
                Identity.Role.AGENT,
                "agent",
                SiteSet.ALL,
                Integer.toHexString(secondsLeft),
                Instant.EPOCH,
                expires.minusSeconds(7),
                expires,
                issuer);
    }

    private static final class IdleLink implements Link {
        @Override
        public void send(byte[] frame) {}

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public Identity peer() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Loop loop() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
