package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.Mend;

class MendCopiesTest {
    private final MendCopies copies = new MendCopies();

    @Test
    void copiesOfALargeTableLeaveMostOfTheGuaranteedRateFree() {
        Mend mend = mend(1, 1_250_000);
        assertThat(LongStream.range(0, 30_000).filter(ms -> copies.take(mend, true, ms)))
                .containsExactly(0L, 2_000L, 6_000L, 14_000L, 22_000L);
    }

    @Test
    void aCopyThatWasPutOffGoesOnceAndANewQuestionAtOnce() {
        Mend mend = mend(1, 1_250_000);
        assertThat(LongStream.range(0, 30_000).filter(ms -> copies.take(mend, ms == 5, ms)))
                .containsExactly(0L, 2_000L);
        assertThat(copies.take(mend(2, 1_250_000), false, 2_001)).isTrue();
    }

    @Test
    void aSmallTableGoesWheneverItIsAskedFor() {
        Mend mend = mend(1, 20_000);
        assertThat(LongStream.of(0, 0, 1).filter(ms -> copies.take(mend, true, ms)))
                .hasSize(3);
    }

    private static Mend mend(long id, int bytes) {
        return Mend.newBuilder()
                .setId(id)
                .setTable(ByteString.copyFrom(new byte[bytes]))
                .build();
    }
}
