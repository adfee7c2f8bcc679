package tv.tiercast.history;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.query.Queries;
import tv.tiercast.controller.query.SiteAlarm;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.ask.GapFiller;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.ask.MoveGate;
import tv.tiercast.history.feed.wire.RecorderDuties;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Three controllers' histories of two shards, each with one site, fed by hand on a clock of the test's own. */
final class ThreeHistories implements AutoCloseable {
    /** The start of an hour. */
    static final long START_MS = 1_800_000_000_000L;

    static final long NORMAL_KBPS = 100_000;

    final Ledger[] ledgers = {new Ledger(0), new Ledger(1)};
    /** Controllers that take no looks. */
    final Set<Integer> paused = new HashSet<>();

    final Set<Integer> cutOff = new HashSet<>();
    final Set<Integer> unreported = new HashSet<>();
    long wallMs = START_MS - 2000;
    /** A budget that the sites have parked one viewer for, in a cut that is not yet stored. */
    @Nullable
    Budget fittedEarly;

    private final Map<Integer, ControllerHistory> running = new ConcurrentSkipListMap<>();
    private final Map<Integer, HistoryRecorder> recorders = new ConcurrentSkipListMap<>();
    private final Map<Integer, Set<String>> alarms = new HashMap<>();
    private final List<Runnable> missed = new ArrayList<>();
    private final Lineup lineup = Lineup.builtIn();
    private final Path root;
    private final boolean namesViewers;

    ThreeHistories(Path root, boolean namesViewers) {
        this.root = root;
        this.namesViewers = namesViewers;
        IntStream.range(0, 3).forEach(this::start);
        IntStream.range(0, 2)
                .forEach(site -> commit(
                        site,
                        SiteRecord.newBuilder()
                                .setBudget(Budgets.of(NORMAL_KBPS))
                                .setOwner(Owner.newBuilder().setEpoch(1).setViewerAddress("agent:7500"))));
        pass(2);
    }

    static Change.Builder join(long viewer, int channel, int kbps) {
        return move(viewer, channel, kbps, Reason.REQUESTED)
                .setPriority(Priority.BASIC)
                .setDevice("tv")
                .setRequestKey(channel);
    }

    static Change.Builder move(long viewer, int channel, int kbps, Reason reason) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(kbps)
                .setReason(reason);
    }

    static Budget declared(long kbps) {
        return Budgets.declare(
                Budgets.of(NORMAL_KBPS),
                Declaration.newBuilder()
                        .setSource("noc")
                        .setSequence(1)
                        .setKbps(kbps)
                        .build());
    }

    Path folderOf(int id) {
        return root.resolve("it's controller " + id);
    }

    void start(int id) {
        ControllerHistory history = new ControllerHistory(
                new HistorySettings(folderOf(id), 7, 1 << 30, namesViewers), () -> START_MS, (terms, replies) -> {
                    recorders.put(id, new HistoryRecorder(terms, replies));
                    return recorders.get(id);
                });
        history.sendBy((to, message) -> Optional.ofNullable(running.get(to))
                .ifPresent(other -> other.chronicler().onMessage(id, message)));
        history.begin();
        running.put(id, history);
    }

    void stop(int... ids) {
        Arrays.stream(ids).forEach(id -> {
            ask(); // waits for its thread, which closing does only briefly
            running.remove(id).close();
        });
    }

    /** Ends a controller's recorder as a crash would, and waits for the next. */
    void crashRecorder(int id) {
        ask();
        HistoryRecorder crashed = recorders.get(id);
        crashed.close();
        while (recorders.get(id).equals(crashed)) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    void commit(int site, SiteRecord.Builder made) {
        SiteRecord record = unheard(site, made);
        tell(chronicler -> chronicler.onRecord(stored(record), 0, record.getWallMs()));
    }

    /** As a replica has it. A record that names no parent follows the version before it. */
    static StoredStep stored(SiteRecord record) {
        long parent = record.getParent() == 0 ? record.getVersion() - 1 : record.getParent();
        return new StoredStep(
                Steps.of(record.toBuilder().setParent(parent).build()).toByteString());
    }

    /** As when a replica is sent a snapshot in place of the records. */
    SiteRecord unheard(int site, SiteRecord.Builder made) {
        SiteRecord record = made.setSite(site)
                .setVersion(ledgers[site].version() + 1)
                .setWallMs(wallMs)
                .build();
        ledgers[site].apply(record);
        return record;
    }

    void tell(Consumer<Chronicler> news) {
        running.forEach((id, history) -> {
            if (paused.contains(id)) {
                missed.add(() -> news.accept(history.chronicler()));
            } else {
                news.accept(history.chronicler());
            }
        });
    }

    /** Those that were paused hear what they have missed. */
    void catchUp() {
        missed.forEach(Runnable::run);
        missed.clear();
    }

    /** The running controller with the lowest number leads. */
    void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int site = 0; site < 2; site++) {
                OneSiteShard shard = new OneSiteShard(
                        lineup, ledgers[site], !cutOff.contains(site), unreported.contains(site), fittedEarly);
                logAlarms(shard);
                Maps.filterKeys(running, id -> !paused.contains(id))
                        .forEach((id, history) -> history.chronicler()
                                .onTick(shard, wallMs, true, id.equals(Collections.min(running.keySet()))));
            }
            wallMs += 1000;
        }
    }

    /** As a leader does. */
    private void logAlarms(OneSiteShard shard) {
        Set<String> now = SiteAlarm.namesAt(Queries.state(shard, shard), wallMs);
        long loggedMs = wallMs;
        for (String name : Sets.symmetricDifference(now, alarms.getOrDefault(shard.shard(), Set.of()))) {
            tell(chronicler -> chronicler.onAlarm(shard.shard(), name, now.contains(name), loggedMs));
        }
        alarms.put(shard.shard(), now);
    }

    /** About everything from the start. */
    Investigation ask() {
        return ask(List.of(), START_MS, false);
    }

    Investigation ask(List<Integer> sites, long fromMs, boolean needsViewers) {
        return new Investigation(witnessesOf(Collections.max(running.keySet())), sites, fromMs, wallMs, needsViewers);
    }

    /** It copies what it lacks of the minutes that have ended. */
    void fillGaps(int id) {
        ask();
        recorders
                .get(id)
                .fillGaps(RecorderDuties.newBuilder()
                        .setWallMs(START_MS)
                        .setSelf(id)
                        .addAllControllers(List.of(0, 1, 2))
                        .addAllInTouch(running.keySet())
                        .setShardCount(2)
                        .addAllShards(List.of(0, 1))
                        .setCopyUntilMs(wallMs - wallMs % 60_000)
                        .build());
    }

    int minutesOnlyAt(int id, Integer... drained) {
        ask();
        return GapFiller.minutesOnlyAt(
                witnessesOf(id), id, other -> !List.of(drained).contains(other), START_MS, wallMs);
    }

    MoveGate gateAt(int id) {
        return new MoveGate(
                () -> ControllerHistory.newestMinutes(witnessesOf(id), wallMs), Runnable::run, () -> wallMs);
    }

    private Investigation.Witnesses witnessesOf(int id) {
        return new Investigation.Witnesses(running.get(id).exchange(), List.of(0, 1, 2), running::containsKey, 2);
    }

    @Override
    public void close() {
        stop(running.keySet().stream().mapToInt(id -> id).toArray());
    }
}
