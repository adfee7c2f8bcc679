package tv.tiercast.cli.monitor;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snmp4j.PDU;
import org.snmp4j.event.ResponseEvent;
import org.snmp4j.smi.OID;
import org.snmp4j.smi.VariableBinding;
import org.snmp4j.util.DefaultPDUFactory;
import org.snmp4j.util.TreeEvent;
import org.snmp4j.util.TreeUtils;
import tv.tiercast.runtime.OperationFailedException;

/** Polls a switch's IF-MIB, and adds up the speeds of the named interfaces that are up. If a poll fails, the last stands. */
final class SnmpGauge implements Gauge {
    private static final String IF_NAME = "1.3.6.1.2.1.31.1.1.1.1";
    private static final String IF_HIGH_SPEED = "1.3.6.1.2.1.31.1.1.1.15";
    private static final String IF_OPER_STATUS = "1.3.6.1.2.1.2.2.1.8";
    private static final int UP = 1;
    private static final int UNKNOWN = 4;

    private final SnmpFile settings;

    /** A device may number its interfaces anew when it restarts, so each poll checks their names. */
    private final Map<String, Integer> indexes = new HashMap<>();

    private SnmpFile.@Nullable Session session;
    private long lastKbps;

    SnmpGauge(SnmpFile settings) {
        this.settings = settings;
    }

    @Override
    public Reading first() {
        try {
            return poll();
        } catch (IOException e) {
            throw new OperationFailedException(describe(e), e);
        }
    }

    @Override
    public Reading next() throws InterruptedException {
        Thread.sleep(settings.everyMs);
        try {
            return poll();
        } catch (IOException e) {
            return new Reading(lastKbps, describe(e) + ", so its last reading stands");
        }
    }

    private String describe(IOException failure) {
        return "cannot poll " + settings.address + ": " + failure.getMessage();
    }

    private Reading poll() throws IOException {
        // A failed poll ends the session, since the device may come back with another address or engine.
        SnmpFile.Session open = session == null ? settings.open() : session;
        session = null;
        try {
            Reading reading = poll(open);
            session = open;
            lastKbps = reading.kbps();
            return reading;
        } finally {
            if (session == null) {
                indexes.clear();
                open.snmp().close();
            }
        }
    }

    private Reading poll(SnmpFile.Session open) throws IOException {
        if (indexes.isEmpty()) {
            findIndexes(open);
        }
        PDU request = new DefaultPDUFactory(PDU.GET).createPDU(open.target());
        for (String name : settings.interfaces) {
            if (!indexes.containsKey(name)) {
                throw new IOException("it has no interface whose ifName is '" + name + "'");
            }
            for (String column : List.of(IF_NAME, IF_OPER_STATUS, IF_HIGH_SPEED)) {
                request.add(new VariableBinding(new OID(column).append(indexes.get(name))));
            }
        }
        ResponseEvent<?> exchange = open.snmp().send(request, open.target());
        PDU answer = exchange.getResponse();
        if (answer == null || answer.getType() == PDU.REPORT) {
            throw new IOException("it does not answer, or refuses the credentials");
        }
        if (answer.getErrorStatus() != PDU.noError || answer.size() != request.size()) {
            throw new IOException("it answers '" + answer.getErrorStatusText() + "'");
        }
        long kbps = 0;
        int up = 0;
        for (int i = 0; i < settings.interfaces.size(); i++) {
            long one = kbpsOf(
                    settings.interfaces.get(i), answer.getVariableBindings().subList(3 * i, 3 * i + 3));
            kbps += one;
            up += one > 0 ? 1 : 0;
        }
        return new Reading(
                kbps,
                settings.address + " has " + up + " of " + settings.interfaces.size() + " up, at " + Gauge.rate(kbps));
    }

    /** A device that is unsure, or says zero of a link that is up, is not believed: that would park a whole site. */
    private static long kbpsOf(String name, List<? extends VariableBinding> row) throws IOException {
        try {
            int status = row.get(1).getVariable().toInt();
            long mbps = row.get(2).getVariable().toLong();
            if (row.stream().noneMatch(VariableBinding::isException)
                    && row.get(0).toValueString().equals(name)
                    && status != UNKNOWN
                    && (status != UP || mbps > 0)) {
                return status == UP ? mbps * 1000 : 0;
            }
        } catch (UnsupportedOperationException e) {
            throw new IOException("the state or speed of '" + name + "' is no number", e);
        }
        throw new IOException("it gives no state or no speed for '" + name + "'");
    }

    private void findIndexes(SnmpFile.Session open) throws IOException {
        for (TreeEvent part :
                new TreeUtils(open.snmp(), new DefaultPDUFactory()).getSubtree(open.target(), new OID(IF_NAME))) {
            if (part.isError()) {
                throw new IOException("it does not answer, or refuses the credentials");
            }
            for (VariableBinding name :
                    part.getVariableBindings() == null ? new VariableBinding[0] : part.getVariableBindings()) {
                indexes.put(name.toValueString(), name.getOid().last());
            }
        }
    }
}
