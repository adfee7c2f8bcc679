package tv.tiercast.checker.priority;

/**
 * A way to make room at a site. Priorities run from 1, critical, to 4, basic. Those through {@code keepThrough} keep
 * their groups. Lower ones through {@code pictureThrough} fall as far as they can while they keep a picture, and the
 * rest go to the slate. Whoever is parked stays so.
 */
record Squeeze(int keepThrough, int pictureThrough) {
    static final int LOWEST = 4;
    static final int COUNT = (LOWEST + 1) * (LOWEST + 1);

    /** The site as it is. */
    static final Squeeze NOBODY = below(LOWEST);

    /** Everyone with a picture on a lowest tier. */
    static final Squeeze EVERYONE = below(0);

    static Squeeze below(int priority) {
        return new Squeeze(priority, LOWEST);
    }

    /** For a parked viewer, whose picture comes before any shortfall and before lower priorities' pictures. */
    static Squeeze toResume(int priority) {
        return new Squeeze(0, priority);
    }

    int index() {
        return keepThrough * (LOWEST + 1) + pictureThrough;
    }
}
