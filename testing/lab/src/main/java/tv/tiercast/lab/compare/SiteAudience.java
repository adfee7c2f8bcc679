package tv.tiercast.lab.compare;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.lab.compare.rules.ComparedViewer;
import tv.tiercast.lab.population.AudienceScript;
import tv.tiercast.lab.population.Habits;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.ledger.Priority;

/** Who comes, changes channel and goes at one site. It is the same whatever a rule does with them. */
final class SiteAudience implements AudienceScript.Stage<ComparedViewer> {
    /** Hears what viewers want. */
    interface Listener extends ComparedViewer.Listener {
        void arrives(ComparedViewer viewer);

        void asks(ComparedViewer viewer);

        void leaves(ComparedViewer viewer);
    }

    private record Due(double atS, long order, Runnable what) {}

    private final PriorityQueue<Due> agenda =
            new PriorityQueue<>(Comparator.comparingDouble(Due::atS).thenComparingLong(Due::order));
    private final List<ComparedViewer> present = new ArrayList<>();
    private final Map<Integer, List<ComparedViewer>> lines = new HashMap<>();
    private final BitSet gone = new BitSet();
    private final Population population;
    private final Habits habits;
    private final int site;
    private final Listener listener;
    private final SplittableRandom random;
    private double nowS;
    private long scheduled;
    private int arrivals;

    SiteAudience(Population population, int site, List<Event> events, double startS, Listener listener) {
        this.population = population;
        this.habits = population.habits();
        this.site = site;
        this.listener = listener;
        this.random = population.random("comparison", site);
        this.nowS = startS;
        for (int i = 0; i < population.viewerCount(site); i++) {
            after(0, this::arrive);
        }
        AudienceScript<ComparedViewer> script = new AudienceScript<>(this, habits, random);
        events.forEach(script::schedule);
    }

    List<ComparedViewer> present() {
        return present;
    }

    void advanceTo(double timeS) {
        while (!agenda.isEmpty() && agenda.element().atS <= timeS) {
            Due due = agenda.remove();
            nowS = due.atS;
            due.what.run();
        }
        present.removeIf(viewer -> gone.get(viewer.index()));
    }

    @Override
    public Stream<ComparedViewer> viewers() {
        return present.stream().filter(viewer -> !gone.get(viewer.index()));
    }

    @Override
    public int channel(ComparedViewer viewer) {
        return viewer.wanted().number();
    }

    @Override
    public Priority priority(ComparedViewer viewer) {
        return viewer.profile().priority();
    }

    private void arrive() {
        arrive(null, Action.ANY_CHANNEL);
    }

    @Override
    public ComparedViewer arrive(@Nullable Priority priority, int channel) {
        List<ComparedViewer> line =
                lines.computeIfAbsent(population.firstOnLine(arrivals), first -> new ArrayList<>(1));
        ViewerProfile profile = population.viewer(site, arrivals++).with(priority, channel);
        ComparedViewer viewer =
                new ComparedViewer(profile, line, ladder(profile.channel()), population.lineup(), listener);
        line.add(viewer);
        present.add(viewer);
        listener.arrives(viewer);
        after(habits.firstZapS(random), () -> surf(viewer));
        after(habits.stayS(random), () -> {
            if (leave(viewer)) {
                arrive();
            }
        });
        return viewer;
    }

    private void surf(ComparedViewer viewer) {
        if (!gone.get(viewer.index())) {
            tune(viewer, habits.nextChannel(viewer.wanted().number(), random));
            after(habits.nextZapS(random), () -> surf(viewer));
        }
    }

    @Override
    public void tune(ComparedViewer viewer, int channel) {
        if (!gone.get(viewer.index()) && channel != viewer.wanted().number()) {
            viewer.want(ladder(channel));
            listener.asks(viewer);
        }
    }

    @Override
    public boolean leave(ComparedViewer viewer) {
        if (gone.get(viewer.index())) {
            return false;
        }
        gone.set(viewer.index());
        viewer.line().remove(viewer);
        listener.leaves(viewer);
        return true;
    }

    private Ladder ladder(int channel) {
        return Objects.requireNonNull(population.lineup().ladder(channel));
    }

    private void after(double delayS, Runnable what) {
        at(nowS + delayS, what);
    }

    @Override
    public void at(double atS, Runnable what) {
        if (atS < Event.FOREVER) {
            agenda.add(new Due(atS, scheduled++, what));
        }
    }
}
