package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.forwarder.LinkCapacity;

/** What is known of one site so far in a replay, and where its rules report. */
public final class ReplayedSite {
    /** How far apart two observers' clocks may be. */
    public static final long SLACK_US = 50_000;

    /** How long a healthy site gets to finish what it has begun. */
    public static final long SETTLE_US = 5_000_000;

    /** A session expires after this much silence. */
    public static final long EXPIRY_US = 260_000_000;

    /** Time enough for an agent to start, and to read its forwarder's table. */
    private static final long READ_TABLE_US = 4_000_000;

    /** Time enough for an agent to put a lost table back, once the forwarder runs. */
    private static final long PUT_BACK_US = 2_000_000;

    private static final long STANDBY_HEARS_US = 100_000;

    private static final int EVENTS_SHOWN = 24;

    private record Gap(long fromUs, long untilUs) {}

    private record Line(long atUs, String text) {}

    /** One without the tiers that are unavailable at the site. */
    private record OwnCatalog(Catalog catalog, long sinceUs) {}

    private final int id;
    private final RunFacts run;
    private final Outages outages;
    private final Findings findings;
    private final ReplayedTable table;
    private final Branches branches;
    private final List<ReplayedLink> links = new ArrayList<>(1);
    private final List<Gap> gaps = new ArrayList<>();
    private long gapSinceUs = Long.MIN_VALUE / 2;
    private boolean inGap = true;
    private boolean doubted = true;
    private boolean mayBeRefilled;
    private long seenUntilUs = Long.MIN_VALUE / 2;

    private final NavigableSet<Long> fallbacksUs = new TreeSet<>();

    private final List<OwnCatalog> ownCatalogs = new ArrayList<>(1);

    ReplayedSite(int id, RunFacts run, UnreadSpans unread, Findings findings) {
        this.id = id;
        this.run = run;
        this.outages = run.outages(id);
        this.findings = findings;
        this.branches = run.branches(id);
        this.table = new ReplayedTable(unread, branches);
        branches.names()
                .forEach(name -> links.add(new ReplayedLink(links.size(), name, run.declarations(id, name), table)));
    }

    public int id() {
        return id;
    }

    public ReplayedTable table() {
        return table;
    }

    @Nullable
    Catalog catalog(long configVersion, long atUs) {
        return run.catalog(configVersion, atUs + SLACK_US);
    }

    /** Whether it is the device's lowest tier, which needs no measurement, in any catalog that may have been used. */
    public boolean mayBeLowestTier(Place place, String device) {
        return Stream.concat(
                        catalogsBy(place.sinceUs()).stream(),
                        ownCatalogs.stream().map(OwnCatalog::catalog))
                .anyMatch(catalog -> catalog.menu(place.channel(), device).lowestKbps() == place.kbps());
    }

    /** One that it replaces counts until {@link #forgetReplacedCatalogs}, since one install may deliver records of both. */
    void notePlannedWith(Catalog own, long atUs) {
        ownCatalogs.add(new OwnCatalog(own, atUs));
    }

    void forgetReplacedCatalogs(long beforeUs) {
        while (ownCatalogs.size() > 1 && ownCatalogs.get(1).sinceUs < beforeUs) {
            ownCatalogs.remove(0);
        }
    }

    public List<Catalog> catalogsBy(long atUs) {
        return run.catalogsBy(atUs + SLACK_US);
    }

    /** As that version of the network has it. */
    public String region(Catalog catalog) {
        return catalog.network().getSitesList().stream()
                .filter(site -> site.getId() == id)
                .map(SiteConfig::getRegion)
                .findFirst()
                .orElse("");
    }

    public Outages outages() {
        return outages;
    }

    /** When the operator asked to stop the viewer, or else when that was confirmed; never, if it was not. */
    public long stoppedUs(ReplayedViewer viewer, boolean confirmed) {
        return run.stoppedUs(viewer.id(), confirmed);
    }

    public StoredLog log() {
        return run.log(id);
    }

    /** The uplink, and then those below it. */
    public List<ReplayedLink> links() {
        return links;
    }

    public ReplayedLink uplink() {
        return links.get(Branches.UPLINK);
    }

    public ByLink byLink(ToLongFunction<ReplayedLink> kbps) {
        return ByLink.of(links.size(), link -> kbps.applyAsLong(links.get(link)));
    }

    /** The links above one, up to the uplink. */
    public List<Integer> above(int link) {
        return branches().above(link);
    }

    Branches branches() {
        return branches;
    }

