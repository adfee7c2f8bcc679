package tv.tiercast.cli.monitor;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.snmp4j.PDU;
import org.snmp4j.smi.Integer32;
import org.snmp4j.smi.OID;
import org.snmp4j.smi.OctetString;
import org.snmp4j.smi.UnsignedInteger32;
import org.snmp4j.smi.VariableBinding;
import org.snmp4j.util.DefaultPDUFactory;

/** The rows of a device's IF-MIB that bear some names. */
final class SnmpTable implements Closeable {
    private static final String UP_TIME = "1.3.6.1.2.1.1.3.0";
    private static final String IF_NAME = "1.3.6.1.2.1.31.1.1.1.1";
    private static final String IF_OPER_STATUS = "1.3.6.1.2.1.2.2.1.8";
    private static final String IF_SPEED = "1.3.6.1.2.1.2.2.1.5";
    private static final String IF_HIGH_SPEED = "1.3.6.1.2.1.31.1.1.1.15";
    private static final List<String> COLUMNS = List.of(IF_NAME, IF_OPER_STATUS, IF_SPEED, IF_HIGH_SPEED);
    private static final String SILENT = "it does not answer, or refuses the credentials";

    private static final int NEXT_AT_ONCE = 32;
    private static final int BULK_AT_ONCE = 10;
    private static final long SLACK_MS = 2_000;

    /**
     * What a walk of all names found.
     *
     * @param named the rows that bear one of the names
     * @param upMs how long the device had been up at {@code beganNs}, or 0 if it does not say
     */
    record Index(Set<Integer> all, List<Integer> named, long upMs, long beganNs) {
        static final Index NONE = new Index(Set.of(), List.of(), 0, 0);
    }

    /** A value that the device does not give is 0. */
    record Row(long status, long bitsPerS, long mbps) {
        static final long UNSURE = -1;

        private static final int UP = 1;
        private static final int UNKNOWN = 4;

        /** The speed of an interface with these rows. Of several, the one with most life counts, and then the last. */
        static long kbpsOf(List<Row> rows) {
            return rows.stream()
                    .reduce((earlier, later) -> later.life() >= earlier.life() ? later : earlier)
                    .map(Row::kbps)
                    .orElse(0L);
        }

        private int life() {
            return (status == UP ? 2 : 0) + (kbps() == UNSURE ? 0 : 1);
        }

        private long kbps() {
            if (status != UP) {
                return status == 0 || status == UNKNOWN ? UNSURE : 0;
            }
            // ifSpeed is exact, but sticks or wraps on a fast link. ifHighSpeed is rounded, and some leave it 0.
            boolean exact = mbps == 0
                    ? bitsPerS != Integer.MAX_VALUE && bitsPerS != 0xFFFF_FFFFL
                    : bitsPerS > 0 && Math.abs(bitsPerS - mbps * 1_000_000) < 1_000_000;
            long kbps = exact ? bitsPerS / 1000 : mbps * 1000;
            return kbps > 0 ? kbps : UNSURE;
        }
    }

