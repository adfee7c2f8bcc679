package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.SiteNews;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.ports.PortsWrite;
import tv.tiercast.runtime.Allowance;

/** One site's writes at its leader, from their arrival until they are applied. It keeps the site within its limits. */
public final class WriteQueue {
    static final long BYTES_PER_SECOND = 2 << 20;
    private static final long BYTES_BURST_MS = 4_000;
    static final int CLAIMS_PER_MINUTE = 30;

    /** An agent opens again under the same grant if a cut overtakes its opening. */
    private static final int OPENINGS_PER_MINUTE = 2 * CLAIMS_PER_MINUTE;

    private static final long MINUTE_MS = 60_000;
    private static final int SIXTIETHS = 60;

    // What else a write costs the shard, in bytes' worth.
    private static final int WRITE_COST = 256;
    private static final int OWN_ENTRY_COST = 16 << 10;
    private static final int ROW_COST = 2;

    private record Waiting(SiteWrite write, Haste haste) {}

    private final SiteLog log;
    private final SiteHost host;
    private final long startMs;
    private final Allowance bytes = new Allowance(BYTES_PER_SECOND, BYTES_BURST_MS);

    /** These two count in sixtieths. */
    private final Allowance claims = new Allowance(CLAIMS_PER_MINUTE, MINUTE_MS);

    private final Allowance openings = new Allowance(OPENINGS_PER_MINUTE, MINUTE_MS);

    /** The operator's, which wait for nothing of the site's. */
    private final ArrayDeque<SiteWrite> revisions = new ArrayDeque<>(0);

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(2);

    /** The revisions that wait or are in flight, and the clocks whose claims do. */
    private final Set<SiteWrite> openRevisions = new HashSet<>(0);

    private final LongSet claimants = new LongOpenHashSet(0);
    private final Set<PortsWrite> openPorts = new HashSet<>(0);
    private boolean openNews;
    private boolean movesMany;
    private int urgent;

    /** How many appends with steps are not yet applied, and the version that they lead to. */
    private int openAppends;

    private long openVersion;

    WriteQueue(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
        this.startMs = host.nowMs();
    }

    /** Null if nothing waits. */
    public @Nullable Haste haste() {
        if (!revisions.isEmpty()) {
            return Haste.AT_ONCE;
        }
        Haste first = waiting.isEmpty() ? null : waiting.element().haste;
        return first == Haste.ROUTINE && urgent > 0 ? Haste.AT_ONCE : first;
    }

    /** The caller must propose it. */
    public SiteWrite take() {
        if (!revisions.isEmpty()) {
            return revisions.remove();
        }
        Waiting next = waiting.remove();
        urgent -= next.haste == Haste.AT_ONCE ? 1 : 0;
        return next.write;
    }

    /** A term has ended or begun. Agents and callers repeat what it leaves unanswered. */
    public void clear() {
        revisions.clear();
        waiting.clear();
        openRevisions.clear();
        claimants.clear();
        openPorts.clear();
        openNews = false;
        urgent = 0;
        openAppends = 0;
        movesMany = false;
    }

    /** The chain's end, once all that is under way has been stored. */
    long expectedVersion() {
        return openAppends > 0 ? openVersion : log.stored().version();
    }

    void addRevision(SiteWrite.Builder revision) {
        SiteWrite write = revision.setSite(log.site()).build();
        if (openRevisions.add(write)) {
            revisions.add(write);
        }
    }

    void addClaim(SiteWrite.Builder write) {
        long clockId = write.getClaim().getOwner().getClockId();
        if (!claimants.contains(clockId)
                && (log.keeper().isGranted(clockId) || draw(claims, SIXTIETHS))
                && add(write, Haste.AT_ONCE, log.stored().viewers())) {
            claimants.add(clockId);
        }
    }

    /** The steps are the append's own. */
    void addAppend(SiteAppend append, List<StoredStep> steps) {
        long rows = 0;
        long moves = 0;
        boolean changesBudget = false;
        for (int i = 0; i < steps.size(); i++) {
            rows += steps.get(i).rowsVisited(log.stored());
            moves += steps.get(i).moves();
            changesBudget |= steps.get(i).changesBudget();
        }
        boolean opens = !steps.isEmpty() && steps.get(0).isOpening();
        if (opens && !draw(openings, SIXTIETHS)) {
            return;
        }
        Haste haste = opens
                ? hasteOf(steps.get(0))
                : changesBudget || !log.keeper().isInForce(append.getSavedRevision()) ? Haste.AT_ONCE : Haste.ROUTINE;
        if (!add(SiteWrite.newBuilder().setAppend(append), haste, rows)) {
            openings.refund(opens ? SIXTIETHS : 0);
        } else if (!steps.isEmpty()) {
            openAppends++;
            openVersion = steps.get(steps.size() - 1).version();
            movesMany |= moves > log.delivered().viewers() / 4;
        }
    }

    /** Whether an append that is under way may move so many viewers that a follower would misjudge a cut without it. */
    public boolean movesMany() {
        return movesMany;
    }

    /** It is dropped if the site has written too much of late. */
    public void addPorts(PortsWrite write) {
        if (!isOpen(write) && add(SiteWrite.newBuilder().setPorts(write), Haste.ROUTINE, 0)) {
            openPorts.add(write);
        }
    }

    /** Whether it waits or is in flight. */
    public boolean isOpen(PortsWrite write) {
        return openPorts.contains(write);
    }

    /** Only one may be open at a time, which bounds it. */
    void addNews(SiteNews.Builder news) {
        openNews = true;
        waiting.add(new Waiting(
                SiteWrite.newBuilder().setSite(log.site()).setNews(news).build(), Haste.ROUTINE));
    }

    boolean hasOpenNews() {
        return openNews;
    }

    public void onApplied(SiteWrite write) {
        switch (write.getCallCase()) {
            case APPEND -> {
                openAppends -= write.getAppend().getStepsCount() > 0 ? 1 : 0;
                movesMany &= openAppends > 0;
            }
            case CLAIM -> claimants.remove(write.getClaim().getOwner().getClockId());
            case NEWS -> openNews = false;
            case PORTS -> openPorts.remove(write.getPorts());
            default -> openRevisions.remove(write);
        }
    }

    private Haste hasteOf(StoredStep opening) {
        return log.delivered().loads().isAbove(LinkKbps.allowedBy(opening.budget()))
                ? Haste.CUT_OPENING
                : Haste.OPENING;
    }

    private boolean add(SiteWrite.Builder unbuilt, Haste haste, long rowsVisited) {
        SiteWrite write = unbuilt.setSite(log.site()).build();
        long cost = write.getSerializedSize()
                + (haste == Haste.AT_ONCE ? OWN_ENTRY_COST : WRITE_COST)
                + rowsVisited * ROW_COST;
        if (!draw(bytes, cost)) {
            return false;
        }
        waiting.add(new Waiting(write, haste));
        urgent += haste == Haste.AT_ONCE ? 1 : 0;
        return true;
    }

    private boolean draw(Allowance allowance, long amount) {
        boolean allowed = allowance.draw(amount, host.nowMs() - startMs);
        if (!allowed) {
            host.node().counters().count(Counter.MESSAGES_THROTTLED);
            host.siteLog().warn(log.site(), "its agent claims or writes more than a site may, and is made to wait");
        }
        return allowed;
    }
}
