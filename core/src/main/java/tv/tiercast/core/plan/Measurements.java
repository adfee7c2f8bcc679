package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.ViewerIndex;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.core.plan.draft.LineLimits;
import tv.tiercast.core.plan.draft.LinkSource;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** The picture of one site's links, built from surveys. Never logged, never persisted. */
public final class Measurements {
    /** The {@code fresh} promise. */
    public static final long MAX_AGE_MS = 5000;

    /** Time left for a record to be committed and reach its site. */
    public static final long TRANSIT_MS = 150;

    /** A move down for a viewer's link, and the ceiling that it was made for. */
    private record Drop(long version, int ceilingKbps) {}

    private final Long2ObjectMap<Drop> unsurveyedDrops = new Long2ObjectOpenHashMap<>(0);
    private final ViewerIndex links = new ViewerIndex();
    private final LongArrayList changed = new LongArrayList();
    private final LongSet ignored = new LongOpenHashSet(0);
    private final LineLimits lines = new LineLimits(this::noteChange);
    private final AskersLinks askers = new AskersLinks(this::noteChange);
    private boolean allChanged;
    private boolean complete;
    private boolean news;
    private long clockId;

    private long oldestMs;
    private long surveyedVersion;
    private int unusedSum;

    /** Whether something measured then may still be planned with now. */
    public static boolean isUsable(long measuredMs, long siteNowMs) {
        return siteNowMs - measuredMs <= MAX_AGE_MS - TRANSIT_MS;
    }

    /** Takes the next survey of the agent with this clock. */
    public void accept(long clockId, Survey listing) {
        if (listing.getFull()) {
            links.clear();
            allChanged = true;
        }
        for (int i = 0; i < listing.getViewerCount(); i++) {
            put(listing.getViewer(i), listing.getLink(i));
        }
        if (!ignored.isEmpty()) { // even an empty set is walked to the size that it once had
            ignored.forEach(this::noteChange);
            ignored.clear();
        }
        this.clockId = clockId;

        oldestMs = listing.getOldestMeasurementMs();
        surveyedVersion = listing.hasSurveyedVersion() ? listing.getSurveyedVersion() : Long.MAX_VALUE;
        askers.onSurvey(surveyedVersion);
        lines.onSurvey(listing.getLinesList(), surveyedVersion);
        if (!unsurveyedDrops.isEmpty()) {
            unsurveyedDrops.values().removeIf(drop -> drop.version <= surveyedVersion);
        }
        complete = true;
        news = true;
    }

    /** A hold-down starts only once its move is confirmed. Until a survey has seen that, the viewer's ceiling must not rise. */
    void onPlanned(Ledger before, SiteRecordOrBuilder record) {
        for (Change change : record.getChangesList()) {
            boolean forLink = change.getReason() == Reason.OWN_LINK || change.getReason() == Reason.LOSS;
            int slot = forLink ? before.slotOf(change.getViewer()) : Ledger.NONE;
            if (slot != Ledger.NONE
                    && change.getKbps() < before.kbps(slot)
                    && record.getVersion() > surveyedVersion
                    && LinkState.isFresh(link(change.getViewer()))) {
                int ceilingKbps = LinkState.ceilingKbps(link(change.getViewer()));
                unsurveyedDrops.put(change.getViewer(), new Drop(record.getVersion(), ceilingKbps));
            }
        }
    }

    /** Takes the requests that a record has settled. Their viewers count as measured until a survey has seen it. */
    void onSettled(Ledger before, SiteRecordOrBuilder record, List<SiteRequest> requests) {
        if (complete && record.getVersion() > surveyedVersion) {
            askers.onPlanned(before, record, requests);
        }
    }

    /** The viewer in this slot has that state, as after a request, until a survey has seen the ledger's next record. */
    public void take(SecondLook look, Ledger ledger, int slot) {
        askers.add(ledger.viewer(slot), look.link(), look.oldestMs(), ledger.version() + 1, ledger.number(slot));
        lines.holdTo(look.lines(), ledger.version() + 1);
        noteChange(ledger.viewer(slot));
    }

    /** Ends those of the requests' states that could not be planned with at this site time. */
    public void expireRequests(long siteMs) {
        askers.expire(siteMs);
    }

