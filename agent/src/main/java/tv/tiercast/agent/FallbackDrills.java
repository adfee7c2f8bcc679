package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.runtime.DrillPace;
import tv.tiercast.runtime.Loop;

/** Keeps the planner compiled in an agent, which otherwise runs it only in a storm, by planning cuts of copies of its sites. */
final class FallbackDrills {
    private static final Logger LOG = LoggerFactory.getLogger(FallbackDrills.class);
    private static final int FIRST_ROUNDS = 200;
    private static final int LEAST_VIEWERS_TO_HURRY = 100;

    /** Of the load. The deepest parks viewers, and the shallowest moves few. */
    private static final double[] SHARES = {0.3, 0.5, 0.3, 0.05, 0.3, 0.9, 0.2};

    /** A copy of a site's table, and the lineup under which it was planned. */
    record SiteCopy(Ledger table, Lineup lineup, boolean owned) {}

    private final Loop loop;
    private final List<Lane> lanes;
    private final DrillPace pace;
    private int round;

    /** {@code loop} should do nothing else. */
    FallbackDrills(Loop loop, List<Lane> lanes, int cores) {
        this.loop = loop;
        this.lanes = lanes;
        this.pace = new DrillPace(FIRST_ROUNDS, cores);
    }

    void start() {
        loop.execute(this::fetch);
    }

    /** Returns how many viewers the cut moved. */
    static int rehearse(SiteCopy site, double share) throws InvalidProtocolBufferException {
        Ledger table = site.table;
        Budget budget = Budgets.withLink(table.budget(), OptionalLong.of((long) (table.loadKbps() * share)));
        Fallback fallback = Fallback.newBuilder()
                .setTableVersion(table.version())
                .addRecords(FallbackPlanner.plan(table, site.lineup, budget))
                .build();
        return new FallbackOverlay(table, Fallback.parseFrom(fallback.toByteArray()))
                .inRows()
                .getRecords(0)
                .getChangesCount();
    }

    private void fetch() {
        round = (round + 1) & Integer.MAX_VALUE;
        lanes.get(round % lanes.size()).copySite(round / lanes.size(), site -> loop.execute(() -> play(site)));
    }

    private void play(@Nullable SiteCopy site) {
        long pauseNanos = DrillPace.LEAST_LATER_PAUSE_NANOS;
        if (site != null) {
            long startNanos = loop.nowNanos();
            try {
                rehearse(site, SHARES[round % SHARES.length]);
            } catch (RuntimeException | InvalidProtocolBufferException e) {
                LOG.error("A rehearsal on a copy of site {} failed; there will be no more", site.table.site(), e);
                return;
            }
            // A site that is still filling up would use the first rounds without reaching the planner's loops.
            // A standby takes the slow pace, and leaves the machine's cores to the owners.
            if ((site.owned && site.table.size() >= LEAST_VIEWERS_TO_HURRY) || !pace.isHurrying()) {
                pauseNanos = pace.pauseNanosAfter(loop.nowNanos() - startNanos);
            }
        }
        loop.schedule(pauseNanos, NANOSECONDS, this::fetch);
    }
}
