package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.SealedSiteSettings;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.TicketClaims;
import tv.tiercast.testing.OpenBug;

class KeyringTest {
    private static final List<Long> VIEWERS = LongStream.range(0, PriorityOverrides.MAX_PER_SITE)
            .mapToObj(i -> Ticket.MAX_VIEWER - PriorityOverrides.MAX_PER_SITE + i)
            .toList();

    private final Keyring owner = new Keyring(0, () -> 1);

    @Test
    void theNoteHasEveryOverriddenMembersTicketPriorityAlsoWhenAllAreClearedAtOnce() {
        SiteKeys.Builder keys = SiteKeys.newBuilder().setVersion(1);
        for (long viewer : VIEWERS) {
            keys.getOverridesBuilder().addViewer(viewer).addPriority(Priority.CRITICAL);
            owner.members.noteTicketPriority(viewer, Priority.PREMIUM);
        }
        owner.onKeys(keys.build(), true, 0);
        assertThat(VIEWERS).map(successor()::ticketPriorityOf).containsOnly(Priority.PREMIUM);

        owner.onKeys(keys.clearOverrides().build(), true, 0);
        assertThat(VIEWERS).map(successor()::ticketPriorityOf).containsOnly(Priority.PREMIUM);
    }

    @Test
    void aNotedPriorityCountsOnlyUntilTheLedgerHasOne() {
        owner.members.noteTicketPriority(1, Priority.BASIC);
        Session session = new Session(1, 0, owner, unused -> {});
        TicketTerm.Builder term = TicketTerm.newBuilder().setKeyId(1);

        session.noteTicket(term.build());
        assertThat(session.knownTicketPriority()).isEqualTo(Priority.BASIC);
        session.noteTicket(term.setPriority(Priority.PREMIUM).build());
        assertThat(session.knownTicketPriority()).isEqualTo(Priority.PREMIUM);
    }

    @Test
    void theNoteHasRoomForThousandsOfUnrecordedTickets() {
        TicketKey master = MasterKeys.generate(1, () -> 7);
        owner.onKeys(MasterKeys.forSite(List.of(master), 1, 0), true, 0);
        Credential ticket = owner.credential(
                1, SiteKey.derive(master, 0).issue(1, Priority.BASIC, 0).claimBytes());
        List<Session> members = LongStream.range(0, 10_000)
                .mapToObj(i -> new Session(Ticket.MAX_VIEWER - i, 0, owner, unused -> {}))
                .toList();
        members.forEach(member -> owner.unrecorded.add(member, ticket));

        UnrecordedTickets next = nextKeyring().unrecorded;

        assertThat(members.subList(0, 3_500)).allMatch(member -> next.has(member, ticket));
        OpenBug.breaks(
                "The note has no room for all of a large site's unrecorded tickets.",
                () -> assertThat(next.has(members.get(9_999), ticket)).isTrue());
    }

    @Test
    void theNoteNamesStrandedMembersAndOnlyWhenItIsFullTakesAllForStranded() {
        owner.onKeys(SiteKeys.newBuilder().setVersion(1).build(), true, 0);
        owner.members.noteStranded(Map.of(1L, "a:7500", 2L, "b:7500"));
        assertThat(List.of(1L, 2L, 3L)).map(successor()::lastAgentOf).containsExactly("a:7500", "b:7500", null);

        Map<Long, String> crowd = new LinkedHashMap<>();
        LongStream.range(0, 20_000).forEach(i -> crowd.put(Ticket.MAX_VIEWER - i, "a:7500"));
        owner.members.noteStranded(crowd);
        assertThat(crowd.keySet()).map(successor()::lastAgentOf).containsOnly("a:7500");
    }

