package tv.tiercast.relay.box;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.relay.RelayNotes;
import tv.tiercast.protocol.relay.StreamNote;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.RecentLines;

/**
 * One subscriber's line. Each of its rows in the ports table is a screen, and each address that its boxes join takes one.
 * A join that finds none free waits on the slate.
 */
final class BoxLine {
    static final long QUERY_EVERY_MS = 20_000;

    private static final Logger LOG = LoggerFactory.getLogger(BoxLine.class);
    private static final int ANSWER_WITHIN_MS = 2_000;
    private static final long KEEP_FOR_JOIN_MS = 300;
    private static final int QUICK_ANSWER_MS = 200;
    /** Boxes that were watching before this relay served have answered its two first queries by then. */
    private static final long FIRST_ANSWERS_MS = 1_500;
    /** Each is sent a slate that no budget covers. */
    private static final int MOST_WAITING = 8;

    /** Nobody changes channel faster. A join beyond this is found by the next query, a second later. */
    private static final int JOINS_PER_S = 10;

    final LineOutlet outlet;

    /** As in the ports table. */
    private final String port;

    private final LinePorts ports;

    private final RecentLines logged;
    private final LongSupplier awakeMs;
    private final Map<Integer, LineMembership> byGroup = new LinkedHashMap<>();
    private List<ProxyViewer> screens = List.of();
    /** Those on which an earlier relay had a box of IGMPv1. */
    private final Set<ProxyViewer> slowScreens = new HashSet<>();

    private int lineKbps;
    private int index;
    private long queryAtMs = Long.MIN_VALUE;
    private int quickQueries;
    private long firstQueryMs = Long.MAX_VALUE;
    /** It outlasts the streams, so that a box is found again after its line has flapped. */
    private int queryVersion = 3;

    private long joinSecond;
    private int joinsInSecond;

    /** @param node null if it has a port of the bridge to itself */
    BoxLine(
            String port,
            @Nullable AccessNode node,
            LinePorts ports,
            Showings showings,
            RecentLines logged,
            LongSupplier awakeMs) {
        this.port = port;
        this.ports = ports;
        this.outlet = node != null ? node : new OwnPort(port, ports, showings, () -> screens.size() + MOST_WAITING);
        this.logged = logged;
        this.awakeMs = awakeMs;
    }

    /** @param next in the table's order */
    void setScreens(List<ProxyViewer> next, int kbps) {
        screens = next;
        lineKbps = kbps;
        for (LineMembership each : byGroup.values()) {
            if (each.showing.viewer() != null && !next.contains(each.showing.viewer())) {
                each.showing.setViewer(null);
            }
        }
    }

    void onJoin(IgmpRecord join, BoxAddress address, long nowMs) {
        LineMembership known = byGroup.get(address.address().group());
        if (known != null) {
            known.onReport(join.host(), join.version());
        } else if (mayJoin(nowMs)) {
            // A lost leave, or none at all, may be why there is no room.
            if (byGroup.size() >= screens.size() && abandoned().isEmpty()) {
                byGroup.values().forEach(each -> each.doubt());
            }
            if (isInRollCall(join.version())) {
                outlet.numbers().findBox(address.address().group());
            }
            open(address, nowMs).ifPresent(opened -> opened.onReport(join.host(), join.version()));
            seatWaiting();
            List<LineMembership> waiting = waiting();
            waiting.subList(0, Math.max(0, waiting.size() - MOST_WAITING)).forEach(this::end);
        }
    }

    void onLeave(int host, int group, long nowMs) {
        LineMembership known = byGroup.get(group);
        if (known != null) {
            known.hosts.remove(host);
            known.doubt();
            known.queryIfDue(outlet);
            seatWaiting();
        }
    }

    /** Goes on with a stream of the last relay. */
    void resume(StreamNote note, BoxAddress address, ProxyViewer screen, long nowMs) {
        followPort(nowMs);
        open(address, nowMs).ifPresent(resumed -> {
            int version = note.getIgmpVersion() == 0 ? 3 : note.getIgmpVersion();
            note.getHostsList().forEach(host -> resumed.onReport(host, version));
            resumed.showing.setViewer(screen);
            screen.inherit(note.getAssignment());
            screen.inheritTerms(note.getRow());
            if (note.hasPosition()) {
                resumed.showing.resume(note.getPosition());
            }
            resumed.awaitRollCall();
        });
    }

