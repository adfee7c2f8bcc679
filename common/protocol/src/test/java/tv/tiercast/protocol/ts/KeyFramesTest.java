package tv.tiercast.protocol.ts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({
        "H.264 IDR,                    00000109f0 0000016742 0000016588, true",
        "H.264 predicted,              00000109f0 000001419a,            false",
        "H.264 predicted with an SPS,  00000109f0 0000016742 000001419a, false",
        "H.264 open group,             00000109f0 0000016742 0000014188, true",
        "H.264 intra without an SPS,   00000109f0 0000014188,            false",
        "H.264 gradual refresh,        00000109f0 0000016742 00000106 0004 0000030102 0601c4 80 000001419a, true",
        "H.264 with no slice in sight, 00000109f0 0000010605ff,          true",
        "HEVC CRA,                     000001460150 0000014201 0000012a01, true",
        "HEVC trailing,                000001460150 0000010201,          false",
        "MPEG-2 sequence,              000001b3 1400f023 00000100 0008,  true",
        "MPEG-2 predicted,             00000100 0050,                    false",
        "VVC,                          00000100a188 0000010079,          true",
        "MPEG-4,                       00000100 00000120 00c4,           true"
    })
    void aPicturesOwnHeadersOverruleTheIndicator(String kind, String units, boolean isKey) {
        assertThat(scan(packet("47410030 01 40 000001e0 0000 800000" + units)))
                .as(kind)
                .isEqualTo(isKey);
    }

    @Test
    void aScrambledKeyFrameIsToldFromSoundByItsClock() {
        assertThat(scan(packet("474100b0 07 50 00007b0c7e00 8d1255"))).isTrue();
        assertThat(scan(packet("474100b0 0b 52 00007b0c7e00 02a9a9 ff 8d1255"))).isTrue();
        assertThat(scan(packet("474100b0 07 10 00007b0c7e00 8d1255"))).isFalse();
        assertThat(scan(packet("474101f0 01 40 8d1255"))).isFalse();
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
