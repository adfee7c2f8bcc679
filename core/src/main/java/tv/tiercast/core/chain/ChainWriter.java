package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Tenure.Outcome;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * The owner of an open site. It plans on the end of its chain without waiting for commits. Its only repair is to void the
 * tail, with a record that follows what the forwarder has.
 */
final class ChainWriter implements Tenure {
    /** A request that is planned stays pending, so none is while the site may be about to find itself cut off. */
    static final long SILENCE_MS = SiteProtocol.LEASE_MS / 2;

    /** After so many voids in a row for old measurements, the waiting requests are planned without any. */
    private static final int MAX_AGED_VOIDS = 2;

    /** So many requests gain nothing by waiting for more. */
    private static final int FULL_BATCH = 64;

    private final SiteParts parts;
    private final SiteWorld world;
    private final Appender appender;
    private final Chain chain;
    private final TailInstaller installer;
    private final SitePlanner planner = new SitePlanner();
    private final SwitchRoom room = new SwitchRoom();
    private final OwedRides rides;
    private final TailRiders riders = new TailRiders();
    /** The last turn ended with work left, which has gathered long enough. */
    private boolean interrupted;

    private boolean owesRecord;
    /** Requests up to this one are planned without measurements. Later ones are not, or a stream of them would starve every raise. */
    private long blindThroughSeq;

    private long plannedSeq;
    private long restsUntilMs;

    ChainWriter(SiteParts parts, Appender appender, Ledger opened) {
        this.parts = parts;
        this.world = parts.world();
        this.appender = appender;
        this.rides = new OwedRides(world);
        this.chain = new Chain(opened);
        this.installer = new TailInstaller(parts, appender, chain, room);
        this.owesRecord = parts.copy().staysDoubted();
        appender.onDelivered(opened.version());
    }

    @Override
    public Appender appender() {
        return appender;
    }

    Chain chain() {
        return chain;
    }

    long sentVersion() {
        return installer.sentVersion();
    }

    /** The highest {@code seq} that has been in a record, voided or not. */
    long plannedSeq() {
        return plannedSeq;
    }

    @Override
    public Outcome advance() {
        if (installer.outcome() != Outcome.GOES_ON) {
            return installer.outcome();
        }
        Invariants.require(
                chain.base().version() <= sentVersion()
                        && sentVersion() <= chain.end().version(),
                "what was sent to the forwarder lies between the base and the end");
        if (parts.calls().isSaved()) {
            appender.onSaved(chain.base().budget().getRevision());
        }
        installer.installStored();
        if (installer.mayVoid()) {
            SiteLimits.EarlyCut cut = earlyCut();
            if (cut != null || (installer.mustVoid() && appender.wasAnswered())) {
                if (!appender.isWithin(VersionSpans.REPAIRING)) {
                    return Outcome.OPEN_AGAIN;
                }
                voidTail(cut);
            }
        }
        installer.installNote();
        planAhead();
        return Outcome.GOES_ON;
    }

    void installStored() {
        if (installer.outcome() == Outcome.GOES_ON) {
            installer.installStored();
        }
    }

    @Override
    public long dueAtMs() {
        long dueMs = hasWorkAtMs();
        return dueMs > world.nowMs() || mayPlan() ? dueMs : Long.MAX_VALUE;
    }

    private long hasWorkAtMs() {
        int requests = unplanned().size();
        if (owesRecord || newBudget() != null || !parkings().isEmpty()) {
            return 0;
        }
        if (riders.room(chain) == 0 || room.triesAMove()) {
            return Long.MAX_VALUE;
        }
        long waitsUntilMs = Math.max(installer.takesDeadlinesAtMs(), rides.waitsUntilMs());
        if (world.nowMs() < waitsUntilMs) {
            return waitsUntilMs;
        }
        if (requests >= FULL_BATCH) {
            return interrupted ? 0 : appender.gathersUntilMs(true);
        }
        long dueMs = requests > 0
                ? 0
                : Math.max(restsUntilMs, planner.dueAtMs(chain.end(), settings().catalog(), world.measurements()));
        // Requests that a void has undone have gathered already.
        boolean replans = requests > 0 && plannedSeq > chain.end().throughSeq();
        return interrupted || replans ? dueMs : Math.max(dueMs, appender.gathersUntilMs(false));
    }

