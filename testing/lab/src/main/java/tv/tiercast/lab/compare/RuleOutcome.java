package tv.tiercast.lab.compare;

/** How one rule did, at one site or summed over many. */
public final class RuleOutcome {
    private final Picture always;
    private final Picture sampled;
    private final Moves moves;
    long refusals;
    long linkChanges;
    long trainDatagrams;
    long switchingMs;
    long overBudgetTicks;
    double recoveryS;

    RuleOutcome(int devices, ComparisonTimeline timeline, int sites) {
        always = new Picture(devices, timeline.ticks(), sites);
        sampled = new Picture(devices, timeline.samples(), sites);
        moves = new Moves(devices, timeline.ticks());
    }

    void add(RuleOutcome other) {
        always.add(other.always);
        sampled.add(other.sampled);
        moves.add(other.moves);
        refusals += other.refusals;
        linkChanges += other.linkChanges;
        trainDatagrams += other.trainDatagrams;
        switchingMs += other.switchingMs;
        overBudgetTicks += other.overBudgetTicks;
        recoveryS = Math.max(recoveryS, other.recoveryS);
    }

    public Picture always() {
        return always;
    }

    /** At the moments for which the optimum is known. */
    public Picture sampled() {
        return sampled;
    }

    public Moves moves() {
        return moves;
    }

    /** The picture that its moves cost, summed over viewers. */
    public double switchingSeconds() {
        return switchingMs / 1000.0;
    }

    public long refusals() {
        return refusals;
    }

    /** What agents sent to viewers that probed their lines. */
    public long trainDatagrams() {
        return trainDatagrams;
    }

    /** Entries in surveys; only Tiercast has any. */
    public long linkChanges() {
        return linkChanges;
    }

    public double overBudgetSiteSeconds() {
        return overBudgetTicks / (double) ComparisonTimeline.TICKS_PER_S;
    }

    /**
     * The worst site's time from its budget's last rise until 95% of the viewers then below goal had been at goal, or
     * until the end. 0 if no budget rose.
     */
    public double recoveryS() {
        return recoveryS;
    }
}
