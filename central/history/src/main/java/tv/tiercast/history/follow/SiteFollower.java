package tv.tiercast.history.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tv.tiercast.core.chain.HiddenCuts;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.ledger.Epochs;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.history.feed.wire.AlarmChange;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Follows one site in a ledger of its own, so that it can take its time over each record. */
final class SiteFollower {
    /** Whoever has not moved for this long is listed again. */
    static final long ROLL_CALL_MS = 1_800_000;

    /** A site dates its own records, so a wrong clock must not spread them over the history. */
    private static final long MAX_DELAY_MS = 86_400_000;

    /** An agent tells of its own refusals within this time of any later record. */
    private static final long OVERTAKEN_MS = 3000;

    /** What a viewer held until it joined, tuned or left. */
    private record Before(long viewer, long untilMs, int channel, int kbps) {}

    final SiteTally tally;
    private final Deque<Before> recent = new ArrayDeque<>(0);
    private final Predicate<PastEvent.Builder> rows;
    private final SiteNeed need = new SiteNeed();
    private Ledger ledger;
    private long lastRecordMs;
    private long rollCall = -1;
    private long rollCallVersion = Long.MAX_VALUE;

    /** @param rows takes an event, and tells whether it is new */
    SiteFollower(int site, Predicate<PastEvent.Builder> rows) {
        this.ledger = new Ledger(site);
        this.tally = new SiteTally(site);
        this.rows = rows;
    }

    Ledger ledger() {
        return ledger;
    }

    /** How the site came to this is not known. */
    void startFrom(Ledger copy) {
        ledger = copy;
        rollCallVersion = Long.MAX_VALUE;
    }

    void onOpening(SiteSnapshot opening, EndedCut endedCut, boolean afterLoss, long loggedMs) {
        Ledger opened = Ledger.fromSnapshot(opening);
        lastRecordMs = loggedMs;
        if (afterLoss && Epochs.count(opened.owner().getEpoch()) > 1) {
            LedgerEvents.found(ledger, opened, dated(loggedMs, loggedMs));
        } else {
            LedgerEvents.between(ledger, HiddenCuts.over(ledger, endedCut), opened, dated(loggedMs, loggedMs));
        }
        ledger = opened;
        rollCallVersion = Long.MAX_VALUE; // everyone has a new number, moved or not
    }

    void onRecord(SiteRecord delivered, long loggedMs) {
        SiteRecord record = Rebuild.inRows(ledger, delivered);

        lastRecordMs = Math.min(loggedMs, Math.max(lastRecordMs, record.getWallMs()));
        Consumer<PastEvent.Builder> events = dated(lastRecordMs, loggedMs);
        LedgerEvents.refusalsOf(record, ledger, events);
        ledger = LedgerEvents.follow(record, ledger, events);
    }

    /** The viewer's next request may have been admitted and recorded before this news came. */
    void onLocalRefusal(Refusal refusal, long refusedMs, long loggedMs) {
        PastEvent.Builder event = LedgerEvents.of(refusal, ledger);
        recent.stream()
                .filter(held -> held.viewer == refusal.getViewer() && held.untilMs > refusedMs)
                .findFirst()
                .ifPresent(held -> {
                    event.setFromChannel(held.channel).setFromKbps(held.kbps);
                    tally.endWaitAtNextLook(held.viewer, held.untilMs);
                });
        dated(refusedMs, loggedMs).accept(event);
    }

    void onSecond(SiteLook second, ShardSecond look, int seconds) {
        long wallMs = look.wallMs();
        need.update(look.lineup(), ledger, second, wallMs);
        tally.addSeconds(second, seconds, ledger, look, need);
        recent.removeIf(held -> Math.abs(wallMs - held.untilMs) > OVERTAKEN_MS);
        // Sites take turns, and all replicas pick the same minute.
        long turn = (wallMs + (1 + ledger.site()) * 61_000L) / ROLL_CALL_MS;
        if (turn != rollCall && rollCall >= 0) {
            LedgerEvents.stayedSince(rollCallVersion, ledger, dated(wallMs, wallMs));
            rollCallVersion = ledger.version();
        }
        rollCall = turn;
    }

    void onAlarm(AlarmChange alarm) {
        dated(alarm.getLoggedWallMs(), alarm.getLoggedWallMs())
                .accept(PastEvent.newBuilder()
                        .setKind(alarm.getStands() ? PastEvent.Kind.ALARM : PastEvent.Kind.ALARM_ENDED)
                        .setDetail(alarm.getName()));
    }

    private Consumer<PastEvent.Builder> dated(long happenedMs, long learntMs) {
        long delayMs = Math.max(0, Math.min(MAX_DELAY_MS, learntMs - happenedMs));
        return event -> {
            need.onEvent(event);
            switch (event.getKind()) {
                case JOINED, TUNED, LEFT ->
                    recent.add(new Before(
                            event.getViewer(), learntMs - delayMs, event.getFromChannel(), (int) event.getFromKbps()));
                default -> {}
            }
            if (rows.test(
                    event.setSite(ledger.site()).setAtMs(learntMs - delayMs).setDelayMs(delayMs))) {
                tally.addEvent(event, need.cause());
            }
        };
    }
}
