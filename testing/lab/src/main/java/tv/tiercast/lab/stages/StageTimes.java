package tv.tiercast.lab.stages;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tv.tiercast.lab.stages.StageLog.Mark;
import tv.tiercast.runtime.CutStage;

/** The link cuts in some machines' logs, and how long each took from one {@link CutStage} to another. */
public final class StageTimes {
    /** A cut that begins this soon after a machine's first belongs to the same storm. */
    private static final long STORM_US = 500_000;

    /** A part of a cut's path. The floor is for 667 viewers on four idle cores. */
    public record Span(String name, CutStage from, CutStage to, double floorMs) {}

    public static final List<Span> SPANS = List.of(
            new Span("to the forwarder", CutStage.MEASURED, CutStage.READ, 0.12),
            new Span("to the agent", CutStage.READ, CutStage.HEARD, 0),
            new Span("plan", CutStage.HEARD, CutStage.PLANNED, 0.2),
            new Span("back, and check", CutStage.PLANNED, CutStage.ACCEPTED, 0),
            new Span("sync", CutStage.ACCEPTED, CutStage.SAVED, 0.38),
            new Span("deliver", CutStage.SAVED, CutStage.DELIVERED, 0),
            new Span("confirm", CutStage.DELIVERED, CutStage.CONFIRMED, 0),
            new Span("tell", CutStage.CONFIRMED, CutStage.TOLD, 0.5),
            new Span("UPLINK FITS", CutStage.MEASURED, CutStage.DELIVERED, 0.7),
            new Span("ALL TOLD", CutStage.MEASURED, CutStage.TOLD, 1.2));

    private final List<Map<CutStage, Long>> firstCuts = new ArrayList<>();
    private final List<Map<CutStage, Long>> laterCuts = new ArrayList<>();

    /** Adds the logs of one machine, which are in this folder or in its {@code logs}. */
    public void read(Path folder) throws IOException {
        Path logs = Files.isDirectory(folder.resolve("logs")) ? folder.resolve("logs") : folder;
        List<Mark> marks = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(logs, "*.log")) {
            for (Path file : files) {
                Files.readAllLines(file, ISO_8859_1).stream()
                        .map(Mark::parse)
                        .filter(Objects::nonNull)
                        .forEach(marks::add);
            }
        }
        marks.sort(Comparator.comparingLong(Mark::atUs).thenComparing(Mark::stage));
        List<Map<CutStage, Long>> cuts = new ArrayList<>();
        Map<Integer, Map<CutStage, Long>> newestBySite = new HashMap<>();
        for (Mark mark : marks) {
            if (mark.stage() == CutStage.MEASURED) {
                cuts.add(new EnumMap<>(CutStage.class));
                newestBySite.put(mark.site(), cuts.get(cuts.size() - 1));
            }
            Map<CutStage, Long> cut = newestBySite.get(mark.site());
            if (cut != null) {
                cut.putIfAbsent(mark.stage(), mark.atUs());
            }
        }
        cuts.removeIf(cut -> !cut.containsKey(CutStage.DELIVERED)); // a reading that needed no fallback
        for (Map<CutStage, Long> cut : cuts) {
            (startUs(cut) - startUs(cuts.get(0)) < STORM_US ? firstCuts : laterCuts).add(cut);
        }
    }

    /** In rising order, for the cuts of each machine's first storm or for all the others. */
    public double[] timesMs(Span span, boolean first) {
        return (first ? firstCuts : laterCuts)
                .stream()
                        .filter(cut -> cut.containsKey(span.from) && cut.containsKey(span.to))
                        .mapToDouble(cut -> (cut.getOrDefault(span.to, 0L) - cut.getOrDefault(span.from, 0L)) / 1e3)
                        .sorted()
                        .toArray();
    }

    private static long startUs(Map<CutStage, Long> cut) {
        return Objects.requireNonNull(cut.get(CutStage.MEASURED));
    }
}
