package tv.tiercast.protocol.ts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyFramesTest {
    private static final byte[] KEY = packet("47410030 07 50 00007b0c7e00 000001e0");
    private static final byte[] OTHER_PICTURE = packet("47410031 07 10 00007b0c7e00 000001e0");
    private static final byte[] SOUND = packet("47410130 01 40 000001c0");
    private static final byte[] PADDING = packet("471fff10");

    @Test
    void onlyAPictureWithTheIndicatorIsAKeyFrame() {
        assertThat(scan(PADDING, SOUND, KEY)).isTrue();
        assertThat(scan(PADDING, SOUND, OTHER_PICTURE)).isFalse();
        assertThat(TsPackets.clock(KEY, 0)).isEqualTo(63_000);
    }

    @Test
    void anRtpHeaderIsSkippedWithItsSourcesAndExtension() {
        assertThat(scan(hex("80210001 00000000 00000000"), KEY)).isTrue();
        assertThat(scan(hex("91210001 00000000 00000000 00000007 bede0001 47474747"), KEY))
                .isTrue();
    }

    @Test
    void aPacketThatIsCutShortOrGarbledIsNoKeyFrame() {
        assertThat(KeyFrames.startsInDatagram(KEY, KEY.length - 1)).isFalse();
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] noise = new byte[1 + random.nextInt(400)];
            random.nextBytes(noise);
            noise[0] = trial % 2 == 0 ? TsPackets.SYNC : noise[0];
            assertThat(scan(noise)).isFalse();
        }
    }

    private static boolean scan(byte[]... parts) {
        byte[] datagram = Bytes.concat(parts);
        return KeyFrames.startsInDatagram(datagram, datagram.length);
    }

    private static byte[] packet(String start) {
        return Arrays.copyOf(hex(start), TsPackets.BYTES);
    }

    private static byte[] hex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
    }
}
