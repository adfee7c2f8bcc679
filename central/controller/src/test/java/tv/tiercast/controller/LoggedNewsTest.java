package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.site.LocalRefusal;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.SiteSummary;

/** Every controller's history hears of an alarm, or of an agent's own refusal, once and under the same date. */
class LoggedNewsTest {
    private final TestCluster cluster = new TestCluster();
    private final List<Listener> histories = List.of(new Listener(), new Listener(), new Listener());
    private TestAgent agent;

    @BeforeEach
    void start() {
        for (int id = 0; id < 3; id++) {
            cluster.chroniclers.put(id, histories.get(id));
        }
        cluster.found(TestCluster.firstSettings());
        agent = cluster.audience(0, 1);
        cluster.run(3_000);
    }

    @Test
    void anAlarmIsNotRaisedAgainByANewLeaderOrARestart() {
        cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.run(5_000);
        restartInTurn();
        cluster.world.network().healAll();
        cluster.run(15_000);

        assertThat(agreed("site_cut_off")).containsExactly("site_cut_off began", "site_cut_off ended");
        assertThat(agreed("refus")).isEmpty();
    }

    @Test
    void refusalsThatTheAgentRepeatsCountOnceButThoseOfItsNextRunCountToo() {
        report(7, 1, 2);
        restartInTurn();
        report(7, 1, 2, 3);
        report(8, 1);
        report(7, 1, 2, 3);

        assertThat(agreed("refus")).containsExactly("refused 71", "refused 72", "refused 73", "refused 81");
    }

    @Test
    void refusalsThatNeverCameAreSaidToBeMissed() {
        report(7, 1);
        report(7, 5, 6);

        assertThat(agreed("refus")).containsExactly("refused 71", "refusals missed", "refused 75", "refused 76");
    }

    @Test
    void soAreThoseOfAnOwnerThatIsReplacedWhileCutOff() {
        cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.run(5_000);
        replaceTheOwner();

        assertThat(agreed("refus")).containsExactly("refusals missed");
    }

    @Test
    void soTheyAreIfItsLastWordHasJustEndedTheAlarm() {
        cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.run(5_000);
        cluster.world.network().healAll();
        cluster.await(
                "the alarm's end",
                () -> histories.get(0).heard.stream().anyMatch(item -> item.what.equals("site_cut_off ended")));
        replaceTheOwner();

        assertThat(agreed("refus")).containsExactly("refusals missed");
    }

    @Test
    void soTheyAreIfItIsReplacedBeforeAnyAlarm() {
        replaceTheOwner();

        assertThat(agreed("site_cut_off")).isEmpty();
        assertThat(agreed("refus")).containsExactly("refusals missed");
    }

    @Test
    void aStandbysRefusalsAreToldOnceAmongTheOwners() {
        report(7, 1);
        var standby = cluster.agent(0);
        standby.standby = true;
        cluster.run(2_000);
        SiteHello.Builder hello = SiteHello.newBuilder().setRefusalSeries(9).addLocalRefusals(refusal(9, 1));
        standby.send(standby.header().setHello(hello));
        report(7, 2);
        standby.send(standby.header().setHello(hello.addLocalRefusals(refusal(9, 3))));
        cluster.run(2_000);

        assertThat(agreed("refus"))
                .containsExactlyInAnyOrder("refused 71", "refused 91", "refused 72", "refusals missed", "refused 93");
    }

    @Test
    void aSiteWhoseRoomComesAndGoesHasOneAlarm() throws Exception {
        cluster.declare(0, 0, TestCluster.declaration(1, 500));
        agent.request(2, 7);
        for (int turn = 2; turn < 9; turn++) {
            cluster.run(3_000);
            cluster.declare(0, 0, TestCluster.declaration(turn, turn % 2 == 0 ? 50_000 : 500));
        }
        cluster.run(65_000);

        assertThat(agreed("site_refusing")).containsExactly("site_refusing began", "site_refusing ended");
    }

    private void replaceTheOwner() {
        TestAgent next = agent.restarted();
        cluster.world.network().healAll();
        cluster.await("a new owner", next::owns);
        cluster.run(3_000);
    }

    private void restartInTurn() {
        for (int id = 0; id < 3; id++) {
            cluster.controllers.get(id).kill();
            cluster.run(1_000);
            cluster.start(id);
            cluster.run(15_000);
        }
    }

    private void report(long series, long... numbers) {
        SiteSummary.Builder summary = SiteSummary.newBuilder().setRefusalSeries(series);
        for (long number : numbers) {
            summary.addLocalRefusals(refusal(series, number));
        }
        agent.send(agent.header().setSummary(summary));
        cluster.run(2_000);
    }

    private LocalRefusal refusal(long series, long number) {
        LocalRefusal.Builder local = LocalRefusal.newBuilder()
                .setNumber(number)
                .setAtMs(agent.header().getNowMs());
        local.getRefusalBuilder().setViewer(10 * series + number).setReason(Reason.CUT_OFF);
        return local.build();
    }

    private List<String> agreed(String prefix) {
        Set<Item> first = histories.get(0).heard;
        assertThat(histories).allSatisfy(other -> assertThat(other.heard).isEqualTo(first));
        return first.stream()
                .map(Item::what)
                .filter(what -> what.startsWith(prefix))
                .toList();
    }

    private record Item(String what, long atMs, long loggedMs) {}

    /** A replay of the log repeats the dates too, which is how a history knows it. */
    private static final class Listener implements Chronicler {
        final Set<Item> heard = new LinkedHashSet<>();

        @Override
        public boolean wantsNews() {
            return true;
        }

        @Override
        public void onAlarm(int site, String name, boolean stands, long loggedWallMs) {
            heard.add(new Item(name + (stands ? " began" : " ended"), loggedWallMs, loggedWallMs));
        }

        @Override
        public void onRefusalsMissed(int site, long loggedWallMs) {
            heard.add(new Item("refusals missed", loggedWallMs, loggedWallMs));
        }

        @Override
        public void onLocalRefusal(int site, Refusal refusal, long refusedWallMs, long loggedWallMs) {
            heard.add(new Item("refused " + refusal.getViewer(), refusedWallMs, loggedWallMs));
        }
    }
}