    /** Between the site and the controllers. */
    public long roundTripUs() {
        return run.roundTripUs();
    }

    public int controllers() {
        return run.controllers();
    }

    /** The ledger that a controller gave at the end. */
    public @Nullable RunEvent ledger() {
        return run.ledger(id);
    }

    /** Whether a new fallback or an early cut was seen between these times. */
    public boolean fellBack(long fromUs, long untilUs) {
        Long firstUs = fallbacksUs.ceiling(fromUs);
        return firstUs != null && firstUs <= untilUs;
    }

    /** The table is known up to this time, gaps aside. */
    public long seenUntilUs() {
        return seenUntilUs;
    }

    /** Whether the forwarder is down, unwatched or behind what it has delivered. */
    public boolean isInGap() {
        return inGap;
    }

    /** Since when the table has not been seen; never, while it is in sight. */
    long gapSinceUs() {
        return inGap ? gapSinceUs : History.NEVER_US;
    }

    /** Since when the table had been lost or out of sight at that time; that time, if it was not. */
    public long unseenSinceUs(long atUs) {
        return Stream.concat(gaps.stream(), Stream.of(new Gap(gapSinceUs(), History.NEVER_US)))
                .filter(gap -> gap.untilUs >= atUs)
                .mapToLong(Gap::fromUs)
                .reduce(atUs, Math::min);
    }

    /** Whether every delivery between these times has been seen. */
    public boolean watched(long fromUs, long untilUs) {
        return untilUs <= seenUntilUs
                && !(inGap && gapSinceUs <= untilUs)
                && gaps.stream().noneMatch(gap -> gap.fromUs <= untilUs && gap.untilUs >= fromUs);
    }

    /** Whether the forwarder is up to date and has been heard from lately. */
    public boolean isInSight(long atUs) {
        return !inGap && seenUntilUs > atUs - SETTLE_US;
    }

    /** Whether the agent surely ran between these times, and had the keys to answer with. */
    public boolean agentCouldAnswer(long fromUs, long untilUs) {
        if (outages().any(fromUs, untilUs, span -> span.hits(Fault.Target.AGENT))) {
            return false;
        }
        List<FaultSpan> earlier = outages().during(Long.MIN_VALUE, untilUs);
        OptionalLong startedUs = earlier.stream()
                .filter(span -> span.hits(Fault.Target.AGENT) && !span.is(Fault.Kind.PAUSE, Fault.Target.AGENT))
                .mapToLong(FaultSpan::untilUs)
                .max();
        // An agent that has restarted while cut off finds the keys only in the forwarder's table, and then keeps them.
        return startedUs.isEmpty()
                || LongStream.concat(
                                earlier.stream().mapToLong(FaultSpan::untilUs),
                                gaps.stream().mapToLong(Gap::untilUs))
                        .filter(atUs -> atUs >= startedUs.getAsLong() && atUs <= untilUs - READ_TABLE_US)
                        .anyMatch(atUs -> tableWasAtHand(atUs + 1, atUs + READ_TABLE_US));
    }

    private boolean tableWasAtHand(long fromUs, long untilUs) {
        return watched(fromUs, untilUs) && outages().locallyCalm(fromUs, untilUs);
    }

    /** For how long, at least, no agent could be reached between these times. */
    public long unreachableUs(long fromUs, long untilUs) {
        return outages().agentsDownUs(run.agentsPerSite(), fromUs, untilUs);
    }

    /** Whether the forwarder's disk was spoiled between these times, and no agent was free of faults to put its table back. */
    private boolean forgotTable(long fromUs, long untilUs) {
        List<FaultSpan> faults = outages().during(fromUs, untilUs).stream()
                .filter(span -> span.hits(Fault.Target.FORWARDER))
                .toList();
        long backUs = faults.stream().mapToLong(FaultSpan::untilUs).reduce(fromUs, Math::max);
        return faults.stream().anyMatch(FaultSpan::spoiledDisk)
                && outages()
                        .lostAgents(run.agentsPerSite(), fromUs, Math.min(untilUs - PUT_BACK_US, backUs) + PUT_BACK_US);
    }

    /** If the site has just forgotten its table, the controllers may not know of what was delivered after this. Otherwise never. */
    public long forgottenSinceUs(long atUs) {
        long lostUs = Math.min(seenUntilUs, atUs) - SLACK_US;
        if (!forgotTable(lostUs, atUs)) {
            return History.NEVER_US;
        }
        long unreportedUs = outages().decidedAfterUs(lostUs, atUs);
        return outages().any(unreportedUs, atUs, FaultSpan::losesHistory) ? Long.MIN_VALUE : unreportedUs;
    }

