package tv.tiercast.lab.audience;

import tv.tiercast.lab.audience.wire.Progress;

/**
 * The whole audience at one moment.
 *
 * @param pending requests that are due and unsettled
 * @param moves tier changes that nobody asked for, so far
 * @param refused joins and channel changes, so far
 */
public record AudienceProgress(
        long viewers,
        long admitted,
        long pending,
        long parked,
        long reportsPerS,
        long moves,
        long refused,
        double atGoalShare) {

    static AudienceProgress of(Progress all) {
        return new AudienceProgress(
                all.getViewers(),
                all.getAdmitted(),
                all.getPending(),
                all.getParked(),
                all.getReports(),
                all.getMoves(),
                all.getRefused(),
                all.getWatching() == 0 ? 0 : (double) all.getAtGoal() / all.getWatching());
    }

    static Progress sum(Progress one, Progress other) {
        return Progress.newBuilder()
                .setViewers(one.getViewers() + other.getViewers())
                .setAdmitted(one.getAdmitted() + other.getAdmitted())
                .setPending(one.getPending() + other.getPending())
                .setMoves(one.getMoves() + other.getMoves())
                .setRefused(one.getRefused() + other.getRefused())
                .setReports(one.getReports() + other.getReports())
                .setWatching(one.getWatching() + other.getWatching())
                .setAtGoal(one.getAtGoal() + other.getAtGoal())
                .setParked(one.getParked() + other.getParked())
                .build();
    }
}
