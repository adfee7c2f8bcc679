package tv.tiercast.lab.link;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Table;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/** Reads a trace in any of the three formats, and averages it over whole seconds. */
final class TraceFile {
    private static final int MAX_MIB = 64;
    private static final int MAX_S = 7 * 86_400;
    private static final double MAX_KBPS = 1e9;
    private static final double MAX_TIME_S = 1e10;
    private static final Headings HEADINGS = new Headings(List.of("time_s", "bandwidth_kbps"), List.of("loss_percent"));
    private static final Pattern HEADING = Pattern.compile("(?i)time|bandwidth");
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Lasts until the next one starts. */
    private record Step(double startS, double kbps, double lossPercent) {}

    private final Path file;
    private final List<Step> steps = new ArrayList<>();
    private long line = 1;

    private TraceFile(Path file) {
        this.file = file;
    }

    static Tape read(Path file) {
        try {
            String text = TextFile.read(file, MAX_MIB);
            TraceFile trace = new TraceFile(file);
            if (text.stripLeading().startsWith("[")) {
                return trace.tape(trace.readJson(text));
            }
            return trace.tape(HEADING.matcher(text).find() ? trace.readTable(text) : trace.readLines(text));
        } catch (JsonProcessingException e) {
            JsonLocation at = e.getLocation();
            throw BadInputException.at(file, at == null ? 1 : at.getLineNr(), e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns when the last step ends. */
    private double readJson(String text) throws IOException {
        double nowS = 0;
        try (JsonParser parser = JSON.createParser(text)) {
            parser.nextToken();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                line = parser.currentTokenLocation().getLineNr();
                JsonNode step = JSON.readTree(parser);
                add(nowS, number("bandwidth_kbps", step.path("bandwidth_kbps").asText(), MAX_KBPS), 0);
                nowS += number("duration_ms", step.path("duration_ms").asText(), MAX_S * 1e3) / 1000;
            }
        }
        return nowS;
    }

    private double readTable(String text) {
        Table.parse(file, text, HEADINGS, ignoredColumns -> {}).forEach(row -> {
            line = row.line();
            add(
                    row.number("time_s", 0, MAX_TIME_S),
                    row.number("bandwidth_kbps", 0, MAX_KBPS),
                    row.number("loss_percent", 0, 0, 100));
        });
        return usualEndS();
    }

    private double readLines(String text) {
        line = 0;
        for (String row : text.lines().map(String::strip).toList()) {
            line++;
            String[] cells = row.split("\\s+", 3);
            if (cells.length == 2) {
                add(number("the time", cells[0], MAX_TIME_S), number("Mbit/s", cells[1], MAX_KBPS / 1000) * 1000, 0);
            } else if (!row.isEmpty()) {
                throw error("expected seconds<TAB>Mbit/s, or the header time_s,bandwidth_kbps,loss_percent");
            }
        }
        return usualEndS();
    }

    /** When the last step ends: it is taken to last the mean of the others. */
    private double usualEndS() {
        if (steps.size() < 2) {
            return steps.isEmpty() ? 0 : steps.get(0).startS + 1;
        }
        double lastS = steps.get(steps.size() - 1).startS;
        return lastS + (lastS - steps.get(0).startS) / (steps.size() - 1);
    }

    private void add(double startS, double kbps, double lossPercent) {
        if (!steps.isEmpty() && startS < steps.get(steps.size() - 1).startS) {
            throw error("the time goes backwards");
        }
        steps.add(new Step(startS, kbps, lossPercent));
    }

    private Tape tape(double endS) {
        if (steps.isEmpty() || endS <= steps.get(0).startS) {
            throw new BadInputException(file + ": holds no samples that last any time");
        }
        double originS = steps.get(0).startS;
        if (endS - originS > MAX_S) {
            throw new BadInputException(file + ": is longer than " + MAX_S + " s");
        }
        int seconds = (int) Math.max(1, Math.round(endS - originS));
        double[] covered = new double[seconds];
        double[] kbits = new double[seconds];
        double[] loss = new double[seconds];
        for (int i = 0; i < steps.size(); i++) {
            Step step = steps.get(i);
            double from = step.startS - originS;
            double to = (i + 1 < steps.size() ? steps.get(i + 1).startS : endS) - originS;
            for (int second = (int) from; second < to && second < seconds; second++) {
                double overlap = Math.min(to, second + 1) - Math.max(from, second);
                covered[second] += overlap;
                kbits[second] += overlap * step.kbps;
                loss[second] += overlap * step.lossPercent * 10_000;
            }
        }
        return new Tape(means(kbits, covered), means(loss, covered), 1);
    }

    private static int[] means(double[] sums, double[] covered) {
        int[] means = new int[sums.length];
        for (int second = 0; second < sums.length; second++) {
            means[second] = (int) Math.round(sums[second] / covered[second]);
        }
        return means;
    }

    private double number(String name, String text, double max) {
        String wanted = name + " must be a number from 0 to " + (long) max + ", not " + Written.quoted(text);
        try {
            double value = text.length() <= Written.MAX_NUMBER_CHARS ? Double.parseDouble(text) : Double.NaN;
            if (value >= 0 && value <= max) {
                return value;
            }
            throw error(wanted);
        } catch (NumberFormatException e) {
            throw error(wanted);
        }
    }

    private BadInputException error(String message) {
        return BadInputException.at(file, line, message);
    }
}