    /** Whether the picture comes from this agent and is young enough to plan with. */
    public boolean isFresh(long ownerClockId, long siteNowMs) {
        return complete && clockId == ownerClockId && isUsable(oldestMs, siteNowMs);
    }

    /** The viewer's packed link state, or 0. It counts only while {@link #isFresh}. */
    public int link(long viewer) {
        return lines.capped(viewer, links.get(viewer));
    }

    /**
     * The state of a viewer that got {@code heldKbps} by assignment {@code number}. A state made before that assignment
     * took effect allowed only for an earlier tier, so it is no ground for taking this one away, or for giving that one back.
     * The next survey may vouch for the same state without listing it, so the viewer then counts as changed.
     */
    int asOf(long viewer, long number, int heldKbps) {
        int link = lines.capped(viewer, askers.linkOr(links.get(viewer), viewer, number));
        Drop drop = number > surveyedVersion ? unsurveyedDrops.get(viewer) : null;
        if (drop != null && number >= drop.version && LinkState.atMost(link, drop.ceilingKbps) != link) {
            ignored.add(viewer);
            link = LinkState.atMost(link, drop.ceilingKbps);
        }
        boolean aboutEarlierTier = LinkState.ceilingKbps(link) < heldKbps || LinkState.has(link, LinkState.UNPROVEN);
        if (number <= surveyedVersion || !aboutEarlierTier) {
            return link;
        }
        ignored.add(viewer);
        return LinkState.NONE;
    }

    /** The site time of the oldest measurement behind any link state. */
    public long oldestMs() {
        return oldestMs;
    }

    /** What a record planned at this site time may use. */
    LinkSource asSource(boolean fresh, long siteNowMs) {
        return new LinkSource() {
            @Override
            public int linkOf(long viewer, long number, int heldKbps) {
                return fresh ? asOf(viewer, number, heldKbps) : LinkState.NONE;
            }

            @Override
            public int mostKbps(long viewer) {
                // A state that is set aside still says what the reports show room for.
                int link = fresh ? link(viewer) : LinkState.NONE;
                return LinkState.showsGoal(link) ? LinkState.ceilingKbps(link) : LinkState.NO_CEILING;
            }

            @Override
            public boolean hasLapsed(long viewer) {
                return fresh && LinkState.hasLapsed(link(viewer));
            }

            @Override
            public boolean isUsable(long measuredMs) {
                return Measurements.isUsable(measuredMs, siteNowMs);
            }

            @Override
            public long oldestMs() {
                return fresh ? oldestMs : Long.MAX_VALUE;
            }

            @Override
            public long oldestMsOf(long viewer) {
                return Math.min(oldestMs(), askers.oldestMsOf(viewer));
            }

            @Override
            public long surveyedVersion() {
                return surveyedVersion;
            }

            @Override
            public LineLimits lines() {
                return lines;
            }

            @Override
            public void prefetch() {
                unusedSum += links.prefetch();
            }
        };
    }

    /** Whether a survey came since changes were last taken. */
    boolean hasNews() {
        return news;
    }

    boolean hasChanges() {
        return allChanged || !changed.isEmpty();
    }

    /**
     * The viewers whose links changed since the last call; null if they are so many that it is quicker to look at all. That
     * goes by the site, of which a successor has measured few.
     */
    @Nullable
    LongList takeChanges(int viewers) {
        boolean tooMany = allChanged || changed.size() > 64 + viewers / 4;
        LongList taken = tooMany ? null : changed.isEmpty() ? LongList.of() : new LongArrayList(changed);
        changed.clear();
        allChanged = false;
        news = false;
        return taken;
    }

    private void put(long viewer, int link) {
        int before = link == 0 ? links.remove(viewer) : links.put(viewer, link);
        lines.onState(viewer, before, link);
        if (LinkState.isFresh(link)) {
            askers.onMeasured(viewer);
        }
        // A state that is listed again is news too: the viewer has changed channel or tier since.
        if (link != 0 || before != 0) {
            noteChange(viewer);
        }
    }

    private void noteChange(long viewer) {
        if (!allChanged) {
            changed.add(viewer);
            allChanged = changed.size() > Ledger.MAX_VIEWERS;
        }
    }
}
