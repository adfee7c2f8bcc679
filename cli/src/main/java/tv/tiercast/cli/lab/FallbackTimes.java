package tv.tiercast.cli.lab;

import java.nio.file.Path;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;

/** For tools/rolling-upgrade.sh: prints the second and the site of each delivery under a fallback in a run's folder. */
public final class FallbackTimes {
    private FallbackTimes() {}

    public static void main(String[] args) {
        History history = History.open(HistoryStore.inRunFolder(Path.of(args[0])));
        for (String part : history.parts()) {
            history.readPart(part, event -> {
                if (event.getDelivery().getFallbackNumber() > 0) {
                    double atS = (event.getAtUs() - history.window().getStartUs()) / 1e6;
                    System.out.println(atS + " " + event.getSite());
                }
            });
        }
    }
}
