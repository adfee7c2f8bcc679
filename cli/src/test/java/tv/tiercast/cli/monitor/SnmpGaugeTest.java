package tv.tiercast.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.snmp4j.CommandResponder;
import org.snmp4j.CommandResponderEvent;
import org.snmp4j.MessageException;
import org.snmp4j.PDU;
import org.snmp4j.Snmp;
import org.snmp4j.mp.StatusInformation;
import org.snmp4j.smi.Address;
import org.snmp4j.smi.Integer32;
import org.snmp4j.smi.Null;
import org.snmp4j.smi.OID;
import org.snmp4j.smi.OctetString;
import org.snmp4j.smi.TimeTicks;
import org.snmp4j.smi.UdpAddress;
import org.snmp4j.smi.Variable;
import org.snmp4j.smi.VariableBinding;
import org.snmp4j.transport.DefaultUdpTransportMapping;

/** The gauge against a made-up switch on loopback, whose ports are of 100 Mbit/s. */
class SnmpGaugeTest implements CommandResponder {
    private static final int UP = 1;
    private static final int DOWN = 2;
    private static final OID UP_TIME = new OID("1.3.6.1.2.1.1.3.0");
    private static final OID IF_NUMBER = new OID("1.3.6.1.2.1.2.1.0");

    private final NavigableMap<OID, Variable> values = new ConcurrentSkipListMap<>();
    private final AtomicInteger askedForNext = new AtomicInteger();
    private final Queue<Integer> requests = new ConcurrentLinkedQueue<>();
    private volatile boolean walksEnd = true;
    private volatile long bulkTakesMs;
    private volatile int mostValues = Integer.MAX_VALUE;
    private volatile Runnable afterNext = () -> {};
    private boolean stableIndexes;
    private DefaultUdpTransportMapping port;
    private Snmp device;

    @TempDir
    Path folder;

    @BeforeEach
    void listen() throws IOException {
        port = new DefaultUdpTransportMapping(new UdpAddress("127.0.0.1/0"));
        device = new Snmp(port);
        device.addCommandResponder(this);
        device.listen();
    }

    @AfterEach
    void stop() throws IOException {
        device.close();
    }

    @Test
    void aCutCountsThoughAWalkDoesNotEnd() throws Exception {
        row(1, "a", UP);
        row(2, "b", UP);
        SnmpGauge gauge = gauge("a, b");
        assertThat(gauge.first().kbps()).isEqualTo(200_000);

        walksEnd = false;
        row(2, "b", DOWN);
        assertThat(gauge.next().kbps()).isEqualTo(100_000);
    }

    @Test
    void aRowThatLingersAfterARenumberingIsNoCut() throws Exception {
        row(1, "a", UP);
        SnmpGauge gauge = gauge("a");
        assertThat(gauge.first().kbps()).isEqualTo(100_000);

        row(1, "a", DOWN);
        row(2, "a", UP);
        assertThat(gauge.next().kbps()).isEqualTo(100_000);
    }

    /** The device's count of interfaces stays as it was. */
    @ParameterizedTest
    @ValueSource(ints = {3, 6, 10})
    void aMemberThatMovesToANewRowIsNoCutBeforeAWalkHasEnded(int newIndex) throws Exception {
        row(4, "a", UP);
        row(5, "b", UP);
        row(9, "c", UP);
        SnmpGauge gauge = gauge("a, b");
        assertThat(gauge.first().kbps()).isEqualTo(200_000);

        walksEnd = false;
        row(5, "b", DOWN);
        row(newIndex, "b", UP);
        values.put(IF_NUMBER, new Integer32(9));
        assertThat(gauge.next().kbps()).isEqualTo(200_000);
    }

