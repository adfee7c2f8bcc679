package tv.tiercast.core.ledger;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;

/** The rules of a site's budget. A function that changes nothing returns the very budget it was given. */
public final class Budgets {
    /** As many as a replica holds unanswered, so that none is pushed out before it is answered. */
    public static final int MAX_REFUSALS = 256;

    // An operator's sources cannot contain a space, which keeps these apart from them.
    private static final String READING_PREFIX = "reading ";
    private static final String UPLINK = "the uplink";

    private Budgets() {}

    public static Budget of(long baseKbps) {
        return Budget.newBuilder().setBaseKbps(baseKbps).build();
    }

    /** TV's share of the site's uplink. */
    public static long baseKbps(SiteConfig site) {
        return tvKbps((double) site.getUplinkKbps(), site.getTvShare());
    }

    /** TV's share of a whole link. */
    public static long tvKbps(double linkKbps, double share) {
        return Math.round(linkKbps * share);
    }

    /** The lowest of the operator's figure, the link monitor's and the pushed link readings. */
    public static long effectiveKbps(Budget budget) {
        long declaredKbps = Long.MAX_VALUE;
        long linkKbps = budget.hasLinkKbps() ? budget.getLinkKbps() : Long.MAX_VALUE;
        for (Declaration declaration : budget.getDeclarationsList()) {
            if (declaration.getWithdrawn()) {
                continue;
            }
            // Like a reading, a figure that has yet to start can only lower the budget.
            if (declaration.getLinkReading() || PlannedBudgets.stageOf(declaration) == Stage.FITTING) {
                linkKbps = Math.min(linkKbps, declaration.getKbps());
            } else {
                declaredKbps = Math.min(declaredKbps, declaration.getKbps());
            }
        }
        return Math.min(linkKbps, declaredKbps == Long.MAX_VALUE ? budget.getBaseKbps() : declaredKbps);
    }

    /** The name under which a source's link reading is kept, beside its declaration. */
    public static String readingOf(String source) {
        return READING_PREFIX + source;
    }

    /** Whose declaration or reading it is. */
    public static String sourceOf(Declaration call) {
        String name = call.getSource();
        return name.startsWith(READING_PREFIX) ? name.substring(READING_PREFIX.length()) : name;
    }

    /** The newest declaration of a source, withdrawn or not. */
    public static @Nullable Declaration find(Budget budget, String source) {
        int index = indexOf(budget, source);
        return index < 0 ? null : budget.getDeclarations(index);
    }

    /**
     * Whether {@code next} would replace {@code known}, which has the same source. Two tokens' readings go by when they
     * were made, since otherwise a high sequence would silence the source even after its token was revoked.
     */
    public static boolean isNewer(Declaration next, @Nullable Declaration known) {
        if (known == null) {
            return true;
        }
        if (isOtherTokensReading(next, known)) {
            return next.getMadeWallMs() > known.getMadeWallMs();
        }
        return next.getSequence() == known.getSequence()
                ? known.getBorrowed() != 0 && (next.getBorrowed() == 0 || next.getBorrowed() > known.getBorrowed())
                : next.getSequence() > known.getSequence();
    }

    static boolean isOtherTokensReading(Declaration next, Declaration known) {
        return next.getLinkReading()
                && (next.getToken() != known.getToken() || !next.getWho().equals(known.getWho()));
    }

    /** Gives {@code next} the turn just after {@code known}, which takes none of the source's own numbers. */
    public static Declaration after(Declaration known, Declaration next) {
        Declaration.Builder placed = next.toBuilder()
                .setSequence(known.getSequence() + (known.getBorrowed() == 0 ? 1 : 0))
                .setBorrowed(known.getBorrowed() + 1);
        return (isNewer(placed.build(), known) ? placed : placed.setMadeWallMs(known.getMadeWallMs() + 1)).build();
    }

    /** Replaces the source's declaration if this one {@link #isNewer}, whether or not the site has room for it. */
    public static Budget declare(Budget budget, Declaration declaration) {
        if (!isNewer(declaration, find(budget, declaration.getSource()))) {
            return budget;
        }
        return budget.toBuilder()
                .clearDeclarations()
                .addAllDeclarations(SourceQuota.othersKept(budget, declaration))
                .addDeclarations(declaration)
                .build();
    }

