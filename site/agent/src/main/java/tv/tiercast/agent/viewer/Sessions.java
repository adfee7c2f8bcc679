package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** One site's sessions. They follow the installed ledger, and end after too long a silence. */
final class Sessions {
    /** Viewers in the ledger always have a session. */
    static final int MAX_SESSIONS = 100_000;

    /** Ended sessions are remembered too, so that a retry gets the same answer. */
    static final int MAX_REMEMBERED = 2 * MAX_SESSIONS;

    /** Past the limit, so many of the latest newcomers are kept, only to be refused. */
    static final int MAX_TURNED_AWAY = 4_096;

    /** The promise's 260 s, and the coarseness of the running clock. */
    static final long SILENCE_MS = 261_500;

    static final int FETCHED_AT_ONCE = 512;

    final SessionTable table = new SessionTable();
    final ExpiredViewers expired = new ExpiredViewers();

    /** While an install is followed: the tiers to which viewers were lowered by moves that it hides. */
    private final Long2IntOpenHashMap hiddenKbps = new Long2IntOpenHashMap(0);

    private final Long2ObjectLinkedOpenHashMap<Session> turnedAway = new Long2ObjectLinkedOpenHashMap<>(0);
    private final LongSet ended = new LongOpenHashSet(0);
    private final AssignmentAnnouncer announcer;
    private final Keyring keyring;
    private final Consumer<Session> onNewTicket = this::doubtPriority;

    /** Those whose priority may be out of date, each with when {@link PriorityKeeper} should next look. */
    final Map<Session, Long> doubted = new LinkedHashMap<>();

    private Consumer<Session> onContactChange = session -> {};
    private Consumer<Session> onHeardHereAlone = session -> {};
    private Runnable onExpiry = () -> {};
    private ObjLongConsumer<Session> onLeavingGroup = (session, nowMs) -> {};
    private ObjLongConsumer<Session> onMove = (session, nowMs) -> {};

    /** Time for which the site has been running. It stands still in an outage, an overload or a pause. */
    private long runningMs;

    private final ReachClock reach = new ReachClock();
    private boolean behind;
    private long forgottenRequestId;
    private long sweepAtMs = SILENCE_MS;

    Sessions(AssignmentAnnouncer announcer, Keyring keyring) {
        this.keyring = keyring;
        this.announcer = announcer;
    }

    /** The listener hears of a viewer that has spoken from a new address, with a new ticket, or after a silence. */
    void onContactChange(Consumer<Session> listener) {
        onContactChange = listener;
    }

    /** As a standby: the listener hears of a member that has checked in, though the owner has called it silent. */
    void onHeardHereAlone(Consumer<Session> listener) {
        onHeardHereAlone = listener;
    }

    void onMove(ObjLongConsumer<Session> listener) {
        onMove = listener;
    }

    /** The listener hears of a move or an end just before it. */
    void onLeavingGroup(ObjLongConsumer<Session> listener) {
        onLeavingGroup = listener;
    }

    void onExpiry(Runnable listener) {
        onExpiry = listener;
    }

    long runningMs() {
        return runningMs;
    }

    /** Whether this viewer would be one too many. */
    boolean isFullFor(long viewer) {
        return (hasMostSessions() || table.size() >= MAX_REMEMBERED) && table.slotOf(viewer) == SessionTable.NONE;
    }

    /** Why a viewer is one too many: for those that are here, or for those that have lately come and gone. */
    Reason whyFull() {
        return hasMostSessions() ? Reason.SITE_FULL : Reason.OVERLOAD;
    }

    private boolean hasMostSessions() {
        return table.size() - ended.size() >= MAX_SESSIONS;
    }

    List<Session> all() {
        return table.all();
    }

    @Nullable
    Session find(long viewer) {
        Session session = table.find(viewer);
        return session != null ? session : turnedAway.get(viewer);
    }

    /** The session of a viewer that has said Hello or makes a request. A full site keeps it only for a while. */
    Session open(long viewer) {
        if (!isFullFor(viewer)) {
            return findOrAdd(viewer);
        }
        if (turnedAway.size() == MAX_TURNED_AWAY && !turnedAway.containsKey(viewer)) {
            Session oldest = turnedAway.removeFirst();
            doubted.remove(oldest);
            forgottenRequestId = Math.max(forgottenRequestId, oldest.requests.newestId);
        }
        return turnedAway.computeIfAbsent(viewer, unused -> new Session(viewer, runningMs, keyring, onNewTicket));
    }

    /** Whether a request with this id may have been refused in a session that is no longer kept. */
    boolean mayHaveTurnedAway(Session session, long requestId) {
        return requestId <= forgottenRequestId && !session.isMember();
    }

