package tv.tiercast.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SipHashTest {
    @Test
    void agreesWithGuavaAtEveryLength() {
        Random random = new Random(1);
        byte[] data = new byte[Datagrams.MAX_BYTES];
        for (int length = 0; length <= data.length; length++) {
            random.nextBytes(data);
            long k0 = random.nextLong();
            long k1 = random.nextLong();
            assertThat(SipHash.of(k0, k1, data, length))
                    .isEqualTo(
                            Hashing.sipHash24(k0, k1).hashBytes(data, 0, length).asLong());
        }
    }
}