    /** Null if none is due. */
    SiteLimits.@Nullable EarlyCut earlyCut() {
        return installer.mayVoid() && parts.calls().isSaved() && installer.hasSentTooMuch()
                ? parts.limits().earlyCutOf(sent())
                : null;
    }

    /** A void follows the installs that are under way, so that a cut can share the forwarder's next sync with them. */
    private Ledger sent() {
        return chain.at(installer.sentVersion());
    }

    private void voidTail(SiteLimits.@Nullable EarlyCut early) {
        Ledger parent = early != null ? early.uncut() : sent();
        LinkKbps uncut = LinkKbps.carriedBy(parent);
        SiteRecord.Builder record = early != null
                ? planner.cut(parent, parts.draft().recordOf(early), early.budget(), world.nowMs())
                        .setEarly(true)
                : refit(parent);
        write(record, parent.version());
        if (installer.agedVoids() >= MAX_AGED_VOIDS && world.nowMs() >= installer.takesDeadlinesAtMs()) {
            blindThroughSeq =
                    Math.max(plannedSeq, parent.throughSeq() + unplanned().size());
        }
        riders.onVoided(parent.version());
        installer.onVoided(uncut);
        if (early == null) {
            // The next waits for its receipt, so a site that is cut off does not use its versions up.
            appender.awaitAnswer();
        }
    }

    /** A cut that cannot be early, or an empty record if the delivered table fits. */
    private SiteRecord.Builder refit(Ledger delivered) {
        Budget budget = parts.limits().binding(delivered.budget());
        if (delivered.fits(budget)) {
            return SiteRecord.newBuilder();
        }
        Lineup catalog = settings().catalog();
        if (FallbackPlanner.knows(delivered, catalog)) {
            return planner.cut(delivered, catalog, budget, world.nowMs());
        }
        Ledger start = Chain.copyBefore(delivered, appender.nextVersion());
        Work work = Work.of(parts.limits().wanted(start, settings()));
        SiteRecord.Builder record =
                requireNonNull(planner.plan(start, catalog, new Measurements(), work, world.nowMs()));
        return room.isShort(world.nowMs()) ? forcedPartOf(record) : record;
    }

    private void planAhead() {
        Lineup catalog = settings().catalog();
        while (dueAtMs() <= world.nowMs()) {
            if (!world.hasTimeToPlan()) {
                interrupted = true;
                return;
            }
            List<Change> parkings = parkings();
            if (!parkings.isEmpty()) {
                room.onShortage(world.nowMs());
                write(
                        SiteRecord.newBuilder().addAllChanges(parkings),
                        chain.end().version());
                continue;
            }
            Work work = new Work(unplanned(), newBudget(), riders.room(chain));
            SiteRecord.Builder record =
                    room.isShort(world.nowMs()) ? planWithinTheSwitch(work, catalog) : plan(work, catalog);
            if (record == null && !owesRecord) {
                break;
            }
            write(record == null ? SiteRecord.newBuilder() : record, chain.end().version());
            riders.onPlanned(chain.end().version(), planner.lastRiders());
        }
        interrupted = false;
    }

    private SiteRecord.@Nullable Builder plan(Work work, Lineup catalog) {
        Function<Work, SiteRecord.@Nullable Builder> blind = less -> planBlind(less, catalog);
        return !work.requests().isEmpty() && chain.end().throughSeq() < blindThroughSeq
                ? rides.avoid(blind.apply(work), work, chain.end(), blind)
                : rides.plan(
                        work,
                        chain.end(),
                        () -> planner.plan(chain.end(), catalog, world.measurements(), work, world.nowMs()),
                        blind);
    }