    /** Counts a case that could have been a violation. */
    public void judge(Check check) {
        findings.judge(check);
    }

    public void report(Promise promise, @Nullable ReplayedViewer viewer, long atUs, String what) {
        findings.add(
                promise,
                () -> new Violation(
                        promise, id, viewer == null ? 0 : viewer.id(), run.seconds(atUs), what, events(viewer, atUs)));
    }

    /** While the forwarder was not watched, it may have changed at any time. */
    void setInferred(LinkCapacity reading, long atUs) {
        uplink().setInferred(reading, Math.min(gapSinceUs(), atUs - SLACK_US), atUs);
    }

    void noteFallback(long atUs) {
        fallbacksUs.add(atUs);
    }

    /** Whether every copy of the fallback that stands is gone. A standby may not yet have heard of a young one. */
    boolean lostFallback(long atUs) {
        long madeUs = fallbacksUs.last();
        Predicate<FaultSpan> spoils = span -> span.hits(Fault.Target.FORWARDER) && span.spoiledDisk();
        return forgotTable(madeUs - SLACK_US, atUs)
                || (outages().any(madeUs, madeUs + STANDBY_HEARS_US, spoils)
                        && outages().any(madeUs, atUs, span -> span.is(Fault.Kind.KILL, Fault.Target.AGENT)));
    }

    /** The same for the last early cut, of which the controllers have a copy unless a fault was in its way. */
    boolean lostEarlyCut(long atUs) {
        long madeUs = fallbacksUs.last();
        return lostFallback(atUs) && !outages().served(madeUs, madeUs + roundTripUs() / 2 + Outages.TRANSIT_US);
    }

    /** Whether the forwarder has been away since an owner last vouched for it. Its table may then lack some that the log has. */
    public boolean isDoubted() {
        return doubted;
    }

    void endDoubt() {
        doubted = false;
        mayBeRefilled = false;
    }

    /** An opening ends the doubt, unless the table was refilled. That stays marked until the next record. */
    void onOpened(long atUs) {
        mayBeRefilled |= outages()
                .any(
                        gapSinceUs - SLACK_US,
                        atUs,
                        span -> span.hits(Fault.Target.FORWARDER) && (span.spoiledDisk() || span.fullDisk()));
        doubted &= mayBeRefilled;
    }

    void onOlderTable() {
        beginGap();
        mayBeRefilled = true;
    }

    void beginGap() {
        doubted = true;
        gapSinceUs = inGap ? gapSinceUs : seenUntilUs;
        inGap = true;
    }

    /** The first table that is seen has no viewers, so nothing that concerns one was missed. */
    void forgetGaps() {
        gaps.clear();
    }

    void seenAt(long atUs) {
        if (inGap) {
            gaps.add(new Gap(gapSinceUs, atUs));
            inGap = false;
        }
        seenUntilUs = Math.max(seenUntilUs, atUs);
    }

    private List<String> events(@Nullable ReplayedViewer viewer, long atUs) {
        List<Line> lines = new ArrayList<>();
        for (FaultSpan span : outages().during(atUs - 2 * SETTLE_US, atUs)) {
            String fault = (span.fault().getKind() + " " + span.fault().getNodesList() + " "
                            + span.fault().getDetail())
                    .strip();
            lines.add(new Line(span.fromUs(), "fault " + fault));
            lines.add(new Line(span.untilUs(), "undone " + fault));
        }
        if (viewer != null) {
            for (Request request : viewer.requests()) {
                lines.add(new Line(request.sentUs(), "sent " + request));
                String answer = request.isAdmitted() ? "admitted" : "refused (" + request.reason() + ")";
                lines.add(new Line(request.settledUs(), "heard " + request + " " + answer));
            }
            viewer.delivered().forEach(place -> lines.add(new Line(place.sinceUs(), "holds " + place)));
            viewer.heard().forEach(place -> lines.add(new Line(place.sinceUs(), "heard " + place)));
        }
        return lines.stream()
                .filter(line -> line.atUs != History.NEVER_US)
                .sorted(Comparator.comparingLong(line -> Math.abs(line.atUs - atUs)))
                .limit(EVENTS_SHOWN)
                .sorted(Comparator.comparingLong(Line::atUs))
                .map(line -> String.format(Locale.ROOT, "%.4f s: %s", run.seconds(line.atUs), line.text))
                .toList();
    }
}
