package tv.tiercast.lab.audience;

import java.util.Arrays;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.core.ledger.Priorities;

/** A lane's viewer-seconds and reports so far. The difference of two copies covers the time between them. */
@SuppressWarnings("EnumOrdinal") // counted millions of times a second
final class Counts {
    private final long[] secondsByRank = new long[Priorities.COUNT];
    private final long[] atGoalByRank = new long[Priorities.COUNT];
    private final long[] byPicture = new long[Picture.values().length];
    private long reports;

    /** What a viewer saw during one second. */
    enum Picture {
        AT_GOAL,
        BELOW_GOAL,
        STARVED,
        PARKED,
        NOT_ADMITTED,
        DROPPED,
        FORWARDER_DOWN
    }

    void countSecond(int rank, Picture picture) {
        secondsByRank[rank]++;
        byPicture[picture.ordinal()]++;
        if (picture == Picture.AT_GOAL) {
            atGoalByRank[rank]++;
        }
    }

    void countReport() {
        reports++;
    }

    long reports() {
        return reports;
    }

    long seconds() {
        return Arrays.stream(secondsByRank).sum();
    }

    long seconds(Picture picture) {
        return byPicture[picture.ordinal()];
    }

    Counts copy() {
        return since(new Counts());
    }

    Counts since(Counts earlier) {
        Counts gained = new Counts();
        Arrays.setAll(gained.secondsByRank, i -> secondsByRank[i] - earlier.secondsByRank[i]);
        Arrays.setAll(gained.atGoalByRank, i -> atGoalByRank[i] - earlier.atGoalByRank[i]);
        Arrays.setAll(gained.byPicture, i -> byPicture[i] - earlier.byPicture[i]);
        gained.reports = reports - earlier.reports;
        return gained;
    }

    Tally.Builder toTally() {
        return Tally.newBuilder()
                .addAllViewerSeconds(Arrays.stream(secondsByRank).boxed().toList())
                .addAllAtGoalSeconds(Arrays.stream(atGoalByRank).boxed().toList())
                .setStarvedSeconds(seconds(Picture.STARVED))
                .setParkedSeconds(seconds(Picture.PARKED))
                .setRefusedSeconds(seconds(Picture.NOT_ADMITTED))
                .setDroppedSeconds(seconds(Picture.DROPPED))
                .setDarkSeconds(seconds(Picture.FORWARDER_DOWN))
                .setReportsSent(reports);
    }
}
