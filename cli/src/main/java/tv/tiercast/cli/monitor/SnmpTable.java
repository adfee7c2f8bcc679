package tv.tiercast.cli.monitor;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.snmp4j.PDU;
import org.snmp4j.smi.Integer32;
import org.snmp4j.smi.OID;
import org.snmp4j.smi.OctetString;
import org.snmp4j.smi.UnsignedInteger32;
import org.snmp4j.smi.VariableBinding;
import org.snmp4j.util.DefaultPDUFactory;
import org.snmp4j.util.TreeEvent;
import org.snmp4j.util.TreeUtils;

/** The rows of a device's IF-MIB that bear some names. */
final class SnmpTable implements Closeable {
    private static final String IF_NUMBER = "1.3.6.1.2.1.2.1.0";
    private static final String IF_NAME = "1.3.6.1.2.1.31.1.1.1.1";
    private static final String IF_OPER_STATUS = "1.3.6.1.2.1.2.2.1.8";
    private static final String IF_SPEED = "1.3.6.1.2.1.2.2.1.5";
    private static final String IF_HIGH_SPEED = "1.3.6.1.2.1.31.1.1.1.15";
    private static final List<String> COLUMNS = List.of(IF_NAME, IF_OPER_STATUS, IF_SPEED, IF_HIGH_SPEED);
    private static final String SILENT = "it does not answer, or refuses the credentials";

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
    private volatile List<Integer> indexes = List.of();
    private volatile long interfacesAtWalk;
    private volatile boolean walkWaiting;
    private Future<?> walk = CompletableFuture.completedFuture(null);

    SnmpTable(SnmpFile.Session session, List<String> names) {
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

    /** Whether the device has gained or lost interfaces since the last walk, so that a name may have another row. */
    boolean mayBeRenumbered() throws IOException {
        return countInterfaces() != interfacesAtWalk;
    }

    /** The rows that the last walk found, by the names that they bear now. */
    Map<String, List<Row>> read() throws IOException {
        List<VariableBinding> cells = get(indexes.stream()
                .flatMap(index -> COLUMNS.stream().map(column -> new OID(column).append(index)))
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

    private List<Integer> walk() throws IOException {
        walkWaiting = false;
        long interfaces = countInterfaces();
        List<Integer> found = new ArrayList<>();
        for (TreeEvent part :
                new TreeUtils(session.snmp(), new DefaultPDUFactory()).getSubtree(session.target(), new OID(IF_NAME))) {
            if (part.isError()) {
                throw new IOException(SILENT);
            }
            for (VariableBinding name :
                    part.getVariableBindings() == null ? new VariableBinding[0] : part.getVariableBindings()) {
                if (names.contains(nameIn(name))) {
                    found.add(name.getOid().last());
                }
            }
        }
        indexes = found;
        interfacesAtWalk = interfaces;
        return found;
    }

    private long countInterfaces() throws IOException {
        return number(get(List.of(new OID(IF_NUMBER))).get(0));
    }

    /** Asks in halves for what does not fit one answer. */
    private List<VariableBinding> get(List<OID> oids) throws IOException {
        if (oids.isEmpty()) {
            return List.of();
        }
        PDU request = new DefaultPDUFactory(PDU.GET).createPDU(session.target());
        oids.forEach(oid -> request.add(new VariableBinding(oid)));
        PDU answer = session.snmp().send(request, session.target()).getResponse();
        if (answer == null || answer.getType() == PDU.REPORT) {
            throw new IOException(SILENT);
        }
        if (answer.getErrorStatus() == PDU.tooBig && oids.size() > 1) {
            List<VariableBinding> cells = new ArrayList<>(get(oids.subList(0, oids.size() / 2)));
            cells.addAll(get(oids.subList(oids.size() / 2, oids.size())));
            return cells;
        }
        if (answer.getErrorStatus() != PDU.noError || answer.size() != request.size()) {
            throw new IOException("it answers '" + answer.getErrorStatusText() + "'");
        }
        return List.copyOf(answer.getVariableBindings());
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
