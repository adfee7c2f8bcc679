package tv.tiercast.history.ask;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoveredSpan;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;
import tv.tiercast.history.row.MinuteSeries;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.row.TimelineStep;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Questions about some sites over one period, put to all controllers. If a controller fails to answer, the others' copies
 * stand in for its own. Its calls block. Figures are of whole minutes, and events of the exact period.
 */
public final class Investigation {
    private static final Duration COVERAGE_PATIENCE = Duration.ofSeconds(5);
    private static final Duration LAST_PATIENCE = Duration.ofSeconds(20);
    private static final Duration PATIENCE = Duration.ofSeconds(50);
    /** Audiences are read in stretches, so that no answer grows with the period. */
    private static final long STRETCH_MS = 360 * HistoryTable.MINUTE_MS;
    /** Two replicas that record a minute equally well can differ by so many of its seconds until it has ended. */
    private static final int LOOKS_APART_S = 2;

    /**
     * Whom to ask.
     *
     * @param inTouch whether a controller is worth asking
     */
    public record Witnesses(
            InquiryExchange exchange, List<Integer> controllers, IntPredicate inTouch, int shardCount) {}

    private final Witnesses witnesses;
    private final Inquiry period;
    private final long fromMs;
    private final Set<Integer> shards;
    private final Map<Integer, List<CoveredSpan>> coverage = new TreeMap<>();
    private final Map<Integer, String> failures = new TreeMap<>();
    private final Map<Integer, Long> editions = new HashMap<>();
    private final List<Integer> damaged = new ArrayList<>();
    private BestCopies copies;

    /**
     * Finds out who has what.
     *
     * @param sites empty for all
     * @param needsViewers whether only copies with viewers' numbers will do
     */
    public Investigation(Witnesses witnesses, List<Integer> sites, long fromMs, long toMs, boolean needsViewers) {
        this(witnesses, sites, fromMs, toMs, Inquiry.newBuilder().setNeedsViewers(needsViewers));
    }

    Investigation(Witnesses witnesses, List<Integer> sites, long fromMs, long toMs, Inquiry.Builder terms) {
        this.witnesses = witnesses;
        this.fromMs = fromMs;
        this.period = terms.setFromMs(fromMs - fromMs % HistoryTable.MINUTE_MS)
                .setToMs(toMs)
                .setShardCount(witnesses.shardCount)
                .addAllSites(sites)
                .build();
        this.shards = (sites.isEmpty()
                        ? IntStream.range(0, witnesses.shardCount).boxed()
                        : sites.stream())
                .map(site -> site % witnesses.shardCount)
                .collect(Collectors.toSet());
        survey(witnesses.controllers, COVERAGE_PATIENCE);
        if (coverage.isEmpty()) {
            // All recorders are slow together after a burst, or after a start of the whole cluster.
            List<Integer> slow = List.copyOf(Maps.filterValues(failures, InquiryExchange.TOO_LATE::equals)
                    .keySet());
            failures.keySet().removeAll(slow);
            survey(slow, LAST_PATIENCE);
        }
        this.copies = chooseCopies();
    }

    /** Where the answers so far are incomplete. */
    public List<HistoryGap> gaps() {
        return copies.gaps().stream()
                .map(gap -> gap.toBuilder()
                        .setToMs(Math.min(gap.getToMs(), period.getToMs()))
                        .setExplanation(gap.getExplanation()
                                + (period.getNeedsViewers() ? " with viewers' numbers" : "")
                                + (failures.isEmpty() ? "" : " by those that answered; " + failuresInWords()))
                        .build())
                .toList();
    }

    /**
     * A viewer's last events up to a moment, and its first after it, oldest first. Refusals do not tell what it held, so where
     * a site's last events are all refusals, the one before them is added.
     */
    public List<PastEvent> story(long viewer, long momentMs, int before, int after) {
        return story(viewer, momentMs, period.getToMs(), before, after);
    }

