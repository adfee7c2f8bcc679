package tv.tiercast.protocol.ts;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ts.RtcpFeedback.Nack;
import tv.tiercast.protocol.ts.RtcpFeedback.Reception;

class RtcpFeedbackTest {
    private static final String REPORT = "81c90007 00000007 00000009 01fffffe 0003ffff 00000000 00000000 00000000";
    private static final String NAME = "81ca0002 00000007 01014100";
    private static final String NACK = "81cd0003 00000007 00000009 ffff8001";

    @Test
    void aCompoundPacketGivesItsReportsAndRequests() {
        assertThat(parse(REPORT + NAME + "81ce0002 00000007 00000009" + NACK))
                .isEqualTo(new RtcpFeedback(
                        List.of(new Reception(7, 9, -2, 0xFFFF)), List.of(new Nack(9, List.of(0xFFFF, 0, 15)))));
    }

    @Test
    void aRequestMayComeAloneAndPadded() {
        assertThat(parse("a1cd0004 00000007 00000009 00050000 00000004").nacks())
                .containsExactly(new Nack(9, List.of(5)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "81c9",
                "41c90001 00000007",
                "81c90001 00000007",
                "80c90002 00000007",
                "80c90001 00000007 00",
                "81cd0002 00000007 00000009",
                "a1cd0003 00000007 00000009 000000ff",
                NACK + "81cd0009"
            })
    void oneThatIsMalformedIsDroppedWhole(String packet) {
        assertThat(parse(packet)).isNull();
    }

    @Test
    void oneDatagramNamesOnlySoManyNumbers() {
        RtcpFeedback feedback = parse(("81cd0012 00000007 00000009" + "0000ffff".repeat(16)).repeat(100));

        assertThat(feedback.nacks().stream()
                        .mapToInt(nack -> nack.numbers().size())
                        .sum())
                .isEqualTo(RtcpFeedback.MOST_NUMBERS);
    }

    @Test
    void aRequestIsReadAsItWasWritten() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2_000; trial++) {
            List<Integer> numbers = IntStream.iterate(
                            65_000 + random.nextInt(600), last -> last + 1 + random.nextInt(20))
                    .limit(1 + random.nextInt(100))
                    .mapToObj(number -> number & 0xFFFF)
                    .toList();
            assertThat(RtcpFeedback.parse(RtcpFeedback.request(random.nextInt(), 9, numbers))
                            .nacks())
                    .containsExactly(new Nack(9, numbers));
        }
    }

    @Test
    void noMutationThrows() {
        Random random = new Random(1);
        byte[] whole = hex(REPORT + NAME + NACK + "81c8000c" + "00".repeat(48));
        int read = 0;
        for (int trial = 0; trial < 300_000; trial++) {
            byte[] mutant = Arrays.copyOf(whole, trial % 3 == 0 ? random.nextInt(whole.length + 9) : whole.length);
            for (int left = random.nextInt(5); left > 0 && mutant.length > 0; left--) {
                mutant[random.nextInt(mutant.length)] ^=
                        (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
            }
            read += RtcpFeedback.parse(ByteBuffer.wrap(mutant)) == null ? 0 : 1;
        }
        assertThat(read).isBetween(50_000, 250_000);
    }

    @Test
    void aRetransmissionHasItsFirstNumberAheadOfThePayload() {
        String payload = "47" + "ab".repeat(TsPackets.BYTES - 1);
        byte[] original = hex("81211234 0000aaaa 00000009 0000cccc" + payload);
        ByteBuffer sent = ByteBuffer.allocate(300);
        Retransmissions.wrap(original, original.length, 5, 0x10001, sent);
        byte[] data = Arrays.copyOf(sent.array(), sent.position());

        assertThat(data).isEqualTo(hex("80600001 0000aaaa 00000005 1234" + payload));
        assertThat(Retransmissions.isOne(data, data.length)).isTrue();
        assertThat(Arrays.copyOf(data, Retransmissions.unwrap(data, data.length, 9)))
                .isEqualTo(hex("80211234 0000aaaa 00000009" + payload));
        byte[] ofType96 = hex("80601234 0000aaaa 00000009 470047" + "00".repeat(TsPackets.BYTES - 3));
        assertThat(Retransmissions.isOne(ofType96, ofType96.length)).isFalse();
    }

    private static RtcpFeedback parse(String text) {
        return RtcpFeedback.parse(ByteBuffer.wrap(hex(text)));
    }

    private static byte[] hex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
    }
}
