package tv.tiercast.lab.run;

import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.AgentLinks;

/**
 * Asks the controllers how many links they have. Much of a controller's work is for links, so a run with fewer than a
 * real fleet's would flatter it.
 */
final class LinkCensus {
    private static final Pattern GAUGE = Pattern.compile("(?m)^tiercast_agent_links (\\d+)");

    private final int controllers;
    private final IntFunction<String> metricsOf;
    private final AgentLinks.Builder links;

    LinkCensus(int controllers, int expected, IntFunction<String> metricsOf) {
        this.controllers = controllers;
        this.metricsOf = metricsOf;
        this.links = AgentLinks.newBuilder().setExpected(expected);
    }

    /** Counts again, and returns whether the controllers have all their links. */
    boolean countAll() {
        links.clearOpen()
                .addAllOpen(IntStream.range(0, controllers)
                        .parallel()
                        .mapToObj(this::count)
                        .toList());
        return links.getOpenList().stream().mapToInt(open -> open).sum() >= controllers * links.getExpected();
    }

    AgentLinks lastCount() {
        return links.build();
    }

    private int count(int controller) {
        Matcher gauge = GAUGE.matcher(metricsOf.apply(controller));
        return gauge.find() ? Integer.parseInt(gauge.group(1)) : 0;
    }
}