    private final SnmpFile.Session session;
    private final List<String> names;
    private final ExecutorService walker = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
            .setNameFormat("snmp-walk")
            .setDaemon(true)
            .build());
    private volatile Index index;
    private volatile boolean walkWaiting;
    /** A walk rests during a search for new rows, for which a cut is waiting. */
    private volatile CountDownLatch search = new CountDownLatch(0);

    private Future<?> walk = CompletableFuture.completedFuture(null);

    SnmpTable(SnmpFile.Session session, List<String> names, Index known) {
        this.index = known;
        this.session = session;
        this.names = names;
    }

    /** Has another thread find out which rows bear the names from now on. That takes seconds on a large device. */
    void startWalk() {
        if (!walkWaiting) {
            walkWaiting = true;
            walk = walker.submit(this::walk);
        }
    }

    boolean isWalking() {
        return !walk.isDone();
    }

    /** Returns whether the last walk ended in time. */
    boolean awaitWalk(long limitMs) throws IOException {
        try {
            Uninterruptibles.getUninterruptibly(walk, limitMs, TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException e) {
            return false;
        } catch (ExecutionException e) {
            throw new IOException(e.getCause() instanceof IOException cause ? cause.getMessage() : e.toString(), e);
        }
    }

    Index index() {
        return index;
    }

    /** 0 if the device does not say. */
    long upMs() throws IOException {
        return 10 * number(ask(PDU.GET, List.of(new OID(UP_TIME))).get(0));
    }

    /** Whether the device shows that it has run since the last walk. Its clock may be slower than ours. */
    boolean hasStayedUp() throws IOException {
        Index walked = index();
        long sinceMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - walked.beganNs);
        return walked.upMs > 0 && upMs() >= walked.upMs + sinceMs * 9 / 10 - SLACK_MS;
    }

    /** Like {@link #read()}, and with the rows that have come since the last walk. */
    Map<String, List<Row>> readWithNewRows() throws IOException {
        search = new CountDownLatch(1);
        try {
            return read(findNewRows());
        } finally {
            search.countDown();
        }
    }

    /**
     * Looks for the names in the rows that have come since the last walk, by asking what follows each run of known rows.
     * Only a restart may give a known row to another interface (RFC 2863, 3.1.5).
     */
    private List<Integer> findNewRows() throws IOException {
        Index walked = index();
        Set<Integer> named = new TreeSet<>(Integer::compareUnsigned);
        named.addAll(walked.named);
        Deque<Integer> ends = new ArrayDeque<>();
        Stream.concat(Stream.of(0), walked.all.stream())
                .filter(row -> !walked.all.contains(row + 1))
                .forEach(ends::add);
        Set<Integer> seen = new HashSet<>(walked.all);
        while (!ends.isEmpty()) {
            List<OID> asked = new ArrayList<>();
            while (!ends.isEmpty() && asked.size() < NEXT_AT_ONCE) {
                asked.add(new OID(IF_NAME).append(ends.remove()));
            }
            for (VariableBinding cell : ask(PDU.GETNEXT, asked)) {
                if (!cell.isException()
                        && cell.getOid().startsWith(new OID(IF_NAME))
                        && seen.add(cell.getOid().last())) {
                    ends.add(cell.getOid().last());
                    if (names.contains(nameIn(cell))) {
                        named.add(cell.getOid().last());
                    }
                }
            }
        }
        // A walk that has ended meanwhile may have passed a row before it came, so this stands until the next one ends.
        index = new Index(walked.all, List.copyOf(named), walked.upMs, walked.beganNs);
        return List.copyOf(named);
    }

    /** The rows that the last walk found, by the names that they bear now. */
    Map<String, List<Row>> read() throws IOException {
        return read(index().named());
    }

    private Map<String, List<Row>> read(List<Integer> named) throws IOException {
        List<VariableBinding> cells = ask(
                PDU.GET,
                named.stream()
                        .flatMap(row -> COLUMNS.stream().map(column -> new OID(column).append(row)))
                        .toList());
        Map<String, List<Row>> rows = new HashMap<>();
        for (List<VariableBinding> row : Lists.partition(cells, COLUMNS.size())) {
            String name = nameIn(row.get(0));
            if (names.contains(name)) {
                rows.computeIfAbsent(name, any -> new ArrayList<>())
                        .add(new Row(number(row.get(1)), number(row.get(2)), number(row.get(3))));
            }
        }
        return rows;
    }

    private Index walk() throws IOException {
        walkWaiting = false;
        long beganNs = System.nanoTime();
        long upMs = upMs();
        Set<Integer> all = new HashSet<>();
        List<Integer> found = new ArrayList<>();
        OID column = new OID(IF_NAME);
        OID last = column;
        for (boolean more = true; more; ) {
            Uninterruptibles.awaitUninterruptibly(search);
            List<VariableBinding> cells = askAfter(last);
            List<VariableBinding> part = cells.stream()
                    .takeWhile(cell -> !cell.isException() && cell.getOid().startsWith(column))
                    .toList();
            for (VariableBinding name : part) {
                if (name.getOid().compareTo(last) <= 0) {
                    throw new IOException("it lists its interfaces out of order");
                }
                last = name.getOid();
                all.add(last.last());
                if (names.contains(nameIn(name))) {
                    found.add(last.last());
                }
            }
            more = !part.isEmpty() && part.size() == cells.size();
        }
        index = new Index(all, found, upMs, beganNs);
        return index();
    }

    private List<VariableBinding> askAfter(OID oid) throws IOException {
        PDU request = new DefaultPDUFactory(PDU.GETBULK).createPDU(session.target());
        request.setMaxRepetitions(BULK_AT_ONCE);
        request.add(new VariableBinding(oid));
        PDU answer = send(request);
        if (answer.getErrorStatus() != PDU.noError) {
            throw refusal(answer);
        }
        return List.copyOf(answer.getVariableBindings());
    }

    /** Asks in halves for what does not fit one answer. */
    private List<VariableBinding> ask(int type, List<OID> oids) throws IOException {
        if (oids.isEmpty()) {
            return List.of();
        }
        PDU request = new DefaultPDUFactory(type).createPDU(session.target());
        oids.forEach(oid -> request.add(new VariableBinding(oid)));
        PDU answer = send(request);
        if (answer.getErrorStatus() == PDU.tooBig && oids.size() > 1) {
            List<VariableBinding> cells = new ArrayList<>(ask(type, oids.subList(0, oids.size() / 2)));
            cells.addAll(ask(type, oids.subList(oids.size() / 2, oids.size())));
            return cells;
        }
        if (answer.getErrorStatus() != PDU.noError || answer.size() != request.size()) {
            throw refusal(answer);
        }
        return List.copyOf(answer.getVariableBindings());
    }

    private PDU send(PDU request) throws IOException {
        PDU answer = session.snmp().send(request, session.target()).getResponse();
        if (answer == null || answer.getType() == PDU.REPORT) {
            throw new IOException(SILENT);
        }
        return answer;
    }

    private static IOException refusal(PDU answer) {
        return new IOException("it answers '" + answer.getErrorStatusText() + "'");
    }

    /** Some devices end a name with the NUL of their C string. */
    private static String nameIn(VariableBinding cell) {
        return cell.getVariable() instanceof OctetString name
                ? CharMatcher.is('\0').trimTrailingFrom(new String(name.getValue(), StandardCharsets.UTF_8))
                : "";
    }

    @Override
    public void close() throws IOException {
        walker.shutdownNow();
        session.snmp().close();
    }

    private static long number(VariableBinding cell) {
        return cell.getVariable() instanceof Integer32 || cell.getVariable() instanceof UnsignedInteger32
                ? cell.getVariable().toLong()
                : 0;
    }
}
