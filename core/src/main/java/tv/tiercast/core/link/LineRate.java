package tv.tiercast.core.link;

/**
 * What a line carries.
 *
 * @param canLower few reports lower nobody, and an outage is sat out
 * @param fails reports show that it no longer carries its load, so those that it lowers are held down
 */
record LineRate(LineDivision.Room room, boolean canLower, boolean fails) {
    /** Without this gap, each channel change at a full port would lower or raise its least deserving screens. */
    private static final double DECLARED_SHARE_FOR_RAISES = 0.95;

    static LineRate declared(int kbps) {
        return new LineRate(new LineDivision.Room(kbps, kbps, (long) (kbps * DECLARED_SHARE_FOR_RAISES)), true, false);
    }
}