    /** The last relay had a box of IGMPv1 on this screen, and its channel is not known. */
    void awaitSlowBox(ProxyViewer screen) {
        slowScreens.add(screen);
        screen.prolongRollCall(LineMembership.slownessMs(1));
    }

    static StreamNote noteOfSlowBox(long viewer) {
        return StreamNote.newBuilder().setViewer(viewer).setIgmpVersion(1).build();
    }

    void writeNotes(RelayNotes.Builder notes) {

        screens.stream()
                .filter(this::awaitsSlowBox)
                .forEach(screen -> notes.addStreams(noteOfSlowBox(screen.number())));
        byGroup.forEach((group, each) -> {
            ProxyViewer screen = each.showing.viewer();
            if (screen != null) {
                StreamNote.Builder note = StreamNote.newBuilder()
                        .setViewer(screen.number())
                        .setGroup(group)
                        .setRow(screen.terms())
                        .addAllHosts(each.hosts)
                        .setIgmpVersion(each.version())
                        .setAssignment(screen.assignment());
                Optional.ofNullable(each.showing.position()).ifPresent(note::setPosition);
                notes.addStreams(note);
            }
        });
    }

    /** Call it ten times a second. */
    void tend(Map<Integer, BoxAddress> addresses, long nowMs) {
        followPort(nowMs);
        queryVersion = byGroup.values().stream()
                .mapToInt(LineMembership::queryVersion)
                .min()
                .orElse(queryVersion);

        if (ports.flooding().contains(outlet.port())) {
            // Its answers would not be heard, so it keeps what it has, and is asked when the flood is over.
            byGroup.values().forEach(each -> each.believe());
            askAt(nowMs);
            return;
        }
        if (index != 0 && nowMs >= queryAtMs) {
            outlet.queryAll(quickQueries > 0 ? QUICK_ANSWER_MS : ANSWER_WITHIN_MS, queryVersion);
            firstQueryMs = Math.min(firstQueryMs, awakeMs.getAsLong());
            quickQueries = Math.max(0, quickQueries - 1);
            queryAtMs = nowMs + (quickQueries > 0 ? 1_000 : QUERY_EVERY_MS);
        }
        for (LineMembership each : List.copyOf(byGroup.values())) {
            if (each.hasEnded()) {
                end(each);
            } else if (!each.address.isServedLike(
                    addresses.get(each.address.address().group()))) {
                end(each);
                askAt(nowMs);
            } else {
                each.queryIfDue(outlet);
                if (each.showing.viewer() == null) {
                    tendWaiting(each, nowMs);
                } else {
                    reseatIfRefused(each, each.showing.viewer());
                }
            }
        }
    }

    void endAll() {
        List.copyOf(byGroup.values()).forEach(this::end);
    }

    /** Another row may hold its channel and have no use for that, as when the agent has read its table late. */
    private void reseatIfRefused(LineMembership stream, ProxyViewer own) {
        boolean joins = own.assignment().getChannel() == 0;
        if (!isDenied(stream)) {
            if (joins) {
                lingering().ifPresent(screen -> screen.keepPlaceFor(KEEP_FOR_JOIN_MS));
            }
            return;
        }
        for (ProxyViewer screen : screens) {
            Optional<LineMembership> user = byGroup.values().stream()
                    .filter(each -> screen.equals(each.showing.viewer()))
                    .findFirst();
            if (screen.assignment().getChannel() == stream.address.channel()
                    && user.map(BoxLine::isDenied).orElse(true)) {
                user.ifPresent(other -> other.showing.setViewer(null));
                stream.showing.setViewer(screen);
                user.ifPresent(other -> other.showing.setViewer(own));
                return;
            }
        }
        if (joins
                && (own.refusal() == Reason.BUDGET || own.refusal() == Reason.PRIORITY)
                && free().stream().noneMatch(this::awaitsItsBox)) {
            // A row that has just been left has room, which a change of its channel can use. Without that, the first is
            // best.
            lingering()
                    .or(() -> free().stream()
                            .limit(1)
                            .filter(first -> screens.indexOf(first) < screens.indexOf(own))
                            .findFirst())
                    .ifPresent(stream.showing::setViewer);
        }
    }

    private boolean isInRollCall(int igmpVersion) {
        return awakeMs.getAsLong() - FIRST_ANSWERS_MS - LineMembership.slownessMs(igmpVersion) <= firstQueryMs;
    }

