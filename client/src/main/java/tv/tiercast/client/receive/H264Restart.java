package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.NalCopier.require;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import tv.tiercast.client.receive.H264Parameters.Picture;
import tv.tiercast.client.receive.H264Parameters.Sequence;
import tv.tiercast.protocol.ts.VideoSyntax;

/**
 * Makes a decoder start afresh at an open group of H.264, where it would go on counting from another stream's pictures.
 * The first picture becomes an IDR picture, and those after it are numbered from there until the stream restarts by itself.
 * The slice headers are those of H.264 7.3.3. If the first picture cannot be rewritten, nothing is.
 */
final class H264Restart {
    private static final int SLICE = 1;
    private static final int IDR_SLICE = 5;
    private static final int SEQUENCE_PARAMETERS = 7;
    private static final int PICTURE_PARAMETERS = 8;
    private static final int P = 0;
    private static final int B = 1;
    private static final int I = 2;
    private static final int END_OF_REORDERING = 3;
    private static final int FREE_SHORT_TERM = 1;
    private static final int MAKE_LONG_TERM = 3;
    private static final int FREE_ALL = 5;
    private static final int KEEP_AS_LONG_TERM = 6;

    /** It must differ from that of an IDR picture just before, and encoders count from 0. With its flag it adds whole bytes, so raw blocks stay aligned. */
    private static final int IDR_ID = 0xFFFE;

    private final Map<Integer, Sequence> sequences = new HashMap<>();
    private final Map<Integer, Picture> pictures = new HashMap<>();
    private boolean begun;
    private boolean ended;
    private boolean inFirstPicture;
    private boolean firstIsBottom;
    private boolean freesAll;
    private int firstNumber;
    private int firstOrder;

    /** The present frame's number, which does not wrap. */
    private long number;

    /** Takes each PES packet that is played, from the key frame on, and returns the one to write. */
    byte[] rewrite(byte[] frame) {
        if (ended) {
            return frame;
        }
        boolean isFirst = !begun;
        ByteArrayOutputStream out = new ByteArrayOutputStream(frame.length + 16);
        int copied = 0;
        int at = VideoSyntax.unitAfter(frame, VideoSyntax.firstByteOfVideo(frame, 0, frame.length), frame.length);
        for (int next; at < frame.length && !ended; at = next) {
            if ((frame[at] & 0x1F) == IDR_SLICE) {
                ended = true; // unread, since hundreds of a relay's players may enter at one key frame
                break;
            }
            next = VideoSyntax.unitAfter(frame, at, frame.length);
            int end = next == frame.length ? next : next - 3;
            while (end > at && frame[end - 1] == 0) {
                end--;
            }
            try {
                NalCopier unit = new NalCopier(frame, at, end);
                int header = unit.takeBits(8);
                if ((header & 0x1F) == SLICE) {
                    byte[] slice = slice(unit, header);
                    out.write(frame, copied, at - copied);
                    out.writeBytes(slice);
                    copied = end;
                } else {
                    note(unit, header & 0x1F);
                }
            } catch (IllegalArgumentException unreadable) {
                if (isFirst) {
                    ended = true;
                    return frame;
                }
            }
        }
        ended |= freesAll;
        if (copied == 0) {
            return frame;
        }
        out.write(frame, copied, frame.length - copied);
        byte[] rewritten = out.toByteArray();
        rewritten[4] = 0; // video may leave its length open
        rewritten[5] = 0;
        return rewritten;
    }

    private void note(NalCopier unit, int type) {
        if (type == SEQUENCE_PARAMETERS) {
            Sequence sequence = Sequence.read(unit);
            sequences.put(sequence.id(), sequence);
        } else if (type == PICTURE_PARAMETERS) {
            Picture picture = Picture.read(unit);
            pictures.put(picture.id(), picture);
        }
    }