    /** The same, of what happened before {@code untilMs}. It may have been learnt of in the rest of the period. */
    public List<PastEvent> story(long viewer, long momentMs, long untilMs, int before, int after) {
        Inquiry story =
                about(Inquiry.Subject.STORY).setViewer(viewer).setToMs(untilMs).build();
        List<PastEvent> events = new ArrayList<>(around(story.toBuilder(), momentMs, before, after));
        Map<Integer, Boolean> placedBySite = events.stream()
                .filter(event -> event.getAtMs() <= momentMs)
                .collect(Collectors.toMap(
                        PastEvent::getSite, event -> event.getKind() != PastEvent.Kind.REFUSED, Boolean::logicalOr));
        placedBySite.forEach((site, placed) -> {
            if (!placed) {
                events.addAll(ask(
                        story.toBuilder()
                                .clearSites()
                                .addSites(site)
                                .setFromMs(fromMs)
                                .setToMs(momentMs + 1)
                                .setWithoutRefusals(true)
                                .setLimit(1),
                        InquiryAnswer::getEventsList));
            }
        });
        events.sort(EventOrder.AS_HAPPENED);
        return events;
    }

    /** The same for the sites' alarms, and as many again for their budgets and takeovers, which no alarm can crowd out. */
    public List<PastEvent> siteEvents(long momentMs, int before, int after) {
        return Stream.of(false, true)
                .flatMap(alarms ->
                        around(about(Inquiry.Subject.SITE_EVENTS).setAlarms(alarms), momentMs, before, after).stream())
                .sorted(EventOrder.AS_HAPPENED)
                .toList();
    }

    /** The first events that were learnt of in a part of the period. */
    public List<PastEvent> stream(long startMs, long endMs, int limit) {
        return stream(about(Inquiry.Subject.STREAM).setFromMs(startMs).setToMs(endMs), limit);
    }

    /** The first events of one millisecond, after so many. Those are skipped where they lie, and never fetched. */
    List<PastEvent> restOfMoment(long learntMs, int passed, int limit) {
        Inquiry moment = about(Inquiry.Subject.STREAM)
                .setFromMs(learntMs)
                .setToMs(learntMs + 1)
                .build();
        NavigableMap<Integer, Long> counts = new TreeMap<>();
        ask(moment.toBuilder().setSubject(Inquiry.Subject.STREAM_COUNTS), InquiryAnswer::getCountsList)
                .forEach(count -> counts.put(count.getSite(), count.getEvents()));
        long skipped = passed;
        while (!counts.isEmpty() && counts.firstEntry().getValue() <= skipped) {
            skipped -= counts.pollFirstEntry().getValue();
        }
        List<PastEvent> events = new ArrayList<>();
        if (!counts.isEmpty()) {
            events.addAll(stream(
                    moment.toBuilder()
                            .clearSites()
                            .addSites(counts.pollFirstEntry().getKey())
                            .setSkipped((int) skipped),
                    limit));
        }
        if (!counts.isEmpty() && events.size() < limit) {
            events.addAll(stream(moment.toBuilder().clearSites().addAllSites(counts.keySet()), limit - events.size()));
        }
        return events;
    }

    public List<SiteMinute> siteTotals() {
        return RowSums.of(ask(about(Inquiry.Subject.SITE_TOTALS), InquiryAnswer::getSitesList));
    }

    public List<HarmMinute> harms() {
        return RowSums.of(ask(about(Inquiry.Subject.HARMS), InquiryAnswer::getHarmsList));
    }

    /** Oldest first. Steps of which nothing is recorded are left out. */
    public List<TimelineStep> timeline(long stepMs) {
        Map<Long, Long> lowestKbps = new HashMap<>();
        byMinute(ask(about(Inquiry.Subject.LOWEST_BUDGETS), InquiryAnswer::getSeriesList))
                .forEach((minuteMs, kbps) -> lowestKbps.merge(minuteMs - minuteMs % stepMs, kbps, Math::min));
        return RowSums.of(ask(about(Inquiry.Subject.TIMELINE).setStepMs(stepMs), InquiryAnswer::getStepsList)).stream()
                .sorted(Comparator.comparingLong(TimelineStep::getFromMs))
                .map(sum -> meanOf(sum, copies.recordedMinutes(sum.getFromMs(), sum.getFromMs() + stepMs)))
                .map(step -> step.toBuilder()
                        .setLowestBudgetKbps(lowestKbps.getOrDefault(step.getFromMs(), 0L))
                        .build())
                .toList();
    }

