package tv.tiercast.checker.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import tv.tiercast.runtime.BadInputException;

/** A recorded run. The runner's events are held in memory; parts are streamed, in parallel if wished. */
public final class History {
    /** The time of something that never happened, such as the end of a fault that was not undone. */
    public static final long NEVER_US = Long.MAX_VALUE / 2;

    /** "TCHS", as a little-endian integer. */
    static final int MAGIC = 0x53484354;

    static final byte VERSION = 2;
    static final String RUN_FILE = "run.history";
    private static final String PART_FILE = "part-[\\w-]{1,80}\\.history";
    private static final int BUFFER_BYTES = 1 << 16;

    private final HistoryStore store;
    private final List<RunEvent> runEvents;
    private final List<String> parts;
    private final Window window;

    private History(HistoryStore store, List<RunEvent> runEvents, List<String> parts) {
        if (runEvents.isEmpty() || !runEvents.get(0).hasHeader()) {
            throw bad(store, RUN_FILE, "it does not begin with a header");
        }
        this.store = store;
        this.runEvents = List.copyOf(runEvents);
        this.parts = parts;
        this.window = runEvents.stream()
                .filter(RunEvent::hasWindow)
                .findFirst()
                .orElseThrow(() -> bad(store, RUN_FILE, "the run ended before measuring began"))
                .getWindow();
    }

    public static History open(HistoryStore store) {
        List<RunEvent> events = new ArrayList<>();
        read(store, RUN_FILE, RunEvent.parser(), events::add);
        return new History(
                store,
                events,
                namesIn(store).stream().filter(History::isPartFile).toList());
    }

    public static String fileOfPart(String part) {
        String name = "part-" + part + ".history";
        if (!isPartFile(name)) {
            throw new BadInputException("'" + part + "' cannot name a part: use up to 80 letters, digits, - and _");
        }
        return name;
    }

    public static boolean isPartFile(String name) {
        return name.matches(PART_FILE);
    }

    public RunHeader header() {
        return runEvents.get(0).getHeader();
    }

    public Window window() {
        return window;
    }

    /** All the runner's events, the header included. */
    public List<RunEvent> runEvents() {
        return runEvents;
    }

    /** The faults that fired, in that order. */
    public List<FaultSpan> faults() {
        Map<Integer, Long> undoneUs = new HashMap<>();
        runEvents.stream()
                .filter(RunEvent::hasFaultUndone)
                .forEach(event -> undoneUs.put(event.getFaultUndone().getId(), event.getAtUs()));
        return runEvents.stream()
                .filter(RunEvent::hasFault)
                .map(event -> new FaultSpan(
                        event.getFault(),
                        event.getAtUs(),
                        undoneUs.getOrDefault(event.getFault().getId(), NEVER_US)))
                .toList();
    }

    /** The parts' file names, sorted. */
    public List<String> parts() {
        return parts;
    }

    /** Streams one of {@link #parts}. */
    public void readPart(String part, Consumer<SiteEvent> consumer) {
        read(store, part, SiteEvent.parser(), consumer);
    }

    /**
     * What other machines have made of the parts that they hold. A part that has been copied here is left out, since it can
     * be read itself. Empty if there is no such file.
     */
    public <E> List<E> ofAbsentParts(String file, Parser<E> parser, Function<E, String> partOf) {
        List<E> results = new ArrayList<>();
        if (namesIn(store).contains(file)) {
            read(store, file, parser, results::add);
        }
        results.removeIf(result -> parts.contains(partOf.apply(result)));
        return results;
    }

    private static List<String> namesIn(HistoryStore store) {
        try {
            return store.names();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <E> void read(HistoryStore store, String name, Parser<E> parser, Consumer<E> consumer) {
        try (InputStream file = store.open(name)) {
            CodedInputStream in = CodedInputStream.newInstance(file, BUFFER_BYTES);
            if (in.readFixed32() != MAGIC) {
                throw bad(store, name, "it is not a Tiercast history");
            }
            int version = in.readRawByte();
            if (version != VERSION) {
                throw bad(store, name, "its format is version " + version + "; this build reads version " + VERSION);
            }
            for (int length = in.readRawVarint32(); length != 0; length = in.readRawVarint32()) {
                int outer = in.pushLimit(length);
                E event = parser.parseFrom(in, ExtensionRegistryLite.getEmptyRegistry());
                in.popLimit(outer);
                in.resetSizeCounter();
                consumer.accept(event);
            }
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException(store + "/" + name + ": it is cut short or damaged", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BadInputException bad(HistoryStore store, String name, String problem) {
        return new BadInputException(store + "/" + name + ": " + problem);
    }
}
