package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.plan.SmallLineups.lineup;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.SiteRequest;

/** The ledger keeps the term of each viewer's ticket. */
class TicketRenewalTest {
    private TestSite site = siteOf(100_000);

    @ParameterizedTest
    @ValueSource(ints = {500, 100_000})
    void aNewerTicketAtTheSamePriorityChangesNoAssignment(int budgetKbps) {
        site = siteOf(budgetKbps);
        join(1);
        SiteRequest renewal = request(1, term(9)).toBuilder()
                .setRequestKey(site.ledger.requestKey(0))
                .build();

        SiteRecord record = site.submit(List.of(renewal));

        assertThat(record.getChangesList()).isEmpty();
        assertThat(record.getRefusalsList()).isEmpty();
        assertThat(site.ledger.ticket(0)).isEqualTo(term(9));
    }

    @Test
    void renewalsInAShortageShareARecordUpToTheFirstRequestForSomethingElse() {
        site = siteOf(500);
        for (int viewer = 1; viewer <= 5; viewer++) {
            join(viewer);
        }
        List<SiteRequest> requests = List.of(
                request(1, term(11)),
                request(2, term(12)),
                request(3, term(13)),
                request(4, term(14)).toBuilder().setPriority(CRITICAL).build(),
                request(5, term(15)));

        SiteRecord record = site.commit(Work.of(requests));

        assertThat(record.getChangesList()).map(Change::getTicket).containsExactly(term(11), term(12), term(13));
        assertThat(record.getChangesList()).map(Change::getKbps).containsOnly(400);
        assertThat(site.unsettled(Work.of(requests))).isEqualTo(requests.subList(3, 5));
    }

    @Test
    void soDoTheAgentsOwnAndTheRequestsThatTheyHaveOvertaken() {
        site = siteOf(500);
        join(1);
        join(2);

        SiteRecord own = site.commit(Work.of(Stream.of(1, 2)
                .map(viewer -> request(viewer, term(9)).toBuilder()
                        .setRequestKey(site.ledger.requestKey(site.ledger.slotOf(viewer)))
                        .build())
                .toList()));
        SiteRecord asked = site.commit(Work.of(List.of(request(1, term(9)), request(2, term(9)))));

        assertThat(own.getRenewalsList()).map(Renewal::getViewer).containsExactly(1L, 2L);
        assertThat(asked.getChangesList()).map(Change::getViewer).containsExactly(1L, 2L);
    }

    @Test
    void aRenewalStillFollowsItsViewersLinkDown() {
        site = siteOf(4_100);
        join(1);
        assertThat(site.kbps(1)).isEqualTo(4000);
        site.settle(Work.of(List.of(
                request(1, term(9)).toBuilder().setLink(LinkState.of(400, 0)).build())));
        assertThat(site.kbps(1)).isEqualTo(400);
    }

    @Test
    void termsFollowTheirViewersIntoOtherSlotsAndSnapshotsAndLeaveCopiesAlone() {
        for (int viewer = 1; viewer <= 20; viewer++) {
            join(viewer);
        }
        Ledger before = new Ledger(site.ledger);

        site.leave(1);
        site.tune(21, 1, "tv", BASIC);

        Ledger after = Ledger.fromSnapshot(site.ledger.snapshot());
        assertThat(after.ticket(after.slotOf(20))).isEqualTo(term(20));
        assertThat(after.ticket(after.slotOf(21))).isEqualTo(TicketTerm.getDefaultInstance());
        assertThat(before.ticket(before.slotOf(1))).isEqualTo(term(1));
        assertThat(before.ticket(before.slotOf(20))).isEqualTo(term(20));
    }

    private static TestSite siteOf(int budgetKbps) {
        return new TestSite(lineup(4, new int[] {400, 4000}), budgetKbps);
    }

    private void join(int viewer) {
        site.submit(List.of(request(viewer, term(viewer))));
    }

    private SiteRequest request(int viewer, TicketTerm term) {
        return site.request(viewer, 1, "tv", BASIC, LinkState.of(4000, 0)).toBuilder()
                .setTicket(term)
                .build();
    }

    private static TicketTerm term(long issuedUs) {
        return TicketTerm.newBuilder()
                .setIssuedUs(issuedUs)
                .setExpiresS(100 + issuedUs)
                .build();
    }
}