    Session findOrAdd(long viewer) {
        Session session = table.find(viewer);
        if (session == null) {
            session = turnedAway.containsKey(viewer)
                    ? turnedAway.remove(viewer)
                    : new Session(viewer, runningMs, keyring, onNewTicket);
            restartSilence(session);
            table.add(session);
        }
        return session;
    }

    void doubtPriority(Session session) {
        doubted.put(session, Long.MIN_VALUE);
    }

    long reachMs() {
        return reach.nowMs();
    }

    /** For a message that has come straight to this agent, and that tells nobody anything else. */
    void heardAsUsual(SessionRow session) {
        reach.onHeard();
        restartSilence(session);
    }

    void heard(Session session) {
        heardAsUsual(session);
        if (session.contactChanged()) {
            session.setContactChanged(false);
            session.lastAgent = null;
            onContactChange.accept(session);
        }
    }

    void checkedIn(Session session) {
        if (session.lostToOwner) {
            onHeardHereAlone.accept(session);
        }
        restartSilence(session);
    }

    void restartSilence(SessionRow session) {
        session.setHeardAtRunningMs(runningMs);
        setCountedMs(session, 0);
    }

    long silentMs(SessionRow session) {
        return runningMs - session.heardAtRunningMs();
    }

    /** The part of a member's silence that counts towards its expiry, since other viewers were heard in it. */
    int countedMs(SessionRow member) {
        return (int) reach.nowMs() - member.heardAtReachMs();
    }

    void setCountedMs(SessionRow member, long countedMs) {
        member.setHeardAtReachMs((int) (reach.nowMs() - countedMs));
    }

    /** Tells the standbys of a member's silence, and again when it ends. */
    void passOnSilence(Session member) {
        member.setContactChanged(true);
        onContactChange.accept(member);
    }

    /** The time that {@link #run} is next told of does not count. */
    void onBehind() {
        behind = true;
    }

    /** Counts running time. Silent members go to {@code expire}; other silent sessions are forgotten. */
    void run(long elapsedMs, Consumer<Session> expire) {
        if (!behind) {
            runningMs += elapsedMs;
            reach.run(elapsedMs);
        }
        behind = false;
        if (runningMs < sweepAtMs) {
            return;
        }
        table.removeIf(session -> {
            boolean forgotten = isSilent(session) && !session.isMember();
            if (forgotten) {
                doubted.remove(session);
                ended.remove(session.viewer);
            }
            return forgotten;
        });
        long longestMs = 0;
        for (Session session : all()) {
            if (isSilent(session)) {
                expire.accept(session);
            }
            longestMs = Math.max(longestMs, towardsEndMs(session));
        }
        sweepAtMs = runningMs + Math.max(SILENCE_MS - longestMs, 2_000);
    }

    private boolean isSilent(Session session) {
        return towardsEndMs(session) >= SILENCE_MS && session.requests.idle();
    }

    /** To forget a viewer that has no group takes nothing from it, so that needs no witness. */
    private long towardsEndMs(Session session) {
        return session.isMember() ? countedMs(session) : silentMs(session);
    }

    /** Brings sessions up to the ledger, which these records have changed. Only their net effect is announced. */
    void follow(Ledger ledger, List<SiteRecord> records, boolean whole, boolean fromDisk, long nowMs) {
        if (records.size() > 1 && !fromDisk) {
            records.forEach(record -> startHoldDowns(ledger, record, nowMs));
        }
        for (SiteRecord record : records) {
            if (record.hasCohorts()) {
                forEachMoved(ledger, record.getVersion(), (slots, found) -> {
                    for (int slot : slots) {
                        place(ledger, slot, false, fromDisk, nowMs);
                    }
                });
            }
            for (Renewal renewal : record.getRenewalsList()) {
                noteTicket(ledger, ledger.slotOf(renewal.getViewer()));
            }
            for (Change change : record.getChangesList()) {
                int slot = ledger.slotOf(change.getViewer());
                if (slot != Ledger.NONE) {
                    place(ledger, slot, false, fromDisk, nowMs);
                    noteTicket(ledger, change.getPriorityValue() != 0 ? slot : Ledger.NONE);
                } else if (change.getGone() && !record.getWithdrawnList().contains(change.getViewer())) {
                    // It may have heard a fallback's number, which is above this record's.
                    end(findOrAdd(change.getViewer()), ledger.version(), change.getReason(), nowMs);
                }
            }
        }
        if (whole) {
            for (int slot = 0; slot < ledger.size(); slot++) {
                place(ledger, slot, true, fromDisk, nowMs);
                noteTicket(ledger, slot);
            }
            for (Session session : all()) {
                if (session.isMember() && !ledger.contains(session.viewer)) {
                    PendingRequest asked = session.requests.underWay;
                    end(session, ledger.version(), asked == null ? Reason.LEFT : asked.end(), nowMs);
                }
            }
        }
        hiddenKbps.clear();
    }