    @Test
    void aKeyThatTheControllersHaveLostWorksUntilTheyStopNamingIt() {
        TicketKey master = MasterKeys.generate(2, () -> 7);
        Ticket ticket = SiteKey.derive(master, 0).issue(1, Priority.STANDARD, 0);
        owner.onKeys(MasterKeys.forSite(List.of(master), 1, 0), true, 0);
        Credential before = owner.credential(1, ticket.claimBytes());

        SiteKeys.Builder named = SiteKeys.newBuilder()
                .setVersion(2)
                .addKeys(TicketKey.newBuilder().setId(2));
        owner.onKeys(named.build(), true, 0);
        Keyring next = new Keyring(0, () -> 1);
        next.onNote(owner.note(), false);
        assertThat(next.credential(1, ticket.claimBytes())).isNotNull().isEqualTo(before);

        owner.onKeys(named.setVersion(3).clearKeys().build(), true, 0);
        assertThat(owner.credential(1, ticket.claimBytes())).isNull();
    }

    @Test
    void anOwnerThatReadsTheNoteLateFindsALostKeyThereUnlessItHasBeenRetired() {
        List<TicketKey> masters = List.of(MasterKeys.generate(2, () -> 7), MasterKeys.generate(3, () -> 8));
        owner.onKeys(MasterKeys.forSite(masters, 1, 0), true, 0);
        SiteKeys.Builder named = MasterKeys.forSite(List.of(MasterKeys.generate(9, () -> 9)), 2, 0).toBuilder()
                .addKeys(TicketKey.newBuilder().setId(3));

        Keyring rebooted = new Keyring(0, () -> 1);
        rebooted.onKeys(named.build(), true, 0);
        rebooted.onNote(owner.note(), true);
        Keyring next = new Keyring(0, () -> 1);
        next.onNote(rebooted.note(), false);

        List<ByteString> claims = masters.stream()
                .map(master -> SiteKey.derive(master, 0).issue(1, Priority.STANDARD, 0))
                .map(Ticket::claimBytes)
                .toList();
        for (Keyring later : List.of(rebooted, next)) {
            assertThat(later.version()).isEqualTo(2);
            assertThat(later.credential(1, claims.get(0))).isNull();
            assertThat(later.credential(1, claims.get(1))).isNotNull().isEqualTo(owner.credential(1, claims.get(1)));
        }
    }

    @Test
    void sealedSettingsAreNotGivenUpForThoseOfALeaderThatHasLostThem() {
        SiteKeys.Builder keys = SiteKeys.newBuilder().setSealed(SealedSiteSettings.getDefaultInstance());
        owner.onKeys(keys.setVersion(5).build(), true, 10);
        owner.onKeys(keys.setVersion(4).build(), true, 30);
        assertThat(owner.kept().getVersion()).isEqualTo(5);
    }

    @Test
    void aTicketUnderAHigherKeyIsGivenUpOnlyOnceTheLeaderHasLongLeftThatKeyOut() {
        SiteKeys keys = MasterKeys.forSite(List.of(MasterKeys.generate(1, () -> 7)), 1, 0);
        TicketClaims madeUp = TicketClaims.newBuilder().setViewer(1).setKeyId(2).build();
        owner.onKeys(keys, true, 0);
        assertThat(owner.mayLack(madeUp)).isTrue();
        owner.onKeys(keys, true, 600_000);
        owner.onKeys(keys, false, 700_000);
        assertThat(owner.mayLack(madeUp))
                .as("after a cut-off, and a follower's word")
                .isTrue();

        owner.onKeys(keys, true, 700_000);
        assertThat(owner.mayLack(madeUp)).isFalse();
        assertThat(owner.mayLack(madeUp.toBuilder().setViewer(2).build()))
                .as("one that may be newer")
                .isTrue();
    }

    private MemberFacts successor() {
        return nextKeyring().members;
    }

    private Keyring nextKeyring() {
        ByteString note = owner.note();
        assertThat(note.size()).isLessThanOrEqualTo(64 << 10);
        Keyring next = new Keyring(0, () -> 1);
        next.onNote(note, false);
        return next;
    }
}
