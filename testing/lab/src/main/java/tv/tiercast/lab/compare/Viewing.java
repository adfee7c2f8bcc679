package tv.tiercast.lab.compare;

import tv.tiercast.core.quality.Quality;
import tv.tiercast.lab.compare.rules.ComparedViewer;
import tv.tiercast.lab.optimum.Demand;

/** What some viewers saw, counted in looks at one viewer, and judged on their true links. */
public final class Viewing {
    private long looks;
    private long atGoal;
    private long starved;
    private long dark;
    private double scores;

    /** The score of a viewer on a tier: the worst if it has none, or if its link cannot carry it. */
    static double score(Demand viewer, int tier, int linkKbps) {
        return tier == ComparedViewer.NO_PICTURE || viewer.ladder().kbps(tier) > linkKbps
                ? Quality.WORST
                : viewer.score(tier);
    }

    static boolean isAtGoal(Demand viewer, double score) {
        return score > Quality.WORST && score >= viewer.goal();
    }

    void look(Demand viewer, int tier, double score) {
        looks++;
        scores += score;
        if (tier == ComparedViewer.NO_PICTURE) {
            dark++;
        } else if (score == Quality.WORST) {
            starved++;
        } else if (isAtGoal(viewer, score)) {
            atGoal++;
        }
    }

    void add(Viewing other) {
        looks += other.looks;
        atGoal += other.atGoal;
        starved += other.starved;
        dark += other.dark;
        scores += other.scores;
    }

    public long looks() {
        return looks;
    }

    public double atGoalShare() {
        return perLook((double) atGoal);
    }

    public double starvedShare() {
        return perLook((double) starved);
    }

    /** Parked, refused a join, or in a group that was not admitted. */
    public double darkShare() {
        return perLook((double) dark);
    }

    public double meanScore() {
        return perLook(scores);
    }

    private double perLook(double sum) {
        return looks == 0 ? 0 : sum / looks;
    }
}
