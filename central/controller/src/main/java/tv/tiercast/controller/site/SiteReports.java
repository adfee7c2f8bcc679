package tv.tiercast.controller.site;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LocalRefusal;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.vitals.NodeVitals;

/** What a site's owner says for the API alone. None of it is replicated or saved. */
public final class SiteReports {
    private static final int KEPT_REFUSALS = 1024;
    private static final int KEPT_VITALS = 8;

    private record Refused(long viewer, ViewerEvent event) {}

    /** A replica that has just started can hear the newest before the full digest that has the rest. */
    private final Map<LocalRefusal, Refused> refusals = new LinkedHashMap<>(0);

    private List<NodeVitals> vitals = List.of();
    private List<Long> untold = List.of();
    private long clockId;
    private Optional<Boolean> steersVideo = Optional.empty();
    private long keysVersion;

    /** Null unless the notice is of a cut that has been delivered. */
    public static @Nullable StandingFallback standing(@Nullable FallbackNotice notice, long siteNowMs) {
        if (notice == null || notice.getNumber() == 0) {
            return null;
        }
        return StandingFallback.newBuilder()
                .setBudgetKbps(notice.getBudgetKbps())
                .setLoadKbps(notice.getLoadKbps())
                .setMoved(notice.getViewers())
                .setParked(notice.getParked())
                .setLastedMs(Math.max(0, siteNowMs - notice.getSinceMs()))
                .build();
    }

    /** Takes a message from the site's owner. */
    public void onMessage(FromSite message, long wallMs, Chronicler chronicler) {
        if (message.getClockId() != clockId) {
            clockId = message.getClockId();
            vitals = List.of();
        }
        keysVersion = message.getKeysVersion();
        SiteSummary summary = message.hasDigest() ? summaryIn(message.getDigest()) : message.getSummary();
        if (message.hasDigest() || message.hasSummary()) {
            untold = summary.getUntoldList();
        }
        if (summary.getVitalsCount() > 0) {
            vitals = summary.getVitalsList().stream().limit(KEPT_VITALS).toList();
            vitals.stream()
                    .filter(NodeVitals::hasSteersVideo)
                    .forEach(node -> steersVideo = Optional.of(node.getSteersVideo()));
        }
        for (LocalRefusal refusal : summary.getLocalRefusalsList()) {
            long refusedWallMs = wallMs - (message.getNowMs() - refusal.getAtMs());
            if (!refusals.containsKey(refusal)) {
                chronicler.onLocalRefusal(message.getSite(), refusal.getRefusal(), refusedWallMs);
            }
            keep(refusal, refusedWallMs);
        }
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

    public List<NodeVitals> vitals() {
        return vitals;
    }

    /** The recorded events in their order, with the viewer's local refusals among them by time. */
    public List<ViewerEvent> story(long viewer, List<ViewerEvent> recorded) {
        List<ViewerEvent> story = new ArrayList<>(recorded);
        for (Refused refused : refusals.values()) {
            if (refused.viewer == viewer) {
                int at = story.size();
                while (at > 0 && story.get(at - 1).getWallMs() > refused.event.getWallMs()) {
                    at--;
                }
                story.add(at, refused.event);
            }
        }
        return story;
    }

    private static SiteSummary summaryIn(Digest digest) {
        return SiteSummary.newBuilder()
                .addAllUntold(digest.getUntoldList())
                .addAllVitals(digest.getVitalsList())
                .addAllLocalRefusals(digest.getLocalRefusalsList())
                .build();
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