    /** By channel, its audience over every minute. With channel 0, it is of all that were watched. */
    public Map<Integer, AudienceTotal> audiences(int channel) {
        Map<Integer, AudienceTotal> totals = new TreeMap<>();
        for (long startMs = period.getFromMs(); startMs < period.getToMs(); startMs += STRETCH_MS) {
            if (copies.recordedMinutes(startMs, startMs + STRETCH_MS) > 0) {
                ask(
                                about(Inquiry.Subject.CHANNEL_VIEWERS)
                                        .setChannel(channel)
                                        .setFromMs(startMs)
                                        .setToMs(Math.min(period.getToMs(), startMs + STRETCH_MS)),
                                InquiryAnswer::getSeriesList)
                        .stream()
                        .collect(Collectors.groupingBy(MinuteSeries::getChannel))
                        .forEach((watched, series) -> totals.put(
                                watched,
                                totals.getOrDefault(watched, AudienceTotal.NONE).plus(byMinute(series))));
            }
        }
        return totals;
    }

    /** The audience of each tier of a channel at the end of the period, and at each step before it. */
    public List<AudienceMinute> tiers(int channel, long stepMs) {
        return RowSums.of(ask(
                about(Inquiry.Subject.TIERS).setChannel(channel).setStepMs(stepMs), InquiryAnswer::getAudiencesList));
    }

    /** The audience of every tier at the end of the period. */
    public List<AudienceMinute> lastTiers() {
        return RowSums.of(ask(about(Inquiry.Subject.TIERS).setFromMs(lastMinuteMs()), InquiryAnswer::getAudiencesList));
    }

    public long lastMinuteMs() {
        return (period.getToMs() - 1) / HistoryTable.MINUTE_MS * HistoryTable.MINUTE_MS;
    }

    /** How many minutes of the period have anything recorded. */
    public int recordedMinutes() {
        return copies.recordedMinutes(period.getFromMs(), lastMinuteMs() + HistoryTable.MINUTE_MS);
    }

    long editionAt(int controller) {
        return editions.getOrDefault(controller, 0L);
    }

    boolean hasHeardFrom(int controller) {
        return coverage.containsKey(controller);
    }

    /** By holder, the best copies of the minutes that these controllers lack, or have a smaller part of. */
    Map<Integer, List<CoveredSpan>> lackedBy(IntPredicate lacking) {
        return Maps.filterKeys(
                copiesAmong(favouring(lacking, 0), shards).shares(), controller -> !lacking.test(controller));
    }

    /** Whether those that stay have as much of the shard as the one that leaves. One that has not answered may have it all. */
    boolean canSpare(int shard, int leaving, List<Integer> staying) {
        Map<Integer, List<CoveredSpan>> replicas = favouring(staying::contains, LOOKS_APART_S);
        replicas.keySet().removeIf(controller -> controller != leaving && !staying.contains(controller));
        BestCopies best = copiesAmong(replicas, Set.of(shard));
        return hasHeardFrom(leaving)
                ? !best.shares().containsKey(leaving)
                : best.gaps().isEmpty();
    }

    private Map<Integer, List<CoveredSpan>> favouring(IntPredicate favoured, int slackS) {
        Map<Integer, List<CoveredSpan>> weighed = new LinkedHashMap<>(Maps.filterKeys(coverage, favoured::test));
        weighed.replaceAll((controller, spans) -> Lists.transform(spans, span -> BestCopies.favoured(span, slackS)));
        coverage.forEach(weighed::putIfAbsent);
        return weighed;
    }

    private void survey(List<Integer> controllers, Duration patience) {
        coverage.keySet().removeAll(controllers);
        send(
                        Maps.toMap(
                                controllers,
                                controller -> about(Inquiry.Subject.COVERAGE)
                                        .setImpatient(patience.equals(COVERAGE_PATIENCE))
                                        .build()),
                        patience)
                .forEach((controller, answer) -> coverage.put(
                        controller,
                        Stream.concat(answer.getSpansList().stream(), answer.getCopiedSpansList().stream())
                                .toList()));
        surveyDamaged();
    }

    /** Each time, at least one more file has been set aside. */
    private void surveyDamaged() {
        List<Integer> again = List.copyOf(damaged);
        damaged.clear();
        if (!again.isEmpty()) {
            survey(again, COVERAGE_PATIENCE);
        }
    }

    private List<PastEvent> stream(Inquiry.Builder inquiry, int limit) {
        return ask(inquiry.setLimit(limit), InquiryAnswer::getEventsList).stream()
                .sorted(EventOrder.AS_LEARNT)
                .limit(limit)
                .toList();
    }

