package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.controller.link.Inbox;
import tv.tiercast.controller.node.Beat;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.site.Site;
import tv.tiercast.controller.site.Urgency;
import tv.tiercast.runtime.Loop;

/**
 * Which of a shard's sites this replica plans next. A turn plans for about a millisecond and yields. Cuts and requests
 * are planned at once, and upkeep on the {@link Beat}.
 *
 * <p>A cut that another replica should plan is watched. The site's backup plans it as soon as that replica's pulse
 * falters, and either of the others does if it stays unwritten for too long.
 */
final class Planning {
    private static final long TURN_NANOS = MILLISECONDS.toNanos(1);
    private static final int UPKEEP_BEATS = 4;
    private static final long WATCH_EVERY_MS = 2;
    private static final long BACKUP_WAITS_MS = 35;
    private static final long THIRD_WAITS_MS = 70;
    private static final long PUT_OFF_MS = 40;

    /** Requests that have waited this long for their turn are refused. */
    static final long OVERLOAD_WAIT_MS = 1000;

    private final Loop loop;
    private final NodeContext node;
    private final ShardPost post;
    private final Inbox inbox;
    private final Int2ObjectOpenHashMap<Slot> slots = new Int2ObjectOpenHashMap<>();
    private final WorkQueue queue = new WorkQueue();

    // Sites with a cut that is another's to plan, and sites with writes put off; each with the time when that began.
    private final Map<Site, Long> watched = new LinkedHashMap<>();
    private final Map<Site, Long> behind = new LinkedHashMap<>();

    private long wallMs;
    private long upkeepAtNanos;
    private boolean turnQueued;
    private boolean wakeQueued;
    private boolean watchQueued;

    Planning(Loop loop, NodeContext node, ShardPost post, Inbox inbox) {
        this.loop = loop;
        this.node = node;
        this.post = post;
        this.inbox = inbox;
        this.upkeepAtNanos = loop.nowNanos();
    }

    /** Reads the time of day by which declarations expire. */
    void readClock() {
        wallMs = node.clock().earliestMs(node.fleet().directory().members().size());
    }

    /** Queues or watches the site if it needs a record. {@link #schedule} must follow. */
    void consider(Site site) {
        if (site.isOursToPlan()) {
            site.applyPutOff();
            Slot slot = slots.computeIfAbsent(site.id(), unused -> new Slot(site));
            queue.add(slot, site.lead().urgency(wallMs), post.nowMs());
        } else if (site.hasPutOff()) {
            behind.putIfAbsent(site, post.nowMs());
        } else if (site.isConnected() && site.lead().needsBudget()) {
            watched.putIfAbsent(site, post.nowMs());
        }
    }

    /** Arranges the next turn, if anything waits for one. */
    void schedule() {
        if (!watchQueued && !(watched.isEmpty() && behind.isEmpty())) {
            watchQueued = true;
            loop.schedule(WATCH_EVERY_MS, MILLISECONDS, this::watch);
        }
        if (turnQueued) {
            return;
        }
        if (queue.has(Urgency.BUDGET) || queue.has(Urgency.REQUESTS) || isUpkeepDue()) {
            turnQueued = true;
            loop.execute(this::turn);
        } else if (queue.has(Urgency.UPKEEP) && !wakeQueued) {
            wakeQueued = true;
            loop.schedule(Math.max(0, upkeepAtNanos - loop.nowNanos()), NANOSECONDS, () -> {
                wakeQueued = false;
                schedule();
            });
        }
    }

    private boolean isUpkeepDue() {
        return queue.has(Urgency.UPKEEP) && loop.nowNanos() >= upkeepAtNanos;
    }

    private void watch() {
        inbox.deliver();
        post.beginTurn();
        for (Site site : watched.keySet().toArray(Site[]::new)) {
            long waitedMs = post.nowMs() - watched.getOrDefault(site, 0L);
            if (site.hasPutOff() || !site.lead().needsBudget()) {
                watched.remove(site);
            } else if (site.isBackup()
                    ? waitedMs >= BACKUP_WAITS_MS || site.isPlannerQuiet()
                    : waitedMs >= THIRD_WAITS_MS) {
                watched.remove(site);
                site.standIn();
                consider(site);
            }
        }
        long startNanos = loop.nowNanos();
        for (Site site : behind.keySet().toArray(Site[]::new)) {
            if (post.nowMs() - behind.getOrDefault(site, 0L) < PUT_OFF_MS || !hasTime(startNanos)) {
                break;
            }
            behind.remove(site);
            site.applyPutOff();
            consider(site);
        }
        watchQueued = false;
        post.endTurn();
        schedule();
    }

    private void turn() {
        // What has been written meanwhile need not be planned.
        inbox.deliver();
        turnQueued = false;
        post.beginTurn();
        long startNanos = loop.nowNanos();
        if (queue.has(Urgency.BUDGET)) {
            // A cut leaves as soon as it is planned.
            planNext(Urgency.BUDGET);
        } else {
            boolean upkeep = isUpkeepDue();
            if (upkeep) {
                planNext(Urgency.UPKEEP); // first, so that a flood of requests cannot starve it
            }
            fill(Urgency.REQUESTS, startNanos);
            if (upkeep) {
                post.outbox().flush();
                fill(Urgency.UPKEEP, startNanos);
                upkeepAtNanos = Beat.after(startNanos, queue.has(Urgency.UPKEEP) ? 1 : UPKEEP_BEATS);
            }
        }
        node.counters().add(Counter.PLANNING_MICROSECONDS, NANOSECONDS.toMicros(loop.nowNanos() - startNanos));
        post.endTurn();
        schedule();
    }

    private void fill(Urgency urgency, long startNanos) {
        boolean more = true;
        while (more) {
            more = planNext(urgency) && hasTime(startNanos);
        }
    }

    private boolean hasTime(long startNanos) {
        return loop.nowNanos() - startNanos < TURN_NANOS;
    }

    private boolean planNext(Urgency line) {
        Slot slot = queue.poll(line);
        if (slot == null) {
            return false;
        }
        Site site = slot.site;
        site.applyPutOff();
        Urgency urgency = site.lead().urgency(wallMs);
        if (urgency != Urgency.NONE) {
            boolean overloaded =
                    line == Urgency.REQUESTS && urgency == line && post.nowMs() - slot.queuedAtMs >= OVERLOAD_WAIT_MS;
            if (site.lead().propose(urgency, overloaded, wallMs)) {
                consider(site);
            }
        }
        return true;
    }
}
