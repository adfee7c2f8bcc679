package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.protocol.ledger.GroupList;
import tv.tiercast.protocol.ledger.GroupsAlike;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.site.ControllerFrame;

/** Two sites share a link, which is cut while one of them is cut off. */
class SharedLinkRunTest {
    private static final Plot PLOT = new Plot(
            1,
            """
duration_s: 56
sites: {count: 2, viewers: 20, spread: 0}
channels: {count: 40}
zaps_per_hour: 200
events:
  - {at_s: 2, do: cut_off, sites: 1, for_s: 4}
""",
            2,
            LadderShape.BUILT_IN,
            List.of(new Twist(Twist.Kind.SHARED_LINK, 0, 0, 3), new Twist(Twist.Kind.LINK_BUDGET, 3, 9, 3)));

    @Test
    void theUnionFitsAndTheLinkIsSpentAgainAfterwards() {
        SeedOutcome outcome = new Simulation(PLOT, HistoryStore.inMemory()).run();
        assertThat(outcome.problems()).isEmpty();
        assertThat(outcome.verdict().judged(Check.SPENT_LINK)).isPositive();
    }

    @Test
    void theCheckerCatchesGrantsThatAreTooWide() {
        assertCaught(
                PLOT,
                "the shared link ring carries",
                shared -> shared.getAlikeBuilderList().forEach(groups -> groups.addKbps(9_000)));
    }

    @Test
    void andOnesThatAreTooNarrow() {
        assertCaught(
                PLOT,
                "has long granted only",
                shared -> shared.getAlikeBuilderList()
                        .forEach(groups -> groups.clearKbps().addKbps(400)));
    }

    @Test
    void andOnesThatPassOverSomeChannels() {
        Plot calm = new Plot(1, """
                duration_s: 25
                sites: {count: 2, viewers: 20, spread: 0}
                channels: {count: 40}
                links: {phone: fiber, tablet: fiber, tv: fiber}
                zaps_per_hour: 0
                """, 2, LadderShape.BUILT_IN, List.of(new Twist(Twist.Kind.SHARED_LINK, 0, 0, 5)));
        assertCaught(calm, "though the shared link ring could have given it", shared -> {
            List<Integer> passedOver = List.of(1, 2, 3, 4, 5);
            for (GroupsAlike.Builder groups : shared.getAlikeBuilderList()) {
                List<Integer> others = new ArrayList<>(groups.getChannelList());
                others.removeAll(passedOver);
                groups.clearChannel().addAllChannel(others);
            }
            shared.addAlikeBuilder().addAllChannel(passedOver).addKbps(400);
        });
    }

    private static void spoil(Consumer<GroupList.Builder> edit, LinkGrant.Builder grant) {
        try {
            GroupList.Builder shared = GroupList.newBuilder().mergeFrom(grant.getShared());
            edit.accept(shared);
            grant.setShared(shared.build().toByteString());
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private static void assertCaught(Plot plot, String words, Consumer<GroupList.Builder> edit) {
        Simulation buggy = new Simulation(plot, HistoryStore.inMemory());
        new Tampering(buggy, plot.scenario())
                .frames(
                        "controller",
                        "agent",
                        ControllerFrame::newBuilder,
                        frame -> frame.getMessagesBuilderList().forEach(message -> {
                            if (message.getDeclared().hasLink()) {
                                spoil(edit, message.getDeclaredBuilder().getLinkBuilder());
                            }
                            if (message.getReceipt().getDeclared().hasLink()) {
                                spoil(
                                        edit,
                                        message.getReceiptBuilder()
                                                .getDeclaredBuilder()
                                                .getLinkBuilder());
                            }
                        }));
        assertThat(buggy.run().problems()).anyMatch(problem -> problem.contains(words));
    }
}
