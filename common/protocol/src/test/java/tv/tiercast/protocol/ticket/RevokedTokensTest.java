package tv.tiercast.protocol.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.testing.KnownBug;

class RevokedTokensTest {
    @Test
    @KnownBug("a site forgets a revoked token after 500 later ones, so an older backup brings it back")
    void aSiteRemembersARevocationForAsLongAsABackupMayHoldItsToken() {
        List<Long> later = LongStream.rangeClosed(2, 501).boxed().toList();

        assertThat(RevokedTokens.merged(List.of(1L), later)).contains(1L);
    }
}
