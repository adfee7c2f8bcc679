package tv.tiercast.agent.viewer;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.standby.ViewerBrief;

/**
 * What a site's owner tells its standbys of each viewer: its hold-downs, and how to reach it in case it is a client that
 * never checks in. A standby hears of every viewer once, and afterwards only of those whose address or ticket changes,
 * and of those that are silent.
 */
public final class ViewerBriefs {
    /** A standby hears of a silence once it has been counted for this long, and then follows the owner's count. */
    static final int SILENCE_BRIEFED_AFTER_MS = 1_000;

    private static final int PER_BRIEFING = 256;
    private static final int MAX_PORT = 65_535;

    /** Time for a full lane's viewers to hear of a new standby and check in. */
    private static final long SEEK_UNMET_EVERY_MS = 10_000;

    private static final int MOST_UNMET = 4_096;

    private final int site;
    private final Sessions sessions;
    private final ViewerLane lane;
    private final ArrayDeque<Session> due = new ArrayDeque<>(0);

    /** For a standby: the viewers whose claims are running out. */
    private final Set<Session> lapsing = new HashSet<>(0);

    private int countedMs;
    private List<Long> heard = new ArrayList<>(0);
    private List<ViewerBrief> lostHolds = new ArrayList<>(0);
    private boolean listenedTo;
    private int leftOfRound;
    private long seekUnmetMs = Long.MAX_VALUE;
    private int lastSought;

    ViewerBriefs(int site, Sessions sessions, ViewerLane lane) {
        this.site = site;
        this.sessions = sessions;
        this.lane = lane;
        sessions.onContactChange(this::repeat);
        sessions.onHeardHereAlone(session -> heard.add(session.viewer));
    }

    void repeat(Session session) {
        if (listenedTo) {
            due.add(session);
        }
    }

    boolean isIdle() {
        return due.isEmpty();
    }

    /** Whether some viewer has not been described since the last {@link #restart}. */
    public boolean isInRound() {
        return leftOfRound > 0;
    }

    /** Starts again with every viewer, or stops if nobody listens. */
    public void restart(boolean anyListener) {
        listenedTo = anyListener;
        due.clear();
        leftOfRound = 0;
        countedMs = 0;
        if (!anyListener) {
            return;
        }
        for (Session session : sessions.all()) {
            if (session.isMember() || sessions.silentMs(session) < SilenceWatch.SILENT_AFTER_MS) {
                due.add(session);
            } else {
                session.setContactChanged(true); // it has probably gone, and agents must not hand it on for ever
            }
        }
        leftOfRound = due.size();
    }

    /** For the owner, which has counted this time towards every silence. */
    void countPeriod(long periodMs) {
        lapsing.clear();
        countedMs = (int) Math.min(LinkFilter.LAPSE_MS, countedMs + periodMs);
    }

    /** The time counted since the last call. It is dropped while briefs wait, since they may end silences. */
    public int takeCountedMs() {
        int takenMs = isIdle() ? countedMs : 0;
        countedMs = 0;
        return takenMs;
    }

    /** For a standby, before the briefs that came with it. */
    public void followCount(int ownersMs) {
        if (ownersMs == 0) {
            return; // a crowd that wakes is briefed in thousands of frames, each of which would visit every sleeper
        }
        lapsing.forEach(
                session -> session.filter().restoreSilence(session.filter().silentMs() + ownersMs));
        lapsing.removeIf(session -> session.filter().silentMs() >= LinkFilter.LAPSE_MS);
    }

    /** As many of the waiting briefs as may go now. */
    public List<ViewerBrief> next(long nowMs) {
        int count = Math.min(PER_BRIEFING, due.size());
        if (count == 0 || !lane.briefs().draw(count, nowMs)) {
            return List.of();
        }
        List<ViewerBrief> briefs = new ArrayList<>(count);
        while (briefs.size() < count) {
            briefs.add(describe(due.remove(), nowMs));
        }
        leftOfRound = Math.max(0, leftOfRound - count);
        return briefs;
    }

    /** For a standby: the members that have checked in since the last call, though the owner does not hear them. */
    public List<Long> takeHeard() {
        if (heard.isEmpty()) {
            return List.of();
        }
        List<Long> taken = heard;
        heard = new ArrayList<>(0);
        return taken;
    }

    /** For a standby, now and then: members that the owner hears, and that have never checked in here. */
    public List<Long> takeUnmet(long nowMs) {
        seekUnmetMs = Math.min(seekUnmetMs, nowMs + SEEK_UNMET_EVERY_MS);
        if (nowMs < seekUnmetMs) {
            return List.of();
        }
        seekUnmetMs = nowMs + SEEK_UNMET_EVERY_MS;
        List<Session> all = sessions.all();
        List<Long> unmet = new ArrayList<>(0);
        for (int left = all.size(); left > 0 && unmet.size() < MOST_UNMET; left--) {
            lastSought = (lastSought + 1) % all.size();
            Session session = all.get(lastSought);
            if (session.checkInClockId == 0
                    && session.isMember()
                    && !session.lostToOwner
                    && session.endpoint() != null) {
                unmet.add(session.viewer);
            }
        }
        return unmet;
    }