    /** Such a screen only looks free: the box that watches on it has yet to answer, or to be seated. */
    private boolean awaitsItsBox(ProxyViewer screen) {
        return screen.mayHaveUnclaimedPlace()
                && (isInRollCall(slowScreens.contains(screen) ? 1 : queryVersion)
                        || waiting().stream()
                                .anyMatch(each -> each.address.channel()
                                        == screen.assignment().getChannel()));
    }

    private boolean awaitsSlowBox(ProxyViewer screen) {
        return slowScreens.contains(screen) && awaitsItsBox(screen);
    }

    private Optional<ProxyViewer> lingering() {
        return free().stream()
                .filter(screen -> screen.assignment().getKbps() > 0)
                .findFirst();
    }

    private List<ProxyViewer> free() {
        List<ProxyViewer> free = new ArrayList<>(screens);
        byGroup.values().forEach(each -> free.remove(each.showing.viewer()));
        return free;
    }

    private static boolean isDenied(LineMembership stream) {
        ProxyViewer screen = stream.showing.viewer();
        return screen != null
                && screen.refusal() != null
                && screen.assignment().getChannel() != stream.address.channel();
    }

    private void tendWaiting(LineMembership waiting, long nowMs) {
        seatWaiting();
        if (waiting.showing.viewer() == null && waiting.showing.showsSlate() && logged.admit("full " + port, nowMs)) {
            LOG.info(
                    "{} was refused channel {}: its rows in the ports table allow {} at a time",
                    port,
                    waiting.address.channel(),
                    screens.size());
        }
    }

    private void followPort(long nowMs) {
        if (ports.indexOf(outlet.port()) != index) {
            index = ports.indexOf(outlet.port());
            endAll();
            askAt(nowMs);
        }
    }

    /** Twice, since a query may be lost. */
    private void askAt(long atMs) {
        queryAtMs = Math.min(queryAtMs, atMs);
        quickQueries = 2;
    }

    private boolean mayJoin(long nowMs) {
        followPort(nowMs);
        joinsInSecond = nowMs / 1_000 == joinSecond ? joinsInSecond + 1 : 1;
        joinSecond = nowMs / 1_000;
        if (joinsInSecond > JOINS_PER_S + screens.size()) {
            askAt(nowMs + 1_000);
            return false;
        }
        return true;
    }

    private Optional<LineMembership> open(BoxAddress address, long nowMs) {
        try {
            LineMembership opened = new LineMembership(address, outlet.open(address, () -> lineKbps), awakeMs);
            byGroup.put(address.address().group(), opened);
            return Optional.of(opened);
        } catch (OperationFailedException e) {
            if (logged.admit("unreachable " + port, nowMs)) {
                LOG.warn("{}", e.getMessage());
            }
            return Optional.empty();
        }
    }

    private void end(LineMembership ended) {
        byGroup.values().remove(ended);
        ended.showing.close();
    }

    /** The newest join comes first, since a box that is zapping wants only that one. */
    private void seatWaiting() {
        for (LineMembership each : Lists.reverse(waiting())) {
            if (each.hosts.isEmpty()) {
                end(each);
            } else {
                abandoned().ifPresent(this::end);
                freeScreenFor(each.address.channel()).ifPresent(each.showing::setViewer);
            }
        }
    }

    /**
     * One that has the channel already, or else the first, once it is known that none has. One like it whose session goes on
     * may stand in for that.
     */
    private Optional<ProxyViewer> freeScreenFor(int channel) {
        List<ProxyViewer> free = free();
        // That wait is too long for a box that could have another row.
        free.removeIf(screen -> awaitsSlowBox(screen)
                && !screen.isRecalling()
                && screen.assignment().getChannel() != channel);
        return free.stream()
                .min(Comparator.comparing(
                                (ProxyViewer screen) -> screen.assignment().getChannel() != channel)
                        .thenComparing(screen -> !screen.isLike(free.get(0)))
                        .thenComparing(screen -> screen.assignment().getChannel() == 0))
                .filter(best -> best.assignment().getChannel() == channel
                        || (!awaitsItsBox(best)
                                && free.stream().noneMatch(other -> !other.equals(best) && other.isRecalling())));
    }

    /** One that has a screen, and that all its known hosts have left. */
    private Optional<LineMembership> abandoned() {
        return byGroup.values().stream()
                .filter(each -> each.hosts.isEmpty() && each.showing.viewer() != null)
                .findFirst();
    }

    private List<LineMembership> waiting() {
        return byGroup.values().stream()
                .filter(each -> each.showing.viewer() == null)
                .toList();
    }
}
