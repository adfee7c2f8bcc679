package tv.tiercast.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;

/** Logs what befalls many sites at once as one line, a moment later, when the urgent work is done. Use it on its loop. */
public final class SiteLogLines {
    private static final long GATHER_MS = 500;

    private record Line(boolean warning, String text) {}

    private final Logger log;
    private final Loop loop;
    private final Map<Line, BitSet> gathered = new LinkedHashMap<>();

    public SiteLogLines(Logger log, Loop loop) {
        this.log = log;
        this.loop = loop;
    }

    public void info(int site, String text) {
        add(site, new Line(false, text));
    }

    public void warn(int site, String text) {
        add(site, new Line(true, text));
    }

    private void add(int site, Line line) {
        if (gathered.isEmpty()) {
            loop.schedule(GATHER_MS, MILLISECONDS, this::write);
        }
        gathered.computeIfAbsent(line, first -> new BitSet()).set(site);
    }

    private void write() {
        gathered.forEach((line, sites) -> {
            String text =
                    (sites.cardinality() == 1 ? "Site " : "Sites ") + SiteSet.of(sites.stream()) + ": " + line.text;
            if (line.warning) {
                log.warn("{}", text);
            } else {
                log.info("{}", text);
            }
        });
        gathered.clear();
    }
}
