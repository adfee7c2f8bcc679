package tv.tiercast.checker;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.PartVerdict;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.replay.Findings;
import tv.tiercast.checker.replay.ForwarderClock;
import tv.tiercast.checker.replay.RunFacts;
import tv.tiercast.checker.replay.SiteReplay;
import tv.tiercast.checker.replay.UnreadSpans;
import tv.tiercast.checker.rules.Rules;

/** Judges one part of a history. Sites are independent, so parts need not know of each other. */
final class PartCheck {
    private PartCheck() {}

    static PartVerdict of(History history, String part, RunFacts run) {
        Findings findings = new Findings();
        RunCoverage traffic = new RunCoverage();
        Int2ObjectOpenHashMap<SiteReplay> sites = new Int2ObjectOpenHashMap<>();
        Int2ObjectOpenHashMap<ForwarderClock> clocks = new Int2ObjectOpenHashMap<>();
        Int2ObjectOpenHashMap<UnreadSpans> unread = new Int2ObjectOpenHashMap<>();
        history.readPart(part, event -> {
            clocks.computeIfAbsent(event.getSite(), id -> new ForwarderClock()).observe(event);
            for (int site : event.getUnread().getSitesList()) {
                unread.computeIfAbsent(site, id -> new UnreadSpans()).add(event.getUnread());
            }
        });
        long[] endUs = {history.window().getEndUs()};
        history.readPart(part, (SiteEvent event) -> {
            endUs[0] = event.getAtUs();
            if (event.hasTally()) {
                traffic.add(event.getTally());
            } else if (event.hasUnread()) {
                traffic.add(event.getUnread(), run);
            } else {
                sites.computeIfAbsent(
                                event.getSite(),
                                id -> new SiteReplay(
                                        id,
                                        run,
                                        clocks.get(id),
                                        unread.getOrDefault(id, new UnreadSpans()),
                                        findings,
                                        Rules::of))
                        .accept(event);
            }
        });
        for (int id : IntStream.of(sites.keySet().toIntArray()).sorted().toArray()) {
            SiteReplay replay = sites.remove(id);
            replay.end(endUs[0]);
            traffic.add(replay.site(), history.window(), endUs[0]);
        }
        return findings.toMessage()
                .setPart(part)
                .setCoverage(traffic.toMessage())
                .build();
    }
}