    /**
     * Takes a new declaration as {@link #declare} does, if there is room for it. A withdrawal also ends the source's
     * link reading, unless that was numbered after it, and notes if there was nothing to end. One token's numbered calls
     * leave the same figures in whatever order they come.
     */
    public static Budget take(Budget budget, Declaration declaration) {
        Declaration before = find(budget, declaration.getSource());
        if (wasRefused(budget, declaration) || isFencedOff(budget, declaration)) {
            return budget;
        }
        if (before != null && !isNewer(declaration, before)) {
            return takeOvertaken(budget, before, declaration);
        }
        Budget next = budget;
        Declaration taken = ReadingFence.handedOn(before, PlannedBudgets.replacing(before, declaration));
        if (PlannedBudgets.isOver(declaration)) {
            next = leavesReading(budget, declaration) ? budget : endReading(budget, declaration.getSource());
            if (next.equals(budget) && (before == null || PlannedBudgets.isOver(before))) {
                taken = taken.toBuilder().setFoundNothing(true).build();
            }
        }
        // The withdrawal of a reading is kept even at a full site.
        return !next.equals(budget) || SourceQuota.objection(budget, taken) == null ? declare(next, taken) : budget;
    }

    /** A withdrawal that comes after its source's next declaration still ends the readings that were before it. */
    private static Budget takeOvertaken(Budget budget, Declaration newest, Declaration late) {
        Declaration fenced = ReadingFence.raised(newest, late);
        if (fenced == null) {
            return budget;
        }
        Budget next = budget.toBuilder()
                .setDeclarations(indexOf(budget, late.getSource()), fenced)
                .build();
        Declaration reading = find(budget, readingOf(late.getSource()));
        return reading != null && ReadingFence.stops(fenced, reading) ? endReading(next, late.getSource()) : next;
    }

    /** Whether it is a reading that a withdrawal with a later number has ended, or has come before. */
    public static boolean isFencedOff(Budget budget, Declaration call) {
        return call.getSource().startsWith(READING_PREFIX) && ReadingFence.stops(find(budget, sourceOf(call)), call);
    }

    /** Whether it is a withdrawal, and its source has a live reading with a later number. */
    public static boolean leavesReading(Budget budget, Declaration call) {
        return ReadingFence.spares(call, find(budget, readingOf(call.getSource())));
    }

    /** Withdraws the source's link reading, if it has one. */
    private static Budget endReading(Budget budget, String source) {
        int reading = indexOf(budget, readingOf(source));
        return reading < 0 || budget.getDeclarations(reading).getWithdrawn()
                ? budget
                : budget.toBuilder()
                        .setDeclarations(
                                reading,
                                budget.getDeclarations(reading).toBuilder().setWithdrawn(true))
                        .build();
    }

    /** Whether an operator has withdrawn it. An expiry is no withdrawal, and ends no reading. */
    static boolean isWithdrawal(Declaration call) {
        return PlannedBudgets.isOver(call) && call.getExpiresWallMs() == 0 && !call.getLinkReading();
    }

    /** As {@link #take}, but one that finds no room is noted, so that no copy of it is taken once there is room. */
    public static Budget takeOrRefuse(Budget budget, Declaration declaration) {
        Budget next = take(budget, declaration);
        if (!isNewer(declaration, find(next, declaration.getSource()))
                || isFencedOff(budget, declaration)
                || wasRefused(budget, declaration)) {
            return next;
        }
        List<Long> earlier = budget.getRefusedList();
        return budget.toBuilder()
                .clearRefused()
                .addAllRefused(earlier.subList(Math.max(0, earlier.size() + 1 - MAX_REFUSALS), earlier.size()))
                .addRefused(identity(declaration))
                .build();
    }

    public static boolean wasRefused(Budget budget, Declaration declaration) {
        return budget.getRefusedList().contains(identity(declaration));
    }

    public static Budget withdraw(Budget budget, String source, long sequence) {
        return declare(
                budget,
                Declaration.newBuilder()
                        .setSource(source)
                        .setSequence(sequence)
                        .setWithdrawn(true)
                        .build());
    }

    /** Withdraws every declaration whose expiry has come. */
    public static Budget expire(Budget budget, long wallMs) {
        if (nextExpiryWallMs(budget) > wallMs) {
            return budget;
        }
        Budget.Builder next = budget.toBuilder();
        for (int i = 0; i < budget.getDeclarationsCount(); i++) {
            if (expiryWallMs(budget.getDeclarations(i)) <= wallMs) {
                next.setDeclarations(i, budget.getDeclarations(i).toBuilder().setWithdrawn(true));
            }
        }
        return next.build();
    }

    /** {@link Long#MAX_VALUE} if nothing will expire. */
    public static long nextExpiryWallMs(Budget budget) {
        long first = Long.MAX_VALUE;
        for (Declaration declaration : budget.getDeclarationsList()) {
            first = Math.min(first, expiryWallMs(declaration));
        }
        return first;
    }

    public static Budget withBase(Budget budget, long baseKbps) {
        return budget.getBaseKbps() == baseKbps
                ? budget
                : budget.toBuilder().setBaseKbps(baseKbps).build();
    }

