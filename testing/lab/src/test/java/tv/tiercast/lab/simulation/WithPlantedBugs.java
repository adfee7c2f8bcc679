package tv.tiercast.lab.simulation;

import java.util.function.Consumer;
import tv.tiercast.checker.replay.Promise;

/** Plants each bug on both paths. */
abstract class WithPlantedBugs extends OnBothPaths {
    void assertCaught(Promise promise, String words, String events, Consumer<Tampering> bug) {
        PlantedBug.assertCaught(planning, promise, words, events, bug);
    }
}