    /**
     * Gives the slots that the record of this number has placed, a few hundred at a time, with their sessions. Those have been
     * fetched together, which is several times as quick as one by one.
     */
    void forEachMoved(Ledger ledger, long number, BiConsumer<int[], @Nullable Session[]> some) {
        int[] slots = new int[FETCHED_AT_ONCE];
        for (int slot = 0; slot < ledger.size(); ) {
            int count = 0;
            for (; slot < ledger.size() && count < slots.length; slot++) {
                if (ledger.number(slot) == number) {
                    slots[count++] = slot;
                }
            }
            long[] viewers = new long[count];
            for (int i = 0; i < count; i++) {
                viewers[i] = ledger.viewer(slots[i]);
            }
            some.accept(Arrays.copyOf(slots, count), table.findAll(viewers));
        }
    }

    /** A move down for a viewer's link or line counts even if a later record of the same install hides it. */
    private void startHoldDowns(Ledger ledger, SiteRecord record, long nowMs) {
        for (Change change : record.getChangesList()) {
            Reason reason = change.getReason();
            if (reason != Reason.OWN_LINK && reason != Reason.LOSS && reason != Reason.SHARED_PORT) {
                continue;
            }
            int slot = ledger.slotOf(change.getViewer());
            Session session = find(change.getViewer());
            if (slot != Ledger.NONE
                    && ledger.number(slot) > record.getVersion()
                    && session != null
                    && session.number() < record.getVersion()
                    && session.channel() == change.getChannel()
                    && change.getKbps() < session.kbps()) {
                session.filter().moved(session.kbps(), change.getKbps(), reason, nowMs);
                hiddenKbps.put(session.viewer, change.getKbps());
            }
        }
    }

    private void noteTicket(Ledger ledger, int slot) {
        if (slot != Ledger.NONE) {
            findOrAdd(ledger.viewer(slot)).noteTicket(ledger.ticket(slot));
        }
    }

    private void place(Ledger ledger, int slot, boolean whole, boolean fromDisk, long nowMs) {
        Session session = findOrAdd(ledger.viewer(slot));
        session.setRank(ledger.rank(slot));
        session.device = ledger.device(slot);
        session.requestKey = ledger.requestKey(slot);
        if (session.number() == ledger.number(slot)) {
            return;
        }
        if (!session.isMember()) {
            ended.remove(session.viewer);
            expired.onJoined(session.viewer);
            doubtPriority(session);
        }
        if ((whole || ledger.reason(slot) == Reason.BUDGET) && session.keepsPlace(ledger, slot)) {
            // Only the number is new, as after an opening, so its next report may fetch it.
            boolean confirmed = session.heldNumber() >= session.number();
            session.reason = ledger.reason(slot);
            session.setNumber(Math.max(session.number(), ledger.number(slot)));
            announcer.oweNumber(session, confirmed, nowMs);
            return;
        }
        onLeavingGroup.accept(session, nowMs);
        // Only a move from a tier of this channel that the viewer really had can be a try, or start a hold-down.
        boolean arrives = session.channel() != ledger.channel(slot);
        int heldKbps = hiddenKbps.getOrDefault(session.viewer, session.kbps());
        int fromKbps = arrives || fromDisk ? ledger.kbps(slot) : heldKbps;
        // A brief may have come before the first table, and its hold-downs are for the channel which that shows.
        if (arrives && !(whole && session.number() == 0)) {
            session.filter().changedChannel();
        }
        session.filter().moved(fromKbps, ledger.kbps(slot), arrives ? Reason.REQUESTED : ledger.reason(slot), nowMs);
        session.raisedMs = arrives || ledger.kbps(slot) > session.kbps() ? nowMs : session.raisedMs;
        session.setTier(ledger.channel(slot), ledger.kbps(slot));
        session.address = ledger.address(slot);
        session.source = ledger.source(slot);
        session.setNumber(ledger.number(slot));
        session.reason = ledger.reason(slot);
        session.movedNumber = session.number();
        onMove.accept(session, nowMs);
        announcer.owe(session);
    }

    private void end(Session session, long number, Reason reason, long nowMs) {
        onLeavingGroup.accept(session, nowMs);
        int channel = session.channel();
        ended.add(session.viewer);
        session.setTier(0, 0);
        session.forgetTickets();
        session.address = 0;
        session.source = 0;
        session.setNumber(number);
        session.movedNumber = number;
        session.reason = reason;
        doubtPriority(session);
        if (reason == Reason.EXPIRED) {
            expired.add(session.viewer, session.requestKey, channel);
            onExpiry.run();
        }
        announcer.owe(session);
    }
}