    /**
     * Gives TV this share of every reading. The share is noted too, so that the site can apply it to its monitors'
     * readings by itself. Those only fall here, since a monitor may have a lower share of its own.
     */
    public static Budget withTvShare(Budget budget, double share) {
        Budget next = budget;
        if (share != tvShare(budget)) {
            next = (share < 1
                            ? next.toBuilder().setTvShare(share)
                            : next.toBuilder().clearTvShare())
                    .build();
        }
        long linkKbps =
                budget.hasLinkShare() ? tvKbps(budget.getLinkKbps() / budget.getLinkShare(), share) : Long.MAX_VALUE;
        if (linkKbps < budget.getLinkKbps()) {
            next = next.toBuilder().setLinkKbps(linkKbps).setLinkShare(share).build();
        }
        for (int i = 0; i < budget.getDeclarationsCount(); i++) {
            Declaration reading = budget.getDeclarations(i);
            long kbps = tvKbps((double) reading.getUplinkKbps(), share);
            if (reading.getUplinkKbps() > 0 && !reading.getWithdrawn() && reading.getKbps() != kbps) {
                next = next.toBuilder()
                        .setDeclarations(i, reading.toBuilder().setKbps(kbps))
                        .build();
            }
        }
        return next;
    }

    public static double tvShare(Budget budget) {
        return budget.hasTvShare() ? budget.getTvShare() : 1;
    }

    /**
     * Keeps declarations from lifting a site past its uplink. While one would, the uplink is listed as a link reading,
     * so that every release works out the same figure from the same record.
     */
    public static Budget withUplink(Budget budget, long uplinkKbps) {
        boolean needed = false;
        for (Declaration declaration : budget.getDeclarationsList()) {
            needed |=
                    !declaration.getWithdrawn() && !declaration.getLinkReading() && declaration.getKbps() > uplinkKbps;
        }
        int index = indexOf(budget, UPLINK);
        if (index < 0 ? !needed : needed && budget.getDeclarations(index).getKbps() == uplinkKbps) {
            return budget;
        }
        Budget.Builder next = budget.toBuilder();
        if (index >= 0) {
            next.removeDeclarations(index);
        }
        if (needed) {
            next.addDeclarationsBuilder().setSource(UPLINK).setLinkReading(true).setKbps(uplinkKbps);
        }
        return next.build();
    }

    /** Whether {@link #withUplink} has listed it, and nobody has declared it. */
    public static boolean isUplink(Declaration listed) {
        return listed.getSource().equals(UPLINK);
    }

    /** Sets or clears the link monitor's reading. */
    public static Budget withLink(Budget budget, OptionalLong linkKbps) {
        if (linkKbps.isEmpty()) {
            return budget.hasLinkKbps()
                    ? budget.toBuilder()
                            .clearLinkKbps()
                            .clearLinkShare()
                            .clearLinkMonitor()
                            .clearLinkWallMs()
                            .clearHigherReadings()
                            .build()
                    : budget;
        }
        return budget.hasLinkKbps() && budget.getLinkKbps() == linkKbps.getAsLong()
                ? budget
                : budget.toBuilder().setLinkKbps(linkKbps.getAsLong()).build();
    }

    /** Notes which part of the whole link the monitor's reading is. Anything but a part is taken as not known. */
    public static Budget withLinkShare(Budget budget, double share) {
        boolean known = budget.hasLinkKbps() && share > 0 && share <= 1;
        return known && share != budget.getLinkShare()
                ? budget.toBuilder().setLinkShare(share).build()
                : budget;
    }

    /** Notes whose reading it has. */
    public static Budget withLinkMonitor(Budget budget, String name) {
        return budget.hasLinkKbps() && !name.equals(budget.getLinkMonitor())
                ? budget.toBuilder().setLinkMonitor(name).build()
                : budget;
    }

    public static OptionalLong link(Budget budget) {
        return budget.hasLinkKbps() ? OptionalLong.of(budget.getLinkKbps()) : OptionalLong.empty();
    }

    private static long expiryWallMs(Declaration declaration) {
        return declaration.getWithdrawn() || declaration.getExpiresWallMs() == 0
                ? Long.MAX_VALUE
                : declaration.getExpiresWallMs();
    }

    static int indexOf(Budget budget, String source) {
        for (int i = 0; i < budget.getDeclarationsCount(); i++) {
            if (budget.getDeclarations(i).getSource().equals(source)) {
                return i;
            }
        }
        return -1;
    }

    /** The same for all copies of one call. A repeat by the caller is made later, and is judged afresh. */
    private static long identity(Declaration declaration) {
        long named = (long) declaration.getSource().hashCode() << Integer.SIZE;
        return named ^ declaration.getCall() ^ (31 * declaration.getMadeWallMs() + declaration.getSequence());
    }
}
