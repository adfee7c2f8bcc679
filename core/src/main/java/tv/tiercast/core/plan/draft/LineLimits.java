package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * The planner's second constraint: no raise may overfill a shared line. Lines cut across channels, and few bind at a time, so a
 * draft is made without them and then checked. Where it overfills one, screens are <em>capped</em>, and it is made again.
 */
public final class LineLimits {

    private final LongConsumer onChange;
    private final AskedPorts asked = new AskedPorts();
    private Long2IntOpenHashMap capKbps = new Long2IntOpenHashMap(0);
    private List<LineLimit> lines = List.of();
    private @Nullable Long2ObjectOpenHashMap<List<LineLimit>> linesByViewer;
    private boolean newCaps;
    private long cappedVersion;

    /** {@code onChange} is told of each viewer whose cap begins or ends. */
    public LineLimits(LongConsumer onChange) {
        this.onChange = onChange;
    }

    /** Caps end with the first survey that has seen their record. */
    public void onSurvey(List<LineLimit> surveyed, long surveyedVersion) {
        lines = surveyed;
        linesByViewer = null;
        asked.onSurvey(surveyedVersion);
        if (!capKbps.isEmpty() && surveyedVersion >= cappedVersion) {
            capKbps.keySet().forEach(onChange);
            capKbps = new Long2IntOpenHashMap(0);
        }
    }

    /** Takes the version that the ledger has once a plan is carried out. */
    public void onPlanned(long version) {
        cappedVersion = newCaps ? version : cappedVersion;
        newCaps = false;
    }

    /** A viewer's link state, under its cap. */
    public int capped(long viewer, int link) {
        return capKbps.isEmpty() ? link : LinkState.atMost(link, capOf(viewer));
    }

    /**
     * The most that an asker's ports with a rate have room for, or carry already on its channel. The agent has reckoned that
     * too, but without the records that are on their way. Raises are held to these ports until a survey has seen the request.
     */
    int mostKbps(Draft draft, SiteRequest request) {
        long mostKbps = LinkState.NO_CEILING;
        for (LineLimit port : request.getRatedPortsList()) {
            List<Seat> seats = port.getViewerList().stream().map(draft::seatOf).toList();
            long roomKbps =
                    port.getKbps() - loadKbps(seats, seat -> seat.viewer == request.getViewer() ? 0 : seat.kbps);
            for (Seat seat : seats) {
                roomKbps = Math.max(roomKbps, seat.channel == request.getChannel() ? seat.kbps : 0);
            }
            mostKbps = Math.min(mostKbps, roomKbps);
        }
        asked.add(request, draft.ledger.version() + 1);
        return (int) mostKbps;
    }

    /** Caps screens on each line that a draft overfills. Returns whether it did, which it can do only so often. */
    boolean tighten(Draft draft) {
        if (lines.isEmpty() && asked.isEmpty()) {
            return false;
        }
        Set<LineLimit> fuller = new LinkedHashSet<>();
        LongSet raised = new LongLinkedOpenHashSet(0);
        draft.forEachRaised(raised::add);
        raised.forEach((long viewer) -> fuller.addAll(linesOf(viewer)));
        // The survey's come first, since only they can make room for a raise.
        return tighten(draft, fuller) || tighten(draft, asked.of(raised));
    }

    private boolean tighten(Draft draft, Collection<LineLimit> fuller) {
        boolean any = false;
        for (LineLimit line : fuller) {
            any |= tighten(draft, line);
        }
        newCaps |= any;
        return any;
    }

    /** Those above their due give way, the lowest priorities first. If they cannot make room, the raises wait. */
    private boolean tighten(Draft draft, LineLimit line) {
        List<Seat> seats = line.getViewerList().stream().map(draft::seatOf).toList();
        long limitKbps = Math.max(line.getKbps(), loadKbps(seats, LineLimits::formerKbps));
        ToIntFunction<Seat> cappedKbps = seat -> Math.min(seat.kbps, capOf(seat.viewer));
        if (loadKbps(seats, Seat::kbps) <= limitKbps) {
            return false;
        }
        boolean any = false;
        for (int rank = Priorities.COUNT - 1; rank >= 0 && (!any || loadKbps(seats, cappedKbps) > limitKbps); rank--) {
            for (int i = 0; i < Math.min(seats.size(), line.getDueKbpsCount()); i++) {
                any |= seats.get(i).rank == rank
                        && isAsSurveyed(draft, seats.get(i))
                        && cap(seats.get(i), line.getDueKbps(i));
            }
        }
        if (!any) {
            for (Seat seat : seats) {
                any |= cap(seat, formerKbps(seat));
            }
        }
        return any;
    }

    private static boolean isAsSurveyed(Draft draft, Seat seat) {
        return seat.request == null
                && !seat.isAbsent()
                && draft.ledger.number(seat.slot) <= draft.links.surveyedVersion();
    }

    /** A request's own link state keeps it within what the others hold. */
    private static int formerKbps(Seat seat) {
        return seat.request != null || seat.heldKbps == Seat.ARRIVING ? seat.kbps : seat.heldKbps;
    }

    private boolean cap(Seat seat, int kbps) {
        int ceilingKbps = Math.max(1, kbps);
        return seat.isMeasured() && ceilingKbps < seat.kbps && cap(seat.viewer, ceilingKbps);
    }

    private boolean cap(long viewer, int ceilingKbps) {
        boolean lowers = ceilingKbps < capOf(viewer);
        if (lowers) {
            capKbps.put(viewer, ceilingKbps);
            onChange.accept(viewer);
        }
        return lowers;
    }

    private int capOf(long viewer) {
        return capKbps.getOrDefault(viewer, LinkState.NO_CEILING);
    }

    private static long loadKbps(List<Seat> seats, ToIntFunction<Seat> kbpsOf) {
        LongSet groups = new LongOpenHashSet(seats.size());
        long loadKbps = 0;
        for (Seat seat : seats) {
            int kbps = kbpsOf.applyAsInt(seat);
            loadKbps += groups.add((long) seat.channel << Integer.SIZE | kbps) ? kbps : 0;
        }
        return loadKbps;
    }

    private List<LineLimit> linesOf(long viewer) {
        if (linesByViewer == null) {
            linesByViewer = new Long2ObjectOpenHashMap<>();
            for (LineLimit line : lines) {
                for (int i = 0; i < line.getViewerCount(); i++) {
                    linesByViewer
                            .computeIfAbsent(line.getViewer(i), unused -> new ArrayList<>(1))
                            .add(line);
                }
            }
        }
        return linesByViewer.getOrDefault(viewer, List.of());
    }
}
