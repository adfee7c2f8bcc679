package tv.tiercast.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DocumentTest {
    private final Random random = new Random(1);

    @Test
    void anyEditsAreRebuiltExactly() {
        for (int round = 0; round < 2_000; round++) {
            // Few letters make many blocks alike, as the tiers of a catalog are.
            int letters = 1 + random.nextInt(round % 2 == 0 ? 2 : 256);
            Document base = new Document(text(random.nextInt(round % 10 == 0 ? 40 : 3_000), letters));
            ByteString edited = base.bytes();
            for (int edits = random.nextInt(6); edits > 0; edits--) {
                int from = random.nextInt(edited.size() + 1);
                int resume = random.nextInt(edited.size() + 1);
                edited = edited.substring(0, from)
                        .concat(text(random.nextInt(50), letters))
                        .concat(edited.substring(resume));
            }

            assertThat(base.apply(new Document(edited).differenceFrom(base)).map(Document::bytes))
                    .contains(edited);
        }
    }

    @Test
    void aFewEditsOfAMegabyteTakeAFewBytes() {
        ByteString bytes = text(1 << 20, 256);
        ByteString edited = text(3, 256)
                .concat(bytes.substring(1, 500_000))
                .concat(text(20, 256))
                .concat(bytes.substring(100, 90_000))
                .concat(bytes.substring(500_000));

        assertThat(new Document(edited).differenceFrom(new Document(bytes)).size())
                .isLessThan(120);
    }

    @Test
    void aDifferenceFitsNoOtherBaseThoughItCopiesNothingThatDiffers() {
        ByteString shared = text(1_000, 256);
        Document base = new Document(shared.concat(ByteString.copyFromUtf8("a")));
        Document other = new Document(shared.concat(ByteString.copyFromUtf8("b")));

        assertThat(other.apply(new Document(shared).differenceFrom(base))).isEmpty();
    }

    @Test
    void aDamagedDifferenceGivesTheRightDocumentOrNone() {
        Document base = new Document(text(1_000, 256));
        Document next = new Document(base.bytes().substring(300).concat(text(100, 256)));
        ByteString difference = next.differenceFrom(base);
        for (int at = 0; at < difference.size(); at++) {
            byte[] flipped = difference.toByteArray();
            flipped[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));

            assertThat(base.apply(ByteString.copyFrom(flipped)).orElse(next).bytes())
                    .isEqualTo(next.bytes());
            assertThat(base.apply(difference.substring(0, at)).orElse(next).bytes())
                    .isEqualTo(next.bytes());
        }
    }

    private ByteString text(int length, int letters) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) random.nextInt(letters);
        }
        return ByteString.copyFrom(bytes);
    }
}
