package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.api.model.Status;

class MembershipCommandTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAControllerWithAQuorumKnowsThatAnotherIsNoMember(boolean stale) {
        Status status = stale ? Status.newBuilder().setSettingsStale(true).build() : Status.getDefaultInstance();

        assertThat(MembershipCommand.isSurelyAbsent(status, 3)).isEqualTo(!stale);
    }
}
