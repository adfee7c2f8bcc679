package tv.tiercast.lab.audience;

import tv.tiercast.lab.audience.Counts.Picture;
import tv.tiercast.lab.audience.wire.Progress;

/** A lane's running totals, for showing progress. */
final class Gauges {
    long viewers;
    long admitted;
    long pending;
    long moves;
    long refused;

    Progress toProgress(Counts lastSecond) {
        return Progress.newBuilder()
                .setViewers(viewers)
                .setAdmitted(admitted)
                .setPending(pending)
                .setMoves(moves)
                .setRefused(refused)
                .setReports(lastSecond.reports())
                .setWatching(lastSecond.seconds())
                .setAtGoal(lastSecond.seconds(Picture.AT_GOAL))
                .setParked(lastSecond.seconds(Picture.PARKED))
                .build();
    }
}
