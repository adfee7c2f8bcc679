package tv.tiercast.protocol.ts;

import org.jspecify.annotations.Nullable;

/**
 * The video codecs whose headers are read, to tell a picture where a decoder can start. The random access indicator
 * cannot tell it alone: some multiplexers set it on every picture, and some on none.
 */
public enum VideoSyntax {
    MPEG2 {
        @Override
        Role roleOf(byte[] data, int at, int until) {
            return data[at] == (byte) 0xB3 ? Role.PARAMETERS : data[at] == 0 ? Role.OPEN_START : Role.OTHER;
        }
    },
    H264 {
        @Override
        Role roleOf(byte[] data, int at, int until) {
            return switch (data[at] & 0x1F) {
                // The slice starts at macroblock 0 and is of type 2 or 7, in Exp-Golomb codes.
                case 1 ->
                    (data[at + 1] & 0xF0) == 0xB0 || data[at + 1] == (byte) 0x88 ? Role.OPEN_START : Role.PREDICTED;
                case 5 -> Role.RANDOM_ACCESS;
                case 6 -> roleOfMessages(data, at + 1, until);
                case 7 -> Role.PARAMETERS;
                default -> Role.OTHER;
            };
        }
    },
    HEVC {
        private static final int BROKEN_LINK = 16;
        private static final int CLEAN_RANDOM_ACCESS = 21;

        @Override
        Role roleOf(byte[] data, int at, int until) {
            int type = data[at] >> 1 & 0x3F;
            if (type <= CLEAN_RANDOM_ACCESS) {
                return type < BROKEN_LINK ? Role.PREDICTED : Role.RANDOM_ACCESS;
            }
            return type == 33 ? Role.PARAMETERS : type == 39 ? roleOfMessages(data, at + 2, until) : Role.OTHER;
        }

        /** A CRA picture goes on counting from the pictures before it. As a BLA picture it does not (H.265 8.1.3). */
        @Override
        public void breakLink(byte[] frame) {
            for (int at = unitAfter(frame, firstByteOfVideo(frame, 0, frame.length), frame.length);
                    at < frame.length;
                    at = unitAfter(frame, at, frame.length)) {
                if ((frame[at] >> 1 & 0x3F) == CLEAN_RANDOM_ACCESS) {
                    frame[at] = (byte) ((frame[at] & 0x81) | BROKEN_LINK << 1);
                }
            }
        }
    };

    private static final int RECOVERY_POINT_MESSAGE = 6;

    /** What a unit says about starting at its picture. The last three are slices, after which nothing matters. */
    enum Role {
        OTHER,
        PARAMETERS,
        /** The picture becomes whole from here, at once or by a gradual refresh. */
        RECOVERY_POINT,
        RANDOM_ACCESS,
        /** A place to start only if the parameters come with it. */
        OPEN_START,
        PREDICTED
    }

    /** Of a stream type in a program map; null for any other codec. */
    public static @Nullable VideoSyntax ofStreamType(int type) {
        return switch (type) {
            case 0x01, 0x02 -> MPEG2;
            case 0x1B -> H264;
            case 0x24 -> HEVC;
            default -> null;
        };
    }

    /** By the unit that opens each picture in a transport stream, for a reader that has no program map. */
    static @Nullable VideoSyntax ofFrame(byte[] data, int from, int until) {
        int at = unitAfter(data, firstByteOfVideo(data, from, until), until);
        return switch (at < until ? data[at] : -1) {
            // VVC and MPEG-4 start with a zero too, but not with a small picture number and a picture type.
            case 0x00 -> (data[at + 1] & 0xE0) == 0 && (data[at + 2] & 0x38) != 0 ? MPEG2 : null;
            case 0x09 -> H264;
            case 0x46 -> HEVC;
            default -> null;
        };
    }

    /**
     * Whether a decoder can start at the PES packet, or the start of one, in {@code data}.
     *
     * @param marked whether it has the random access indicator, which decides if no slice is in sight
     */
    public boolean isKeyFrame(byte[] data, int from, int until, boolean marked) {
        boolean parameters = false;
        boolean recovers = false;
        for (int at = unitAfter(data, firstByteOfVideo(data, from, until), until);
                at < until;
                at = unitAfter(data, at, until)) {
            Role role = roleOf(data, at, until);
            parameters |= role == Role.PARAMETERS;
            recovers |= role == Role.RECOVERY_POINT;
            if (role == Role.RANDOM_ACCESS) {
                return parameters || marked;
            } else if (role == Role.OPEN_START || role == Role.PREDICTED) {
                return parameters && (recovers || role == Role.OPEN_START);
            }
        }
        return marked;
    }

    /** Changes a key frame's PES packet, so that a decoder knows that the pictures before it were another stream's. */
    public void breakLink(byte[] frame) {}

    /** Of the unit at {@code at}, which has at least three bytes. */
    abstract Role roleOf(byte[] data, int at, int until);

    /** Of the PES packet that begins at {@code from}. */
    public static int firstByteOfVideo(byte[] data, int from, int until) {
        return from + 9 > until ? until : from + 9 + (data[from + 8] & 0xFF);
    }

    /** The index behind the next start code; {@code until} if there is none with three bytes behind it. */
    public static int unitAfter(byte[] data, int from, int until) {
        for (int at = from + 3; at + 3 <= until; at++) {
            if (data[at - 1] == 1 && data[at - 2] == 0 && data[at - 3] == 0) {
                return at;
            }
        }
        return until;
    }

    /** Walks an SEI unit's messages, each a type, a length and a body. None that is long comes before a recovery point. */
    static Role roleOfMessages(byte[] data, int from, int until) {
        int at = from;
        while (at + 1 < until && data[at] >= 0 && data[at] != RECOVERY_POINT_MESSAGE) {
            int left = data[at + 1] & 0xFF;
            for (at += 2; left > 0 && at < until; at++) {
                boolean escape = data[at] == 3 && data[at - 1] == 0 && data[at - 2] == 0;
                left -= escape ? 0 : 1;
            }
        }
        return at < until && data[at] == RECOVERY_POINT_MESSAGE ? Role.RECOVERY_POINT : Role.OTHER;
    }
}