    private SiteRecord.@Nullable Builder planBlind(Work work, Lineup catalog) {
        return planner.plan(chain.end(), catalog, new Measurements(), work.unmeasured(), world.nowMs());
    }

    private SiteRecord.@Nullable Builder planWithinTheSwitch(Work work, Lineup catalog) {
        if (work.budget() != null || chain.end().configVersion() != catalog.version()) {
            return forcedPartOf(requireNonNull(planBlind(new Work(List.of(), work.budget()), catalog)));
        }
        List<SiteRequest> first = work.requests().stream().limit(1).toList();
        SiteRecord.Builder planned = plan(Work.of(first), catalog);
        if (planned == null) {
            return null;
        }
        long version = appender.nextVersion();
        SiteRecord.Builder record = room.confine(planned, version, chain.end(), catalog, true, world.nowMs());
        if (record.build().equals(planned.build())) {
            return record;
        }
        planner.onRecordAltered();
        if (record.getChangesCount() > 0 || record.getThroughSeq() > 0) {
            return record;
        }
        restsUntilMs = world.nowMs() + SwitchRoom.REST_MS;
        if (first.isEmpty()) {
            return null;
        }
        // In a shortage the planner has requests wait for those moves.
        planned = SitePlanner.planUnrationed(chain.end(), catalog, first.get(0), world.nowMs());
        return room.confine(planned, version, chain.end(), catalog, false, world.nowMs());
    }

    /** New terms without the raises that they allow, so that no switch can have them taken back. */
    private SiteRecord.Builder forcedPartOf(SiteRecord.Builder unmeasured) {
        planner.onRecordAltered();
        List<Change> forced = unmeasured.getChangesList().stream()
                .filter(change -> change.getReason() != Reason.RECOVERY)
                .toList();
        return unmeasured.clearChanges().clearLapsedClaims().clearNewClaims().addAllChanges(forced);
    }

    /** For the viewers that the switch has left out, unless the tail moves them anyway. */
    private List<Change> parkings() {
        List<Change> parkings = new ArrayList<>(0);
        for (long viewer : parts.calls().leftOut()) {
            Ledger base = chain.base();
            Ledger end = chain.end();
            int was = base.slotOf(viewer);
            int slot = end.slotOf(viewer);
            if (was != Ledger.NONE
                    && slot != Ledger.NONE
                    && end.number(slot) == base.number(was)
                    && end.kbps(slot) > 0) {
                parkings.add(Change.newBuilder()
                        .setViewer(viewer)
                        .setChannel(end.channel(slot))
                        .setReason(Reason.SITE_FULL)
                        .setRationed(true)
                        .build());
            }
        }
        return parkings;
    }

    private boolean mayPlan() {
        SiteWorld.Surroundings now = world.surroundings();
        return now.silentMs() < SILENCE_MS
                && !now.cutOff()
                && appender.isWithin(VersionSpans.PLANNING)
                && installer.mayGrow();
    }

    private SiteTerms.Wanted settings() {
        return requireNonNull(world.settings(), "no site is opened without them");
    }

    private List<SiteRequest> unplanned() {
        return world.requestsAfter(chain.end().throughSeq());
    }

    private @Nullable Budget newBudget() {
        Budget budget = parts.limits().wanted(chain.end(), settings());
        return budget.equals(chain.end().budget()) ? null : budget;
    }

    private void write(SiteRecord.Builder record, long parent) {
        ChainStep step = Steps.of(record.setSite(chain.base().site())
                .setVersion(appender.nextVersion())
                .setParent(parent)
                .setWallMs(world.wallMs())
                .build());
        Invariants.require(parent >= sentVersion(), "no void drops what was sent to the forwarder");
        if (record.getEarly()) {
            installer.sendEarly(step.getRecord());
        }
        chain.add(step);
        appender.add(chain.countedEnd());
        owesRecord = false;
        plannedSeq = Math.max(plannedSeq, record.getThroughSeq());
    }
}
