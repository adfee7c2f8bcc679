package tv.tiercast.core.sharing;

/** All that a link's plan depends on of one viewer, packed into a long. */
final class ViewerKind {
    private static final int OPTIONS_SHIFT = 20;
    private static final int RANK_SHIFT = 36;
    private static final int DEVICE_SHIFT = 38;
    private static final int CHANNEL_SHIFT = 46;

    private ViewerKind() {}

    /**
     * @param device the catalog's index, or -1
     * @param options the catalog's tiers that it could be shown if the link opened them, as bits
     */
    static long of(int channel, int device, int rank, int options, int lossPpm) {
        return (long) channel << CHANNEL_SHIFT
                | (device + 1L) << DEVICE_SHIFT
                | (long) rank << RANK_SHIFT
                | (long) options << OPTIONS_SHIFT
                | lossPpm;
    }

    static int channel(long kind) {
        return (int) (kind >>> CHANNEL_SHIFT);
    }

    static int device(long kind) {
        return (int) (kind >>> DEVICE_SHIFT & 0xFF) - 1;
    }

    static int rank(long kind) {
        return (int) (kind >>> RANK_SHIFT & 3);
    }

    static int options(long kind) {
        return (int) (kind >>> OPTIONS_SHIFT & 0xFFFF);
    }

    static int lossPpm(long kind) {
        return (int) (kind & ((1 << OPTIONS_SHIFT) - 1));
    }
}
