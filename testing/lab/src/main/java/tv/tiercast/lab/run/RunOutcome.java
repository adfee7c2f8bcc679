package tv.tiercast.lab.run;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.lab.video.PictureReport;
import tv.tiercast.lab.video.VideoNetwork;

/** A finished run, judged and measured from its history alone, and from its screens' recordings if it had any. */
public record RunOutcome(
        Verdict verdict, Summary summary, @Nullable PictureReport pictures) {
    /** Also writes {@code summary.json} into the folder. */
    static RunOutcome of(Path runFolder, @Nullable VideoNetwork video) {
        History history = History.open(HistoryStore.inRunFolder(runFolder));
        Verdict verdict = Checker.check(history);
        try {
            RunOutcome outcome = new RunOutcome(
                    verdict,
                    Summary.of(history, verdict.counts()),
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
        return json.put("passed", verdict.passed()).toPrettyString();
    }

    public String toTable() {
        return summary.toTable() + (pictures == null ? "" : "\n" + pictures.toText());
    }
}
