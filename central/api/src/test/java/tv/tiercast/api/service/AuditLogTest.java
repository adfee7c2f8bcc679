package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.site.DeclarationHistory;

class AuditLogTest {
    @Test
    void aFleetThatEnrolsPushesOutNeitherItsTokensEntryNorAnyOther() {
        List<AuditEntry> earlier = List.of(
                AuditEntries.of(System.currentTimeMillis(), "operator", "token add", "night-shift"),
                AuditEntries.of(System.currentTimeMillis(), "night-shift", AuditEntries.ENROLMENT_TOKENS, "all"));
        List<AuditEntry> fleet = IntStream.range(0, 3000)
                .mapToObj(site -> AuditEntries.of(
                        System.currentTimeMillis(), "(site-" + site + "-main)", AuditEntries.ENROLMENT, ""))
                .toList();

        assertThat(AuditEntries.merged(earlier, fleet))
                .hasSize(AuditEntries.KEPT + 2)
                .containsAll(earlier);
    }

    @Test
    void aBudgetsEntryGrowsButNeverShrinks() {
        assertThat(AuditEntries.merged(List.of(budget(1, 2)), List.of(budget(1, 5))))
                .containsExactly(budget(1, 5));
        assertThat(AuditEntries.merged(List.of(budget(1, 5)), List.of(budget(1, 2))))
                .containsExactly(budget(1, 5));
    }

    @Test
    void copyingTheShardsEntriesAgainChangesNothing() {
        List<AuditEntry> atShards =
                IntStream.rangeClosed(1, 700).mapToObj(call -> budget(call, 1)).toList();
        List<AuditEntry> trail = AuditEntries.merged(List.of(), atShards);
        assertThat(trail).isEqualTo(atShards.subList(200, 700)).isEqualTo(AuditEntries.merged(trail, atShards));
    }

    @Test
    void aFloodOfOneKindOfChangePushesOutNoOther() {
        AuditEntry token = AuditEntries.of(System.currentTimeMillis(), "noc", "token add", "crm");
        List<AuditEntry> priorities = IntStream.range(0, 700)
                .mapToObj(viewer ->
                        AuditEntries.of(System.currentTimeMillis(), "crm", AuditEntries.PRIORITY, "viewer " + viewer))
                .toList();
        List<AuditEntry> trail = AuditEntries.merged(List.of(budget(1, 1), token), priorities);
        assertThat(trail).hasSize(502).contains(budget(1, 1), token).endsWith(priorities.get(699));
        List<AuditEntry> budgets =
                IntStream.rangeClosed(2, 700).mapToObj(call -> budget(call, 1)).toList();
        assertThat(AuditEntries.merged(trail, budgets)).hasSize(1001).contains(token, budget(700, 1));
    }

    @Test
    void oneTokensFloodOfPrioritiesPushesOutOnlyItsOwn() {
        AuditEntry ruling = AuditEntries.of(
                System.currentTimeMillis(), "noc", AuditEntries.PRIORITY, "viewer 1 at site 0: revoked");
        List<AuditEntry> flood = IntStream.range(0, 700)
                .mapToObj(viewer ->
                        AuditEntries.of(System.currentTimeMillis(), "crm", AuditEntries.PRIORITY, "viewer " + viewer))
                .toList();

        assertThat(AuditEntries.merged(List.of(ruling), flood))
                .hasSize(500)
                .contains(ruling)
                .containsAll(flood.subList(201, 700));
    }

    @Test
    void aControllerThatWasGivenUpWithoutAnEntryGetsOneOnce() {
        Access.Builder access =
                Access.newBuilder().addAudit(AuditEntries.of(System.currentTimeMillis(), "noc", AuditLog.GONE, "1"));
        AuditCollector.accountFor(List.of(1, 2), access, System.currentTimeMillis());
        assertThat(access.getAuditList())
                .extracting(entry -> entry.getWho() + " " + entry.getDetail().charAt(0))
                .containsExactly("noc 1", "(cluster) 2");
        AuditCollector.accountFor(List.of(1, 2), access.clearAudit(), System.currentTimeMillis());
        assertThat(access.getAuditList()).isEmpty();
    }

    @Test
    void theTrailSaysAtWhichSitesAnOldSnapshotLeftAGap() {
        Reply.Builder reply = Reply.newBuilder();
        reply.addDeclaredBuilder().addSites(3).addSites(7).getFirstBuilder().setCall(DeclarationHistory.GAP_CALL);
        assertThat(BudgetAudit.entries(List.of(new ShardQueries.Answer(reply.build(), 0, false))))
                .singleElement()
                .matches(entry -> entry.getAction().equals("incomplete")
                        && entry.getDetail().endsWith("may be missing, at sites 3,7"));
    }

    private static AuditEntry budget(int call, int sites) {
        return AuditEntry.newBuilder()
                .setCall(call)
                .setWallMs(call)
                .setSites(sites)
                .build();
    }
}
