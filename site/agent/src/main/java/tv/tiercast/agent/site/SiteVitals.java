package tv.tiercast.agent.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.protocol.vitals.SiteDamage;
import tv.tiercast.runtime.Release;

/** What an owner tells the controllers of the site's nodes, and of the bytes that its forwarder sends. */
final class SiteVitals {
    private final NodeVitals.Builder own =
            NodeVitals.newBuilder().setRole("agent").setVersion(Release.VERSION);
    private Counters counters = Counters.getDefaultInstance();
    private @Nullable Attendance standby;
    private long standbyReadyMs;
    private long sentKbps;
    private @Nullable SiteTiers tiers;
    private boolean lostStandby;
    private List<Concern> stalls = List.of();

    void onCounters(Counters newest) {
        long bytes = newest.getSentBytes() - counters.getSentBytes();
        long elapsedUs = newest.getAtUs() - counters.getAtUs();
        boolean sameLife = counters.getAtUs() > 0 && bytes >= 0 && elapsedUs > 0;
        sentKbps = sameLife ? Math.round(bytes * 8_000.0 / elapsedUs) : newest.getLoadKbps();
        counters = newest;
        onTiers(newest.getTiers());
    }

    void onTiers(SiteTiers found) {
        tiers = TierFacts.tidied(found);
    }

    /** As the forwarder finds them; null until it has said. */
    @Nullable
    SiteTiers tiers() {
        return tiers;
    }

    void onPeriod(@Nullable Attendance ready, List<Concern> concerns) {
        boolean same = standby != null && ready != null && standby.getLaneId() == ready.getLaneId();
        standbyReadyMs = same ? standbyReadyMs + AgentSite.PERIOD_MS : 0;
        standby = ready;
        own.setStandby(ready == null ? "" : ready.getViewerAddress())
                .clearConcerns()
                .addAllConcerns(concerns);
        for (Concern concern : concerns) {
            lostStandby |= concern.getName().equals(Concerns.NO_STANDBY) && !concern.getAdvice();
        }
    }

    void onDamage(Optional<SiteDamage> totals) {
        totals.ifPresent(own::setDamage);
    }

    void onStalls(List<Concern> present) {
        stalls = present;
    }

    /** For a new owner. */
    void restart() {
        standby = null;
        own.clearDamage();
    }

    /** Whether this agent has ever raised the alarm for a standby that has gone. */
    boolean hasLostStandby() {
        return lostStandby;
    }

    long sentBytes() {
        return counters.getSentBytes();
    }

    long sentKbps() {
        return sentKbps;
    }

    List<NodeVitals> list() {
        List<NodeVitals> all =
                new ArrayList<>(List.of(own.clone().addAllConcerns(stalls).build()));
        if (counters.hasVitals()) {
            all.add(counters.getVitals());
        }
        if (standby != null) {
            all.add(NodeVitals.newBuilder()
                    .setRole("standby")
                    .setVersion(standby.getVersion())
                    .setReadyS(standbyReadyMs / 1_000)
                    .build());
        }
        return all;
    }
}