    /** For the owner: a viewer that can reach only a standby is not silent. */
    public void onHeardByStandby(long viewer) {
        Session session = sessions.find(viewer);
        if (session != null) {
            sessions.restartSilence(session);
        }
    }

    /** For a standby: the hold-downs that the briefs since the last call lacked, as those of a restarted owner do. */
    public List<ViewerBrief> takeLostHolds() {
        if (lostHolds.isEmpty()) {
            return List.of();
        }
        List<ViewerBrief> taken = lostHolds;
        lostHolds = new ArrayList<>(0);
        return taken;
    }

    /** For the owner. A move down that it has seen itself is the later one. */
    public void onHoldsHandedBack(ViewerBrief brief, long nowMs) {
        Session session = sessions.find(brief.getViewer());
        if (session != null && !LinkFilter.holdsDown(session.filter().saveHolds(nowMs))) {
            session.filter().restoreHolds(Longs.toArray(brief.getHoldsList()), nowMs);
        }
    }

    /** For a standby. */
    public void take(ViewerBrief brief, long nowMs) {
        if (sessions.isFullFor(brief.getViewer())) {
            return;
        }
        Session session = sessions.findOrAdd(brief.getViewer());
        session.lastAgent =
                brief.getLastAgent().isEmpty() ? null : brief.getLastAgent().intern();
        if (session.isMember()) {
            sessions.restartSilence(session);
            session.lostToOwner = brief.getSilent();
        }
        session.filter().restoreSilence(brief.getUnmeasuredMs());
        if (brief.getUnmeasuredMs() >= SILENCE_BRIEFED_AFTER_MS) {
            lapsing.add(session);
        } else {
            lapsing.remove(session);
        }
        long[] owners = Longs.toArray(brief.getHoldsList());
        long[] own = session.filter().saveHolds(nowMs);
        if (LinkFilter.holdsDown(own) && !LinkFilter.holdsDown(owners)) {
            lostHolds.add(ViewerBrief.newBuilder()
                    .setViewer(session.viewer)
                    .addAllHolds(Longs.asList(own))
                    .build());
        } else if (session.number() == brief.getNumber()
                || (LinkFilter.holdsDown(owners) && !LinkFilter.holdsDown(own))) {
            // Another number may be a later move's, which the filter has seen, or only an opening's.
            session.filter().restoreHolds(owners, nowMs);
        }
        if (brief.hasContact()
                && (session.checkInClockId == 0 || !brief.getContact().getSecondHand())) {
            settle(session, brief.getContact());
        }
    }

    private void settle(Session session, ViewerBrief.Contact contact) {
        InetSocketAddress address;
        try {
            address = new InetSocketAddress(
                    InetAddress.getByAddress(contact.getIp().toByteArray()), contact.getPort() & MAX_PORT);
        } catch (UnknownHostException wrongLength) {
            return;
        }
        Credential ticket = new Credential(
                new DatagramKey(contact.getKey0(), contact.getKey1()),
                contact.getPriority(),
                contact.getKeyId(),
                contact.getIssuedUs(),
                contact.getExpiresS(),
                contact.getTicketPort(),
                contact.getSharesStream(),
                List.copyOf(contact.getPackagesList()));
        ViewerEndpoint briefed = lane.door().endpoint(address, site, session.viewer, ticket);
        ViewerEndpoint known = session.checkInClockId == 0 ? null : session.endpoint();
        session.settleAt(ticket, known == null ? briefed : TwoAddresses.of(known, briefed, ticket));
        session.away = true;
    }

    private ViewerBrief describe(Session session, long nowMs) {
        ViewerBrief.Builder brief = ViewerBrief.newBuilder()
                .setViewer(session.viewer)
                .setNumber(session.number())
                .setUnmeasuredMs(session.filter().silentMs())
                .addAllHolds(Longs.asList(session.filter().saveHolds(nowMs)));
        brief.setSilent(session.contactChanged() && sessions.silentMs(session) >= SilenceWatch.SILENT_AFTER_MS);
        if (session.lastAgent != null) {
            brief.setLastAgent(session.lastAgent);
        }
        Credential ticket = session.credential();
        ViewerEndpoint endpoint = session.endpoint();
        InetSocketAddress address = endpoint == null ? null : endpoint.datagramAddress();
        if (ticket != null && address != null) {
            brief.getContactBuilder()
                    .setIp(ByteString.copyFrom(address.getAddress().getAddress()))
                    .setPort(address.getPort())
                    .setKey0(ticket.key().k0())
                    .setKey1(ticket.key().k1())
                    .setPriority(ticket.priority())
                    .setKeyId(ticket.keyId())
                    .setIssuedUs(ticket.issuedUs())
                    .setExpiresS(ticket.expiresS())
                    .setTicketPort(ticket.port())
                    .setSharesStream(ticket.sharesStream())
                    .addAllPackages(ticket.packages())
                    .setSecondHand(!session.proven());
        }
        return brief.build();
    }
}
