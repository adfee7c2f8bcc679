package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.simulator.World;

/** Agent 11 has been granted epoch 1, and its version 1,025 is stored. */
class WatchedChainTest {
    private final List<String> problems = new ArrayList<>();
    private final WatchedChain chain = new WatchedChain(
            0, new RunLog(new World(1).machine("runner").boot().newLoop("log"), event -> {}), problems::add);

    @BeforeEach
    void storeARecord() {
        chain.onGrant(grant(1, 11).setFirstVersion(1_024).build());
        chain.onAppend(append(record()));
        chain.onReceipt(
                SiteReceipt.newBuilder().setAsker(11).setStoredVersion(1_025).build());
    }

    @Test
    void repeatsAndALaterGrantAreRight() {
        storeARecord();
        chain.onInstall(Install.newBuilder().setEpoch(1).addRecords(record()).build());
        chain.onGrant(grant(2, 12).setEndEpoch(1).build());
        assertThat(problems).isEmpty();
    }

    @Test
    void noVersionIsUsedTwice() {
        chain.onAppend(append(record().setThroughSeq(1)));
        chain.onInstall(Install.newBuilder()
                .setEpoch(1)
                .addRecords(record().setThroughSeq(1))
                .build());
        assertThat(problems)
                .containsExactly(
                        "two steps bear version 1025",
                        "its forwarder and its controllers got different records of version 1025");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsForgottenUnlessHistoryIsLost(boolean lost) {
        if (lost) {
            chain.onLoss();
        }
        chain.onReceipt(SiteReceipt.newBuilder()
                .setAsker(11)
                .setBroken(BrokenRule.HISTORY_LOST)
                .build());
        chain.onGrant(grant(1, 12).clearDeclared().build());
        chain.onGrant(grant(2, 13).build());
        chain.onGrant(grant(3, 14)
                .setEndEpoch(1)
                .setChain(StoredChain.newBuilder()
                        .setSnapshot(SiteSnapshot.newBuilder()
                                .setVersion(1_024)
                                .build()
                                .toByteString()))
                .build());
        chain.onDeclared(
                DeclaredBudget.newBuilder().setRevision(1).addRefused(7).build());
        assertThat(problems).hasSize(lost ? 0 : 5).allMatch(problem -> problem.startsWith("lost write"));
    }

    private static SiteGrant.Builder grant(long epoch, long agent) {
        return SiteGrant.newBuilder()
                .setAsker(agent)
                .setOwner(Owner.newBuilder().setEpoch(epoch).setClockId(agent))
                .setDeclared(DeclaredBudget.newBuilder().setRevision(epoch));
    }

    private static SiteRecord.Builder record() {
        return SiteRecord.newBuilder().setVersion(1_025).setParent(1_024);
    }

    private static SiteAppend append(SiteRecord.Builder record) {
        return SiteAppend.newBuilder()
                .setClockId(11)
                .addSteps(Steps.of(record.build()).toByteString())
                .build();
    }
}