    /** The standard forbids such a move, so only a walk looks for it. */
    @Test
    @Timeout(60)
    void aMemberThatMovesToAnothersRowIsFoundByAWalk() throws Exception {
        row(4, "a", UP);
        row(5, "b", UP);
        row(9, "c", UP);
        SnmpGauge gauge = gauge("a, b");
        assertThat(gauge.first().kbps()).isEqualTo(200_000);

        row(5, "b", DOWN);
        row(9, "b", UP);
        long kbps = gauge.next().kbps();
        while (kbps == 100_000) {
            kbps = gauge.next().kbps();
        }
        assertThat(kbps).isEqualTo(200_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatMovesDuringTheSearchForAnotherIsNoCut(boolean lingers) throws Exception {
        for (int port = 1; port <= 3; port++) {
            row(port * 10, "m" + port, UP);
        }
        values.put(UP_TIME, new TimeTicks(8_640_000));
        SnmpGauge gauge = gauge("m1, m2, m3");
        assertThat(gauge.first().kbps()).isEqualTo(300_000);

        walksEnd = false;
        afterNext = () -> {
            row(20, "m2", DOWN);
            values.keySet().removeIf(cell -> !lingers && cell.last() == 20);
            row(25, "m2", UP);
        };
        row(10, "m1", DOWN);
        assertThat(gauge.next().kbps()).isEqualTo(200_000);
        assertThat(gauge.next().kbps()).isEqualTo(200_000);
    }

    @Test
    void aMemberThatFailsDuringTheSearchForAnotherCountsAtTheNextPoll() throws Exception {
        for (int port = 1; port <= 3; port++) {
            row(port * 10, "m" + port, UP);
        }
        SnmpGauge gauge = gauge("m1, m2, m3");
        assertThat(gauge.first().kbps()).isEqualTo(300_000);

        walksEnd = false;
        afterNext = () -> row(20, "m2", DOWN);
        row(10, "m1", DOWN);
        assertThat(gauge.next().kbps()).isEqualTo(200_000);
        assertThat(gauge.next().kbps()).isEqualTo(100_000);
    }

    @Test
    void aCutCountsAtOnceWhereOtherInterfacesComeAndGo() throws Exception {
        row(1, "a", UP);
        row(2, "b", UP);
        SnmpGauge gauge = gauge("a, b");
        assertThat(gauge.first().kbps()).isEqualTo(200_000);

        walksEnd = false;
        row(3, "ppp3", UP);
        row(2, "b", DOWN);
        assertThat(gauge.next().kbps()).isEqualTo(100_000);
    }

    @Test
    void aCutAmongSparseRowsCountsAfterOneSearchOfTheGaps() throws Exception {
        SnmpGauge gauge = gaugeOfSparseRows();
        row(1_024, "b", DOWN);
        values.put(IF_NUMBER, new Integer32(1_000));

        assertThat(gauge.next().kbps()).isEqualTo(100_000);
        assertThat(askedForNext).hasValueLessThan(1_200);
    }

    @Test
    void withStableIndexesACutAmongSparseRowsDoesNotAskAfterEachOfThem() throws Exception {
        stableIndexes = true;
        SnmpGauge gauge = gaugeOfSparseRows();
        row(1_024, "b", DOWN);
        values.put(IF_NUMBER, new Integer32(1_000));

        assertThat(gauge.next().kbps()).isEqualTo(100_000);
        assertThat(askedForNext).hasValue(0);
        row(512, "a", DOWN);
        assertThat(gauge.next().kbps()).isZero();
    }

    /** One request of the walk may be on its way as the search begins. */
    @Test
    @Timeout(60)
    void aWalkLeavesTheDeviceToTheSearchAndThenGoesOn() throws Exception {
        SnmpGauge gauge = gaugeOfSparseRows();
        walksEnd = true;
        bulkTakesMs = 2;
        row(1_024, "b", DOWN);
        assertThat(gauge.next().kbps()).isEqualTo(100_000);

        List<Integer> asked = List.copyOf(requests);
        assertThat(asked.subList(asked.indexOf(PDU.GETNEXT), asked.lastIndexOf(PDU.GETNEXT)))
                .filteredOn(type -> type == PDU.GETBULK)
                .hasSizeLessThan(2);
        bulkTakesMs = 0;
        row(511_488, "b", UP); // in another's row, which only a walk finds
        long kbps = 100_000;
        while (kbps == 100_000) {
            kbps = gauge.next().kbps();
        }
        assertThat(kbps).isEqualTo(200_000);
    }

    /** In the last three cases the count is one short, as when another interface has gone. */
    @ParameterizedTest
    @CsvSource({
        "true, 1025, 1001",
        "false, 1025, 1000",
        "true, 1025, 0",
        "true, 600000, 1000",
        "true, 1025, 1000",
        "false, 1025, 999"
    })
    void aMemberThatMovesAmongSparseRowsIsNoCut(boolean lingers, int newIndex, int count) throws Exception {
        SnmpGauge gauge = gaugeOfSparseRows();
        row(1_024, "b", DOWN);
        values.keySet().removeIf(cell -> !lingers && cell.last() == 1_024);
        row(newIndex, "b", UP);
        values.put(IF_NUMBER, new Integer32(count));

        assertThat(gauge.next().kbps()).isEqualTo(200_000);
    }

    /** In the second case the device has restarted, and may have given any name to any row. */
    @ParameterizedTest
    @CsvSource({"90000, 100000", "20, 200000"})
    void afterAFailedPollAMemberThatIsGoneCountsAtOnceUnlessTheDeviceRestarted(long upS, long kbps) throws Exception {
        values.put(UP_TIME, new TimeTicks(8_640_000));
        row(1, "a", UP);
        row(2, "b", UP);
        SnmpGauge gauge = gauge("a, b");
        assertThat(gauge.first().kbps()).isEqualTo(200_000);
        mostValues = 0;
        assertThat(gauge.next().inDoubt()).isTrue();

        mostValues = Integer.MAX_VALUE;
        walksEnd = false;
        values.put(UP_TIME, new TimeTicks(upS * 100));
        row(2, "c", UP);
        assertThat(gauge.next().kbps()).isEqualTo(kbps);
    }

    @ParameterizedTest
    @CsvSource({"30, 100000", "86400, 0"})
    void anOnlyInterfaceThatVanishesIsDownUnlessTheDeviceIsStarting(long upS, long kbps) throws Exception {
        values.put(UP_TIME, new TimeTicks(upS * 100));
        row(1, "ppp0", UP);
        SnmpGauge gauge = gauge("ppp0");
        assertThat(gauge.first().kbps()).isEqualTo(100_000);

        row(1, "eth0", UP);
        assertThat(gauge.next().kbps()).isEqualTo(kbps);
    }

    @Test
    void noRowParksTheSiteBeforeAWalkHasEnded() throws Exception {
        row(1, "a", UP);
        SnmpGauge gauge = gauge("a");
        assertThat(gauge.first().kbps()).isEqualTo(100_000);

        walksEnd = false;
        row(1, "a", DOWN);
        assertThat(gauge.next()).matches(reading -> reading.kbps() == 100_000 && reading.inDoubt());
    }

    @Test
    void aNameMayEndInNulOrHaveAnAccent() throws IOException {
        row(1, "eth0\0", UP);
        row(2, "liaison-\u00e9t\u00e9", UP);
        assertThat(gauge("eth0, liaison-\u00e9t\u00e9").first().kbps()).isEqualTo(200_000);
    }

    @Test
    void aRequestThatIsTooBigIsSplit() throws IOException {
        mostValues = 3;
        row(1, "a", UP);
        row(2, "b", UP);
        assertThat(gauge("a, b").first().kbps()).isEqualTo(200_000);
    }

    @Override
    public <A extends Address> void processPdu(CommandResponderEvent<A> event) {
        PDU request = event.getPDU();
        PDU answer = new PDU();
        answer.setType(PDU.RESPONSE);
        answer.setRequestID(request.getRequestID());
        askedForNext.addAndGet(request.getType() == PDU.GETNEXT ? request.size() : 0);
        requests.add(request.getType());
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(request.getType() == PDU.GETBULK ? bulkTakesMs : 0));
        if (request.getType() == PDU.GETBULK && !walksEnd) {
            return;
        } else if (request.size() > mostValues) {
            answer.setErrorStatus(PDU.tooBig);
        } else {
            request.getVariableBindings().forEach(asked -> answer.add(valueFor(asked.getOid(), request.getType())));
        }
        if (request.getType() == PDU.GETNEXT) {
            afterNext.run();
        }
        try {
            event.getMessageDispatcher()
                    .returnResponsePdu(
                            event.getMessageProcessingModel(),
                            event.getSecurityModel(),
                            event.getSecurityName(),
                            event.getSecurityLevel(),
                            answer,
                            event.getMaxSizeResponsePDU(),
                            event.getStateReference(),
                            new StatusInformation());
        } catch (MessageException e) {
            throw new AssertionError(e);
        }
    }

    private VariableBinding valueFor(OID oid, int type) {
        if (type == PDU.GET) {
            return new VariableBinding(oid, values.getOrDefault(oid, Null.noSuchInstance));
        }
        Map.Entry<OID, Variable> next = values.higherEntry(oid);
        return next == null
                ? new VariableBinding(oid, Null.endOfMibView)
                : new VariableBinding(next.getKey(), next.getValue());
    }

    private void row(int index, String name, int status) {
        values.merge(IF_NUMBER, new Integer32(index), (was, now) -> was.toInt() > index ? was : now);
        values.put(new OID("1.3.6.1.2.1.31.1.1.1.1." + index), new OctetString(name.getBytes(UTF_8)));
        values.put(new OID("1.3.6.1.2.1.2.2.1.8." + index), new Integer32(status));
        values.put(new OID("1.3.6.1.2.1.31.1.1.1.15." + index), new Integer32(100));
    }

    /** Of a device with 1,000 rows, 512 apart, that has been walked once and ends no further walk. */
    private SnmpGauge gaugeOfSparseRows() throws IOException {
        values.put(UP_TIME, new TimeTicks(8_640_000));
        for (int port = 1; port <= 1_000; port++) {
            row(port * 512, port == 1 ? "a" : port == 2 ? "b" : "eth" + port, UP);
        }
        SnmpGauge gauge = gauge("a, b");
        assertThat(gauge.first().kbps()).isEqualTo(200_000);
        walksEnd = false;
        return gauge;
    }

    private SnmpGauge gauge(String names) throws IOException {
        String settings = "{address: '127.0.0.1:%d', community: c, interfaces: [%s], stable_indexes: %b}";
        return new SnmpGauge(new SnmpFile(Files.writeString(
                folder.resolve("device.yaml"),
                settings.formatted(port.getListenAddress().getPort(), names, stableIndexes))));
    }
}
