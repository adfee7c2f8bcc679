package tv.tiercast.controller.story;

import com.google.common.primitives.Ints;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LocalRefusal;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.vitals.NodeVitals;

/** What a site's agents say for the API and the history. None of it is replicated or saved. */
public final class SiteReports {
    private static final int KEPT_REFUSALS = 1024;
    private static final int KEPT_SERIES = 3;
    private static final int KEPT_VITALS = 8;

    private record Refused(long viewer, ViewerEvent event) {}

    /** A replica that has just started can hear the newest before the first summary that has the rest. */
    private final Map<LocalRefusal, Refused> refusals = new LinkedHashMap<>(0);

    /** By their agent's series and their numbers, dated by the time of day. */
    private final Map<Long, NavigableMap<Long, LocalRefusal>> bySeries = new LinkedHashMap<>(0);

    private List<NodeVitals> vitals = List.of();
    private List<Long> untold = List.of();
    private List<Long> misranked = List.of();
    private boolean listsAllMisranked;
    private long clockId;
    private int dark;
    private Optional<Boolean> steersVideo = Optional.empty();
    private long keysVersion;

    /** Takes a message from the site's owner. */
    public void onMessage(FromSite message, long wallMs) {
        if (message.getClockId() != clockId) {
            clockId = message.getClockId();
            vitals = List.of();
            dark = 0;
        }
        SiteSummary summary = message.getSummary();
        if (message.hasSummary()) {
            keysVersion = message.getKeysVersion();
            untold = summary.getUntoldList();
            misranked = summary.getMisrankedList();
            listsAllMisranked = summary.getOpen() && misranked.size() < SiteProtocol.MOST_MISRANKED;
        }
        if (summary.getVitalsCount() > 0) {
            dark = Ints.constrainToRange(summary.getDark(), 0, Ledger.MAX_VIEWERS);
            vitals = summary.getVitalsList().stream().limit(KEPT_VITALS).toList();
            vitals.stream()
                    .filter(NodeVitals::hasSteersVideo)
                    .forEach(node -> steersVideo = Optional.of(node.getSteersVideo()));
        }
        onRefusals(summary.getRefusalSeries(), summary.getLocalRefusalsList(), wallMs - message.getNowMs());
    }

    /** Takes one from any of its agents. */
    public void onHello(FromSite message, long wallMs) {
        SiteHello hello = message.getHello();
        onRefusals(hello.getRefusalSeries(), hello.getLocalRefusalsList(), wallMs - message.getNowMs());
    }

    private void onRefusals(long series, List<LocalRefusal> told, long toWallMs) {
        for (LocalRefusal refusal : told) {
            long refusedWallMs = refusal.getAtMs() + toWallMs;
            number(series, refusal, refusedWallMs);
            keep(refusal, refusedWallMs);
        }
    }

    public Set<Long> refusalSeries() {
        return bySeries.keySet();
    }

    /** Those of a series with a higher number and a later time. */
    public List<LocalRefusal> refusalsAfter(long series, long number, long wallMs) {
        return bySeries.getOrDefault(series, Collections.emptyNavigableMap()).tailMap(number, false).values().stream()
                .filter(refusal -> refusal.getAtMs() > wallMs)
                .toList();
    }

    public Optional<Boolean> steersVideo() {
        return steersVideo;
    }

    /** A first owner is sent the newest keys with its grant. A version above those is a lost cluster's. */
    public long keysVersion(Owner owner, long newest) {
        return owner.getEpoch() == 0 ? newest : keysVersion > newest ? 0 : keysVersion;
    }

    public boolean isUntold(long viewer) {
        return untold.contains(viewer);
    }

    public boolean isMisranked(long viewer) {
        return !listsAllMisranked || misranked.contains(viewer);
    }

    public List<NodeVitals> vitals() {
        return vitals;
    }

    /** In the order in which they were heard of. */
    public List<ViewerEvent> refusalsOf(long viewer) {
        return refusals.values().stream()
                .filter(refused -> refused.viewer == viewer)
                .map(Refused::event)
                .toList();
    }

    /** As of {@link #vitals}. */
    public int dark() {
        return dark;
    }

    private void number(long series, LocalRefusal local, long wallMs) {
        // The one that was heard last goes to the end, and so is forgotten last.
        NavigableMap<Long, LocalRefusal> numbered =
                Objects.requireNonNullElseGet(bySeries.remove(series), TreeMap::new);
        bySeries.put(series, numbered);
        if (bySeries.size() > KEPT_SERIES) {
            bySeries.remove(bySeries.keySet().iterator().next());
        }
        LocalRefusal.Builder bare =
                LocalRefusal.newBuilder().setNumber(local.getNumber()).setAtMs(wallMs);
        bare.getRefusalBuilder()
                .setViewer(local.getRefusal().getViewer())
                .setChannel(local.getRefusal().getChannel())
                .setReasonValue(local.getRefusal().getReasonValue());
        numbered.putIfAbsent(local.getNumber(), bare.build());
        if (numbered.size() > KEPT_REFUSALS) {
            numbered.pollFirstEntry();
        }
    }

    private void keep(LocalRefusal local, long wallMs) {
        refusals.putIfAbsent(
                local,
                new Refused(
                        local.getRefusal().getViewer(),
                        ViewerEvent.newBuilder()
                                .setRefused(true)
                                .setWallMs(wallMs)
                                .setChannel(local.getRefusal().getChannel())
                                .setReasonValue(local.getRefusal().getReasonValue())
                                .build()));
        if (refusals.size() > KEPT_REFUSALS) {
            refusals.remove(refusals.keySet().iterator().next());
        }
    }
}
