package tv.tiercast.testing;

/** An expected failure. It is not reported as skipped, since CI fails for any skipped test. */
public final class OpenBug {
    private OpenBug() {}

    /**
     * Runs the one assertion of the right behaviour that an open bug breaks, and fails if that holds. The test's preparation and
     * its other assertions stay outside, and so fail it as usual.
     *
     * @param bug what goes wrong. The manual's known issues describe it too.
     */
    public static void breaks(String bug, Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError expected) {
            System.out.println("Failed as expected. " + bug + " " + expected.getMessage());
            return;
        }
        throw new AssertionError("This known bug no longer shows, so remove its mark and its known issue: " + bug);
    }
}