    /** Adds up the parts that several controllers have of one series. */
    private static Map<Long, Long> byMinute(List<MinuteSeries> parts) {
        Map<Long, Long> sums = new HashMap<>();
        for (MinuteSeries part : parts) {
            for (int i = 0; i < part.getMinutesCount(); i++) {
                sums.merge(part.getMinutes(i) * HistoryTable.MINUTE_MS, part.getFigures(i), Long::sum);
            }
        }
        return sums;
    }

    private List<PastEvent> around(Inquiry.Builder inquiry, long momentMs, int before, int after) {
        List<PastEvent> earlier = ask(
                inquiry.clone().setFromMs(fromMs).setToMs(momentMs + 1).setLimit(before), InquiryAnswer::getEventsList);
        List<PastEvent> later = momentMs + 1 >= inquiry.getToMs()
                ? List.of()
                : ask(
                        inquiry.setFromMs(momentMs + 1).setLimit(after).setOldestFirst(true),
                        InquiryAnswer::getEventsList);
        return Stream.concat(
                        earlier.stream().sorted(EventOrder.AS_HAPPENED).skip(Math.max(0, earlier.size() - before)),
                        later.stream().sorted(EventOrder.AS_HAPPENED).limit(after))
                .toList();
    }

    private Inquiry.Builder about(Inquiry.Subject subject) {
        return period.toBuilder().setSubject(subject);
    }

    private <M> List<M> ask(Inquiry.Builder inquiry, Function<InquiryAnswer, List<M>> rows) {
        while (true) {
            Map<Integer, Inquiry> inquiries = new TreeMap<>();
            copies.shares()
                    .forEach((controller, spans) -> inquiries.put(
                            controller,
                            inquiry.clone()
                                    .setEdition(editionAt(controller))
                                    .addAllSpans(spans)
                                    .build()));
            Map<Integer, InquiryAnswer> answers = send(inquiries, PATIENCE);
            if (answers.size() == inquiries.size()) {
                return answers.values().stream()
                        .flatMap(answer -> rows.apply(answer).stream())
                        .toList();
            }
            coverage.keySet().removeAll(failures.keySet());
            surveyDamaged();
            copies = chooseCopies();
        }
    }

    /** Returns the good answers, and notes the failures. */
    private Map<Integer, InquiryAnswer> send(Map<Integer, Inquiry> inquiries, Duration patience) {
        Map<Integer, Supplier<InquiryAnswer>> calls = new TreeMap<>();
        inquiries.forEach((controller, inquiry) ->
                calls.put(controller, witnesses.exchange.ask(controller, inquiry, patience, witnesses.inTouch)));
        Map<Integer, InquiryAnswer> answers = new TreeMap<>();
        calls.forEach((controller, call) -> {
            InquiryAnswer answer = call.get();
            if (answer.getError().isEmpty()) {
                answers.put(controller, answer);
                editions.put(controller, answer.getEdition());
            } else if (answer.getFoundDamage()) {
                damaged.add(controller);
            } else {
                failures.put(controller, answer.getError());
            }
        });
        return answers;
    }

    private BestCopies chooseCopies() {
        if (coverage.isEmpty()) {
            throw new OperationFailedException("no history could be read; " + failuresInWords());
        }
        return copiesAmong(coverage, shards);
    }

    private BestCopies copiesAmong(Map<Integer, List<CoveredSpan>> spans, Set<Integer> ofShards) {
        return new BestCopies(
                spans,
                ofShards,
                (int) (period.getFromMs() / HistoryTable.MINUTE_MS),
                (int) (lastMinuteMs() / HistoryTable.MINUTE_MS) + 1);
    }

    private String failuresInWords() {
        return failures.entrySet().stream()
                .map(failure -> "controller " + failure.getKey() + ": " + failure.getValue())
                .collect(Collectors.joining("; "));
    }

    private static TimelineStep meanOf(TimelineStep sum, int minutes) {
        TimelineStep.Builder mean = sum.toBuilder();
        sum.getAllFields().forEach((field, value) -> {
            if (value instanceof Double total) {
                mean.setField(field, Math.round(100 * total / minutes) / 100.0);
            }
        });
        return mean.build();
    }
}
