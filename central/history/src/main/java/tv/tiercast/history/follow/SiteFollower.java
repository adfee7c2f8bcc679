package tv.tiercast.history.follow;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Follows one site in a ledger of its own, so that it can take its time over each record. */
final class SiteFollower {
    /** Whoever has not moved for this long is listed again. */
    static final long ROLL_CALL_MS = 1_800_000;

    /** A site dates its own records, so a wrong clock must not spread them over the history. */
    private static final long MAX_DELAY_MS = 86_400_000;

    final SiteTally tally;
    private final Predicate<PastEvent.Builder> rows;
    private final SiteNeed need = new SiteNeed();
    private Ledger ledger;
    private Set<String> alarms = Set.of();
    private boolean heard;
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

    void onOpening(SiteSnapshot opening, long loggedMs) {
        Ledger opened = Ledger.fromSnapshot(opening);
        lastRecordMs = loggedMs;
        LedgerEvents.between(ledger, opened, dated(loggedMs, loggedMs));
        ledger = opened;
        rollCallVersion = Long.MAX_VALUE; // everyone has a new number, moved or not
    }

    void onRecord(SiteRecord record, long loggedMs) {

        lastRecordMs = Math.min(loggedMs, Math.max(lastRecordMs, record.getWallMs()));
        Consumer<PastEvent.Builder> events = dated(lastRecordMs, loggedMs);
        LedgerEvents.refusalsOf(record, ledger, events);
        LedgerEvents.changesOf(record, ledger, events);
        ledger = Chain.follow(ledger, Steps.of(record));
    }

    void onLocalRefusal(Refusal refusal, long refusedMs, long wallMs) {
        dated(refusedMs, Math.max(wallMs, Math.min(refusedMs, wallMs + 1000))).accept(LedgerEvents.of(refusal, ledger));
    }

    void onSecond(SiteSecond second, ShardSecond look, int seconds) {
        long wallMs = look.wallMs();
        need.update(look.lineup(), ledger, second, wallMs);
        tally.addSeconds(second, seconds, ledger, look, need);
        noteAlarms(second, wallMs);
        // Sites take turns, and all replicas pick the same minute.
        long turn = (wallMs + (1 + ledger.site()) * 61_000L) / ROLL_CALL_MS;
        if (turn != rollCall && rollCall >= 0) {
            LedgerEvents.stayedSince(rollCallVersion, ledger, dated(wallMs, wallMs));
            rollCallVersion = ledger.version();
        }
        rollCall = turn;
    }

    private void noteAlarms(SiteSecond second, long wallMs) {
        heard |= second.contact().connected();
        Set<String> now = new TreeSet<>();
        if (second.contact().connected()) {
            second.vitals().forEach(node -> node.getConcernsList().forEach(concern -> now.add(concern.getName())));
        } else if (heard) {
            now.addAll(alarms);
            now.add("site_cut_off");
            if (second.fallenBack()) {
                now.add("fallback_standing");
            }
        }
        if (second.contact().forwarderDown()) {
            now.add("forwarder_down");
        }
        for (String name : Sets.symmetricDifference(alarms, now)) {
            dated(wallMs, wallMs)
                    .accept(PastEvent.newBuilder()
                            .setKind(now.contains(name) ? PastEvent.Kind.ALARM : PastEvent.Kind.ALARM_ENDED)
                            .setDetail(name));
        }
        alarms = now;
    }

    private Consumer<PastEvent.Builder> dated(long happenedMs, long learntMs) {
        long delayMs = Math.max(0, Math.min(MAX_DELAY_MS, learntMs - happenedMs));
        return event -> {
            need.onEvent(event);
            if (rows.test(
                    event.setSite(ledger.site()).setAtMs(learntMs - delayMs).setDelayMs(delayMs))) {
                tally.addEvent(event, need.cause());
            }
        };
    }
}
