package tv.tiercast.lab.link;

import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** A kind of last mile, from which viewers draw theirs. */
public interface LinkModel {
    /** The synthetic model of that name or, if there is none, the traces at the path that the name stands for. */
    static LinkModel of(String name, Path traces) {
        return SyntheticLinks.named(name).orElseGet(() -> TraceLinks.load(traces));
    }

    ViewerLink draw(RandomGenerator random);
}
