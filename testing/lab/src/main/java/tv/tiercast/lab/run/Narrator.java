package tv.tiercast.lab.run;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tv.tiercast.checker.history.DeclarationSent;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.audience.AudienceProgress;

/** Tells a person what a run is doing. */
public final class Narrator {
    private final PrintWriter out;
    private final Map<Integer, String> faults = new HashMap<>();
    private final Map<String, Integer> sitesByNews = new LinkedHashMap<>();
    private final List<String> lines = new ArrayList<>();
    private long startUs = Long.MAX_VALUE;

    public Narrator(PrintWriter out) {
        this.out = out;
    }

    public void say(String format, Object... values) {
        out.println(String.format(Locale.ROOT, format, values));
        out.flush();
    }

    /** Notes an event, to be told at the next {@link #catchUp}: the conductor's loop never waits on a terminal. */
    synchronized void note(RunEvent event) {
        switch (event.getBodyCase()) {
            case WINDOW -> startUs = event.getWindow().getStartUs();
            case FAULT -> {
                Fault fault = event.getFault();
                String who = fault.getNodesCount() > 0 ? String.join(", ", fault.getNodesList()) : "the sites' links";
                faults.put(fault.getId(), who);
                String kind = fault.getKind() == Fault.Kind.KIND_UNSPECIFIED ? "fault" : lower(fault.getKind());
                lines.add(stamp(event.getAtUs()) + kind + ": " + who + " (" + count(fault.getSitesCount(), "site")
                        + ") " + fault.getDetail());
            }
            case FAULT_UNDONE ->
                lines.add(stamp(event.getAtUs()) + "back: "
                        + faults.remove(event.getFaultUndone().getId()));
            case DECLARATION_SENT -> {
                DeclarationSent sent = event.getDeclarationSent();
                String news = sent.getDeclaration().hasStart()
                        ? "plans a budget"
                        : sent.getDeclaration().getWithdrawn() ? "withdraws the budget" : "declares a budget";
                sitesByNews.merge(stamp(sent.getDueUs()) + "the operator " + news + " for", 1, Integer::sum);
            }
            case LEADER_CHANGE ->
                sitesByNews.merge(
                        stamp(event.getAtUs()) + event.getLeaderChange().getTo() + " takes over from "
                                + event.getLeaderChange().getFrom() + " for",
                        event.getLeaderChange().getSitesCount(),
                        Integer::sum);
            default -> {}
        }
    }

    void catchUp() {
        String text;
        synchronized (this) {
            sitesByNews.forEach((news, sites) -> lines.add(news + " " + count(sites, "site")));
            text = lines.stream().sorted().collect(Collectors.joining("\n"));
            sitesByNews.clear();
            lines.clear();
        }
        if (!text.isEmpty()) {
            say("%s", text);
        }
    }

    void progress(long nowUs, AudienceProgress audience) {
        say(
                "%s%,d watching, %.1f%% at goal, %,d parked, %s, %s, %,.0f reports/s",
                stamp(nowUs),
                audience.admitted(),
                100 * audience.atGoalShare(),
                audience.parked(),
                count(audience.moves(), "move"),
                count(audience.refused(), "refusal"),
                (double) audience.reportsPerS());
    }

    /** Such as "1 site" and "3,000 sites". */
    static String count(long number, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
    }

    private synchronized String stamp(long atUs) {
        return atUs < startUs ? "  before  " : String.format(Locale.ROOT, "%6.1f s  ", (atUs - startUs) / 1e6);
    }

    private static String lower(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
