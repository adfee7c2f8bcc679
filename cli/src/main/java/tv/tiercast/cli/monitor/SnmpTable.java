package tv.tiercast.cli.monitor;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.snmp4j.PDU;
import org.snmp4j.smi.Integer32;
import org.snmp4j.smi.OID;
import org.snmp4j.smi.UnsignedInteger32;
import org.snmp4j.smi.VariableBinding;
import org.snmp4j.util.DefaultPDUFactory;
import org.snmp4j.util.TreeEvent;
import org.snmp4j.util.TreeUtils;

/** The rows of a device's IF-MIB that bear some names. */
final class SnmpTable implements Closeable {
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
    private final List<Integer> indexes = new ArrayList<>();

    SnmpTable(SnmpFile.Session session, List<String> names) {
        this.session = session;
        this.names = names;
    }

    /** Finds out which rows bear the names now. */
    void walk() throws IOException {
        indexes.clear();
        for (TreeEvent part :
                new TreeUtils(session.snmp(), new DefaultPDUFactory()).getSubtree(session.target(), new OID(IF_NAME))) {
            if (part.isError()) {
                throw new IOException(SILENT);
            }
            for (VariableBinding name :
                    part.getVariableBindings() == null ? new VariableBinding[0] : part.getVariableBindings()) {
                if (names.contains(name.toValueString())) {
                    indexes.add(name.getOid().last());
                }
            }
        }
    }

    /** The rows that the last walk found, by the names that they bear now. */
    Map<String, List<Row>> read() throws IOException {
        if (indexes.isEmpty()) {
            walk();
        }
        PDU request = new DefaultPDUFactory(PDU.GET).createPDU(session.target());
        indexes.forEach(
                index -> COLUMNS.forEach(column -> request.add(new VariableBinding(new OID(column).append(index)))));
        PDU answer = indexes.isEmpty()
                ? request
                : session.snmp().send(request, session.target()).getResponse();
        if (answer == null || answer.getType() == PDU.REPORT) {
            throw new IOException(SILENT);
        }
        if (answer.getErrorStatus() != PDU.noError || answer.size() != request.size()) {
            throw new IOException("it answers '" + answer.getErrorStatusText() + "'");
        }
        Map<String, List<Row>> rows = new HashMap<>();
        for (int at = 0; at < answer.size(); at += COLUMNS.size()) {
            String name = answer.get(at).toValueString();
            if (names.contains(name)) {
                rows.computeIfAbsent(name, any -> new ArrayList<>())
                        .add(new Row(
                                number(answer.get(at + 1)), number(answer.get(at + 2)), number(answer.get(at + 3))));
            }
        }
        return rows;
    }

    @Override
    public void close() throws IOException {
        session.snmp().close();
    }

    private static long number(VariableBinding cell) {
        return cell.getVariable() instanceof Integer32 || cell.getVariable() instanceof UnsignedInteger32
                ? cell.getVariable().toLong()
                : 0;
    }
}
