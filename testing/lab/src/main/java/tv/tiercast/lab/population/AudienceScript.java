package tv.tiercast.lab.population;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.ledger.Priority;

/** Plays {@code tune}, {@code arrive} and {@code depart} at one site. Each viewer's part is undone on its own. */
public final class AudienceScript<V> {
    /** A site's viewers, of whatever kind. */
    public interface Stage<V> {
        /** Those present. */
        Stream<V> viewers();

        int channel(V viewer);

        Priority priority(V viewer);

        /** Does nothing to a viewer that has left. */
        void tune(V viewer, int channel);

        /** Null if nobody can come now. See {@link ViewerProfile#with}. */
        @Nullable
        V arrive(@Nullable Priority priority, int channel);

        /** False if it had left already. */
        boolean leave(V viewer);

        /** Runs a task at a time of the scenario, which may be infinite. */
        void at(double atS, Runnable task);

        /** The same for one viewer's change of channel, at a finite time. */
        default void tuneAt(double atS, Runnable task) {
            at(atS, task);
        }
    }

    private final Stage<V> stage;
    private final Habits habits;
    private final RandomGenerator random;

    public AudienceScript(Stage<V> stage, Habits habits, RandomGenerator random) {
        this.stage = stage;
        this.habits = habits;
        this.random = random;
    }

    /** Ignores events of other kinds. */
    public void schedule(Event event) {
        if (event.action() instanceof Action.Tune tune) {
            stage.at(event.atS(), () -> tune(event, tune));
        } else if (event.action() instanceof Action.Flow flow) {
            stage.at(
                    event.atS(),
                    flow.way() == Action.Flow.Way.ARRIVE ? () -> arrive(event, flow) : () -> depart(event, flow));
        }
    }

    private void tune(Event event, Action.Tune tune) {
        for (V viewer : pick(tune.share(), any -> true)) {
            double atS = spread(event, tune.overS());
            stage.tuneAt(atS, () -> {
                int before = stage.channel(viewer);
                stage.tune(viewer, tune.channel() == Action.ANY_CHANNEL ? otherThan(before) : tune.channel());
                stage.at(atS + event.forS(), () -> stage.tune(viewer, before));
            });
        }
    }

    private void arrive(Event event, Action.Flow arrive) {
        for (long left = Math.round(arrive.share() * stage.viewers().count()); left > 0; left--) {
            double atS = spread(event, arrive.overS());
            stage.at(atS, () -> {
                V viewer = stage.arrive(arrive.priority(), arrive.channel());
                if (viewer != null) {
                    stage.at(atS + event.forS(), () -> stage.leave(viewer));
                }
            });
        }
    }

    private void depart(Event event, Action.Flow depart) {
        Predicate<V> eligible = viewer -> (depart.priority() == null || depart.priority() == stage.priority(viewer))
                && (depart.channel() == Action.ANY_CHANNEL || depart.channel() == stage.channel(viewer));
        for (V viewer : pick(depart.share(), eligible)) {
            double atS = spread(event, depart.overS());
            stage.at(atS, () -> {
                if (stage.leave(viewer)) {
                    stage.at(atS + event.forS(), () -> stage.arrive(stage.priority(viewer), stage.channel(viewer)));
                }
            });
        }
    }

    /** By popularity, but a change is never to the same channel. */
    private int otherThan(int channel) {
        int popular = habits.popularChannel(random);
        return popular == channel ? habits.nextChannel(channel, random) : popular;
    }

    /** That share of the site's audience, from among the eligible, or all of those if they are fewer. */
    private List<V> pick(double share, Predicate<V> eligible) {
        List<V> viewers = new ArrayList<>(stage.viewers().toList());
        long wanted = Math.round(share * viewers.size());
        viewers.removeIf(eligible.negate());
        int count = (int) Math.min(wanted, viewers.size());
        for (int i = 0; i < count; i++) {
            Collections.swap(viewers, i, random.nextInt(i, viewers.size()));
        }
        return viewers.subList(0, count);
    }

    private double spread(Event event, double overS) {
        return event.atS() + overS * random.nextDouble();
    }
}
