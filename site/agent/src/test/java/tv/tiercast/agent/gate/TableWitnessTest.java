package tv.tiercast.agent.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.standby.AgentRoster;

class TableWitnessTest {
    private static final Table RUNNING =
            Table.newBuilder().setTellsBudgets(true).build();
    private static final Table RELOADED = RUNNING.toBuilder().setReloaded(true).build();

    private final TableWitness witness = new TableWitness();

    @Test
    void anAgentThatKnowsOnlyADiskGivesAStandbyItsTurn() {
        witness.onTable(RELOADED, TableWitness.Reading.KNOWN, 5);
        witness.advance(5, 1_000);
        witness.advance(5, 1_399);
        assertThat(witness.trust()).isEqualTo(TableTrust.AWAITING_STANDBY);
        witness.advance(5, 1_400);
        assertThat(witness.trust()).isEqualTo(TableTrust.DISK_ONLY);
    }

    @ParameterizedTest
    @CsvSource({"5, FOLLOWED", "4, DISK_ONLY"})
    void anotherAgentThatFollowedTheSameTableSpeaksForIt(long followedVersion, TableTrust trust) {
        AgentRoster.Builder roster = AgentRoster.newBuilder();
        roster.addEntriesBuilder().getAttendanceBuilder().getFollowedBuilder().setVersion(followedVersion);
        witness.onTable(RELOADED, TableWitness.Reading.NEWS, 5);
        witness.onRoster(roster.build());

        witness.advance(5, 0);
        witness.advance(5, 400);

        assertThat(witness.trust()).isEqualTo(trust);
    }

    @Test
    void aStandbyStillFollowsATableThatWasRestoredUnlessItMissedABudget() {
        witness.onTable(RUNNING, TableWitness.Reading.NEWS, 5);
        witness.onTable(RELOADED, TableWitness.Reading.KNOWN, 5);
        witness.onTable(RELOADED, TableWitness.Reading.KNOWN, 6);
        assertThat(witness.trust()).isEqualTo(TableTrust.FOLLOWED);
        assertThat(question().getFollowedBudgets()).isTrue();

        witness.onTable(RELOADED, TableWitness.Reading.NEWS, 7);
        assertThat(question().getFollowed()).isFalse();
    }

    @Test
    void aStandbyProvesNothingOfBudgetsIfTheForwarderThatItFollowedWasOfAnEarlierRelease() {
        witness.onTable(Table.getDefaultInstance(), TableWitness.Reading.NEWS, 5);
        witness.onTable(RELOADED, TableWitness.Reading.KNOWN, 5);

        assertThat(question().getFollowed()).isTrue();
        assertThat(question().getFollowedBudgets()).isFalse();
    }

    @Test
    void anInstallThatALinkClosedOverIsUnconfirmedUntilTheTableHasIt() {
        witness.onInstalled(5);
        witness.onLink(false, 5, 7);
        witness.onTable(RELOADED, TableWitness.Reading.OWN, 5);
        assertThat(witness.trust()).isEqualTo(TableTrust.UNCONFIRMED);
        assertThat(question().getUnconfirmedVersion()).isEqualTo(7);

        witness.onInstalled(7);
        assertThat(witness.trust()).isEqualTo(TableTrust.WITNESSED);
    }

    @Test
    void aStandbySaysHowLongAgoItLostTheForwarder() {
        witness.onTable(RUNNING, TableWitness.Reading.NEWS, 5);
        witness.advance(5, 0);
        witness.onLink(false, 5, 5);
        witness.advance(5, 1_000);
        witness.onLink(true, 5, 5);
        witness.onTable(RELOADED, TableWitness.Reading.KNOWN, 5);
        witness.advance(5, 8_000);

        assertThat(question().getFollowedAgoMs()).isEqualTo(7_000);
    }

    private Mend question() {
        Mend.Builder question = Mend.newBuilder();
        witness.describeIn(question);
        return question.build();
    }
}