    private byte[] slice(NalCopier unit, int header) {
        int firstBlock = unit.takeCode();
        int statedType = unit.takeCode();
        int type = statedType % 5;
        Picture picture = pictures.get(unit.takeCode());
        Sequence sequence = picture == null ? null : sequences.get(picture.sequenceId());
        if (picture == null || sequence == null || type > I) {
            throw new IllegalArgumentException("a slice without its parameters, or a switching slice");
        }
        int plane = unit.takeBits(sequence.planesApart() ? 2 : 0);
        int statedNumber = unit.takeBits(sequence.numberBits());
        boolean isField = !sequence.framesOnly() && unit.takeBits(1) == 1;
        boolean isBottom = isField && unit.takeBits(1) == 1;
        int order = unit.takeBits(sequence.orderBits());
        boolean isReference = (header & 0x60) != 0;
        if (!begun) {
            begun = true;
            inFirstPicture = true;
            firstNumber = statedNumber;
            firstIsBottom = isBottom;
            firstOrder = order;
        }
        inFirstPicture &= statedNumber == firstNumber && isBottom == firstIsBottom;
        require(!inFirstPicture || (type == I && isReference));
        number += (statedNumber - firstNumber - number) & ((1 << sequence.numberBits()) - 1);

        unit.putBits(8, inFirstPicture ? (header & 0x60) | IDR_SLICE : header);
        unit.putCode(firstBlock);
        unit.putCode(statedType);
        unit.putCode(picture.id());
        unit.putBits(sequence.planesApart() ? 2 : 0, plane);
        unit.putBits(sequence.numberBits(), (int) number);
        unit.putBits(sequence.framesOnly() ? 0 : 1, isField ? 1 : 0);
        unit.putBits(isField ? 1 : 0, isBottom ? 1 : 0);
        if (inFirstPicture) {
            unit.putCode(IDR_ID);
        }
        unit.putBits(sequence.orderBits(), order - firstOrder);
        unit.codes(sequence.orderBits() > 0 && picture.ordersBottomField() && !isField ? 1 : 0);
        unit.codes(picture.countsRedundant() ? 1 : 0);
        if (type != I) {
            copyPrediction(unit, type, sequence, picture);
        }
        if (isReference) {
            rewriteMarking(unit, isField ? 2 * number + 1 : number);
        }
        unit.codes(picture.cabac() && type != I ? 2 : 1);
        if (picture.controlsDeblocking() && unit.code() != 1) {
            unit.codes(2);
        }
        return unit.finish(picture.cabac());
    }

    /** References are named by their distances, which new numbers leave alone. */
    private static void copyPrediction(NalCopier unit, int type, Sequence sequence, Picture picture) {
        unit.bits(type == B ? 1 : 0);
        boolean overrides = unit.flag();
        int references = overrides ? unit.code() + 1 : picture.forwardReferences();
        if (type == B) {
            references += overrides ? unit.code() + 1 : picture.backwardReferences();
        }
        for (int list = P; list <= type; list++) {
            for (boolean reorders = unit.flag(); reorders && unit.code() != END_OF_REORDERING; ) {
                unit.code();
            }
        }
        if (type == B ? picture.weighsB() : picture.weighsP()) {
            unit.codes(sequence.hasChroma() ? 2 : 1);
            for (int i = 0; i < references; i++) {
                unit.codes(unit.flag() ? 2 : 0);
                unit.codes(sequence.hasChroma() && unit.flag() ? 4 : 0);
            }
        }
    }

    /** Leaves out the orders that concern pictures from before the first, which the decoder has never had. */
    private void rewriteMarking(NalCopier unit, long pictureNumber) {
        boolean hasOrders = unit.takeBits(1) == 1;
        unit.putBits(inFirstPicture ? 2 : 1, hasOrders && !inFirstPicture ? 1 : 0);
        while (hasOrders) {
            int order = unit.takeCode();
            hasOrders = order != 0;
            require(order <= KEEP_AS_LONG_TERM && !(inFirstPicture && order >= FREE_ALL));
            int first = order == 0 || order == FREE_ALL ? -1 : unit.takeCode();
            int second = order == MAKE_LONG_TERM ? unit.takeCode() : -1;
            boolean isOfEarlier = (order == FREE_SHORT_TERM || order == MAKE_LONG_TERM) && first >= pictureNumber;
            if (!inFirstPicture && !isOfEarlier) {
                IntStream.of(order, first, second).filter(code -> code >= 0).forEach(unit::putCode);
            }
            freesAll |= order == FREE_ALL;
        }
    }
}
