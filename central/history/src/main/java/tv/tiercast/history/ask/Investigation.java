package tv.tiercast.history.ask;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoveredSpan;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.history.row.Inquiry;
import tv.tiercast.history.row.InquiryAnswer;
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
    private static final Duration PATIENCE = Duration.ofSeconds(50);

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
    private BestCopies copies;

    /**
     * Finds out who has what.
     *
     * @param sites empty for all
     * @param needsViewers whether only copies with viewers' numbers will do
     */
    public Investigation(Witnesses witnesses, List<Integer> sites, long fromMs, long toMs, boolean needsViewers) {
        this.witnesses = witnesses;
        this.fromMs = fromMs;
        this.period = Inquiry.newBuilder()
                .setFromMs(fromMs - fromMs % HistoryTable.MINUTE_MS)
                .setToMs(toMs)
                .setShardCount(witnesses.shardCount)
                .addAllSites(sites)
                .setNeedsViewers(needsViewers)
                .build();
        this.shards = (sites.isEmpty()
                        ? IntStream.range(0, witnesses.shardCount).boxed()
                        : sites.stream())
                .map(site -> site % witnesses.shardCount)
                .collect(Collectors.toSet());
        Map<Integer, Inquiry> inquiries = new TreeMap<>();
        witnesses.controllers.forEach(controller ->
                inquiries.put(controller, about(Inquiry.Subject.COVERAGE).build()));
        send(inquiries, COVERAGE_PATIENCE)
                .forEach((controller, answer) -> coverage.put(controller, answer.getSpansList()));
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
        Inquiry story = about(Inquiry.Subject.STORY).setViewer(viewer).build();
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

    /** The same for the sites' budgets, alarms and takeovers. */
    public List<PastEvent> siteEvents(long momentMs, int before, int after) {
        return around(about(Inquiry.Subject.SITE_EVENTS), momentMs, before, after);
    }

    /** The first events that were learnt of in a part of the period. */
    public List<PastEvent> stream(long startMs, long endMs, int limit) {
        return ask(
                        about(Inquiry.Subject.STREAM)
                                .setFromMs(startMs)
                                .setToMs(endMs)
                                .setLimit(limit),
                        InquiryAnswer::getEventsList)
                .stream()
                .sorted(EventOrder.AS_LEARNT)
                .limit(limit)
                .toList();
    }

    public List<SiteMinute> siteTotals() {
        return RowSums.of(ask(about(Inquiry.Subject.SITE_TOTALS), InquiryAnswer::getSitesList));
    }

    public List<HarmMinute> harms() {
        return RowSums.of(ask(about(Inquiry.Subject.HARMS), InquiryAnswer::getHarmsList));
    }

    /** Oldest first. Steps of which nothing is recorded are left out. */
    public List<TimelineStep> timeline(long stepMs) {
        return RowSums.of(ask(about(Inquiry.Subject.TIMELINE).setStepMs(stepMs), InquiryAnswer::getStepsList)).stream()
                .sorted(Comparator.comparingLong(TimelineStep::getFromMs))
                .map(sum -> meanOf(sum, copies.recordedMinutes(sum.getFromMs(), sum.getFromMs() + stepMs)))
                .toList();
    }

    /** Each channel's audience at the end of the period, and at each step before it. */
    public List<AudienceMinute> channels(long stepMs) {
        return RowSums.of(ask(about(Inquiry.Subject.CHANNELS).setStepMs(stepMs), InquiryAnswer::getAudiencesList));
    }

    /** The same for each tier of one channel. */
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

    /** At how many of those steps the audience was counted. */
    public int recordedSteps(long stepMs) {
        return (int) LongStream.iterate(lastMinuteMs(), ms -> ms >= period.getFromMs(), ms -> ms - stepMs)
                .filter(ms -> copies.recordedMinutes(ms, ms + HistoryTable.MINUTE_MS) > 0)
                .count();
    }

    private List<PastEvent> around(Inquiry.Builder inquiry, long momentMs, int before, int after) {
        List<PastEvent> earlier = ask(
                inquiry.clone().setFromMs(fromMs).setToMs(momentMs + 1).setLimit(before), InquiryAnswer::getEventsList);
        List<PastEvent> later = momentMs + 1 >= period.getToMs()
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
                            controller, inquiry.clone().addAllSpans(spans).build()));
            Map<Integer, InquiryAnswer> answers = send(inquiries, PATIENCE);
            if (answers.size() == inquiries.size()) {
                return answers.values().stream()
                        .flatMap(answer -> rows.apply(answer).stream())
                        .toList();
            }
            coverage.keySet().removeAll(failures.keySet());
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
        return new BestCopies(
                coverage,
                shards,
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
