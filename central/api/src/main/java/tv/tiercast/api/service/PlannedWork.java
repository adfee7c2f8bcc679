package tv.tiercast.api.service;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.BadInputException;

/** Reads a budget call's start, note and mark of maintenance. */
final class PlannedWork {
    private static final int MAX_NOTE_CHARS = 200;
    private static final Pattern NOT_ON_A_LINE = Pattern.compile("[\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}]");

    /** With its start, the name must still be one that a withdrawal can give. */
    private static final int MAX_SOURCE_CHARS = 43;

    private static final long FURTHEST_DAYS = 366;

    /** For a start in the present minute, and for repeats. */
    private static final long GRACE_MS = TimeUnit.MINUTES.toMillis(2);

    private PlannedWork() {}

    /** What all the sites of the call have in common, with the source that its start makes. */
    static Declaration named(Declaration common, BudgetRequest request) {
        if (request.getNote().length() > MAX_NOTE_CHARS
                || NOT_ON_A_LINE.matcher(request.getNote()).find()) {
            throw new BadInputException("a note is one line of at most " + MAX_NOTE_CHARS + " characters");
        }
        if (request.getMaintenance() && request.getExpiresInS() == 0) {
            throw new BadInputException(
                    "maintenance needs an end (--for, or 'expires_in_s'), or its sites might never page again");
        }
        Declaration.Builder named = common.toBuilder().setNote(request.getNote());
        long startMs = request.getStartsWallMs();
        if (startMs == 0) {
            return named.build();
        }
        if (common.getSource().length() > MAX_SOURCE_CHARS) {
            throw new BadInputException("with a start, 'source' has at most " + MAX_SOURCE_CHARS + " characters");
        }
        if (!request.getBudgetsList().stream().allMatch(BudgetEntry::getWithdraw)) {
            requireComing(startMs, common.getMadeWallMs());
            if (common.getLastsMs() != 0 && startMs + common.getLastsMs() <= common.getMadeWallMs()) {
                throw new BadInputException("it would have ended already, at " + time(startMs + common.getLastsMs()));
            }
        }
        return named.setSource(PlannedBudgets.nameOf(common.getSource(), startMs))
                .build();
    }

    /** One site's figure, as the call plans it. */
    static Declaration.Builder planned(Declaration.Builder figure, BudgetRequest request) {
        figure.setMaintenance(request.getMaintenance());
        return request.getStartsWallMs() == 0
                ? figure
                : PlannedBudgets.startingAt(request.getStartsWallMs(), figure.build()).toBuilder();
    }

    /** A time in the past is more likely a wrong clock, or seconds in place of milliseconds, than a wish to start at once. */
    static void requireComing(long wallMs, long nowMs) {
        if (wallMs < nowMs - GRACE_MS || wallMs > nowMs + TimeUnit.DAYS.toMillis(FURTHEST_DAYS)) {
            throw new BadInputException(
                    time(wallMs) + (wallMs < nowMs ? " has passed" : " is over " + FURTHEST_DAYS + " days away")
                            + ": by the controllers' clocks it is " + time(nowMs));
        }
    }

    static String time(long wallMs) {
        return Instant.ofEpochMilli(wallMs).truncatedTo(ChronoUnit.SECONDS).toString();
    }
}
