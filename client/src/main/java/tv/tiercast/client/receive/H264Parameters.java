package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.NalCopier.require;

import java.util.Set;

/** What it takes of H.264's parameter sets (7.3.2) to read a slice's header. */
final class H264Parameters {
    private static final Set<Integer> PROFILES_WITH_CHROMA_FORMAT =
            Set.of(100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135);

    private H264Parameters() {}

    /** @param orderBits of {@code pic_order_cnt_lsb}, or 0 if the order follows from the frame's number */
    record Sequence(int id, boolean planesApart, boolean hasChroma, int numberBits, int orderBits, boolean framesOnly) {
        static Sequence read(NalCopier unit) {
            int profile = unit.bits(24) >> 16;
            int id = unit.code();
            int chromaFormat = 1;
            boolean planesApart = false;
            if (PROFILES_WITH_CHROMA_FORMAT.contains(profile)) {
                chromaFormat = unit.code();
                planesApart = chromaFormat == 3 && unit.flag();
                unit.codes(2); // the bit depths
                unit.flag();
                int lists = !unit.flag() ? 0 : chromaFormat == 3 ? 12 : 8;
                for (int list = 0; list < lists; list++) {
                    skipScalingList(unit, list < 6 ? 16 : 64);
                }
            }
            int numberBits = unit.code() + 4;
            int orderType = unit.code();
            int orderBits = orderType == 0 ? unit.code() + 4 : 0;
            // Type 1 derives the order from a cycle, which would not survive new numbers.
            require(id < 32 && numberBits <= 16 && orderBits <= 16 && orderType != 1);
            unit.code(); // how many references
            unit.flag();
            unit.codes(2); // the size
            return new Sequence(id, planesApart, chromaFormat != 0 && !planesApart, numberBits, orderBits, unit.flag());
        }

        private static void skipScalingList(NalCopier unit, int size) {
            int scale = unit.flag() ? 8 : 0;
            for (int i = 0; i < size && scale != 0; i++) {
                int code = unit.code();
                scale = (scale + (code % 2 == 1 ? (code + 1) / 2 : -code / 2)) & 0xFF;
            }
        }
    }

    record Picture(
            int id,
            int sequenceId,
            boolean cabac,
            boolean ordersBottomField,
            int forwardReferences,
            int backwardReferences,
            boolean weighsP,
            boolean weighsB,
            boolean controlsDeblocking,
            boolean countsRedundant) {
        static Picture read(NalCopier unit) {
            int id = unit.code();
            int sequenceId = unit.code();
            boolean cabac = unit.flag();
            boolean ordersBottomField = unit.flag();
            require(id < 256 && unit.code() == 0); // no slice groups
            int forward = unit.code() + 1;
            int backward = unit.code() + 1;
            boolean weighsP = unit.flag();
            boolean weighsB = unit.bits(2) == 1;
            unit.codes(3); // the quantizers
            boolean deblocking = unit.flag();
            unit.flag();
            return new Picture(
                    id,
                    sequenceId,
                    cabac,
                    ordersBottomField,
                    forward,
                    backward,
                    weighsP,
                    weighsB,
                    deblocking,
                    unit.flag());
        }
    }
}
