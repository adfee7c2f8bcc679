package tv.tiercast.lab.run;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.MachineLog;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.lab.table.TimeTable;
import tv.tiercast.lab.video.PictureReport;
import tv.tiercast.lab.video.VideoNetwork;

/** A finished run, judged and measured from its history alone, and from its screens' recordings if it had any. */
public record RunOutcome(
        Verdict verdict,
        Summary summary,
        TimeTable times,
        @Nullable PictureReport pictures) {
    /** Also writes {@code summary.json} into the folder. */
    static RunOutcome of(History history, Path runFolder, Scenario scenario, @Nullable VideoNetwork video) {
        Verdict verdict = Checker.check(history);
        Summary summary = Summary.of(history, verdict.counts());
        List<MachineLog> machines = history.runEvents().stream()
                .flatMap(event -> event.getUsage().getMachinesList().stream())
                .toList();
        try {
            RunOutcome outcome = new RunOutcome(
                    verdict,
                    summary,
                    new TimeTable(scenario.events(), scenario.durationS(), machines, summary.partTimes()),
                    video == null ? null : new PictureReport(video, history));
            Files.writeString(runFolder.resolve("summary.json"), outcome.toJson() + "\n");
            return outcome;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String toJson() {
        ObjectNode json = summary.toJson();
        if (pictures != null) {
            pictures.addTo(json);
        }
        json.set("where_the_time_goes", times.toJson());
        return json.put("passed", verdict.passed()).toPrettyString();
    }

    public String toTable() {
        return summary.toTable() + (pictures == null ? "" : "\n" + pictures.toText());
    }
}
