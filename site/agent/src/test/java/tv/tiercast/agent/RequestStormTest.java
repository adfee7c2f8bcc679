package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;

/** More requests than the planner takes at once. The budget binds. */
class RequestStormTest extends SiteThatPlans {
    private final List<Player> crowd =
            LongStream.range(100, 1_100).mapToObj(id -> greeted(id, BASIC)).toList();
    private final Player critical = greeted(2, CRITICAL);

    RequestStormTest() {
        rig.setCapacity(2_000);
        rig.run(3_000);
        controllers.appends.clear();
    }

    @Test
    void theLaneSendsWhatItHasPlannedAfterEachTurn() {
        pileUpRequests(5);
        rig.await("the answers", 2_000, () -> answered() == crowd.size());

        assertThat(controllers.proposed().size()).as("riders share records").isLessThan(crowd.size() / 10);
        assertThat(controllers.appends).hasSizeGreaterThan(crowd.size() / 256);
    }

    /** There is no room for their channel, so each request takes a record of its own. */
    @Test
    void soItDoesIfNoneCanShareARecord() {
        rig.setCapacity(400);
        rig.run(3_000);
        controllers.appends.clear();
        pileUpRequests(6);
        rig.await("the answers", 2_000, () -> answered() == crowd.size());

        assertThat(controllers.proposed()).hasSizeGreaterThan(crowd.size());
        Set<ChainStep> seen = new HashSet<>();
        assertThat(controllers.appends)
                .map(append -> Steps.parsed(append.getStepsList()).stream()
                        .filter(seen::add)
                        .count())
                .allMatch(fresh -> fresh <= 64);
    }

    @Test
    void requestsThatHaveWaitedArePlannedInTheOrderOfTheirPriorities() {
        pileUpRequests(5);
        critical.outcome(500);

        assertThat(controllers.settled.get(1).getViewer()).isEqualTo(critical.id);
    }

    @Test
    void aStalledLeaderRefusesNobodyAndAHighPriorityOvertakesThoseNotYetPlanned() {
        controllers.settlesRequests = false;
        crowd.forEach(player -> player.ask(5));
        rig.run(100);
        critical.ask(5);
        rig.run(2_300);
        controllers.settlesRequests = true;

        // The answers of one install leave together, and reach their viewers in any order.
        long answeredBefore = 0;
        for (int ms = 0; ms < 1_100 && critical.session.busy(); ms++) {
            answeredBefore = answered();
            rig.run(1);
        }
        assertThat(critical.session.busy()).isFalse();
        assertThat(critical.settled.getOutcome()).isEqualTo(ADMITTED);
        assertThat(answeredBefore).isLessThan(2 * 256);
        rig.await("the other answers", 10_000, () -> answered() == crowd.size());
        assertThat(crowd).allMatch(player -> player.settled.getOutcome() == ADMITTED);
    }

    @Test
    void aCutWaitsForNoneOfThem() {
        controllers.commitMs = 300;
        crowd.forEach(player -> player.ask(5));
        rig.run(100);
        rig.setCapacity(500);

        awaitTold(400, 10);
        assertThat(answered()).isZero();
        rig.await("the answers", 5_000, () -> answered() == crowd.size());
        assertThat(crowd).allMatch(player -> player.assignment.getKbps() == 400);
    }

    /** They wait through a short silence of the controllers, and the critical one comes last. */
    private void pileUpRequests(int channel) {
        rig.cluster.pause();
        rig.run(300);
        crowd.forEach(player -> player.ask(channel));
        rig.run(50);
        critical.ask(channel);
        rig.run(50);
        rig.cluster.resume();
    }

    private long answered() {
        return crowd.stream().filter(player -> player.settled != null).count();
    }

    private Player greeted(long id, Priority priority) {
        Player player = new Player(rig, SiteKey.derive(rig.master, SITE).issue(id, priority, 0));
        player.tune(Ledger.MAX_CHANNEL + 1);
        return player;
    }
}
