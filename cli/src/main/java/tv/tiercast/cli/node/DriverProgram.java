package tv.tiercast.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.linux.LinuxUplink;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.SwitchDriver;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/**
 * A driver that is a program: it reads a line of JSON for each order, and writes one in answer. One that takes too long or
 * answers nonsense is killed, since its next line could be taken for the answer to another order.
 */
final class DriverProgram implements SwitchDriver, AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MOST_ANSWER_BYTES = 1 << 20;
    private static final int HIGHEST_VLAN = 4_094;
    private static final int MOST_QUOTED_CHARS = 300;

    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("driver-%d")
            .setDaemon(true)
            .build());
    private final ProcessBuilder command;
    private final int site;
    private final Duration patience;
    private volatile Process process;
    /** A new process knows nothing, so it is started only after a failure, which brings a whole order. */
    private volatile boolean closed;

    private volatile @Nullable LinuxUplink uplink;
    private long orders;

    DriverProgram(List<String> words, int site, Duration patience) {
        this.command = new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.INHERIT);
        this.site = site;
        this.patience = patience;
        try {
            process = command.start();
        } catch (IOException e) {
            throw new BadInputException("cannot start the driver: " + e.getMessage(), e);
        }
    }

    @Override
    public void send(Order order, Consumer<Result> then) {
        long id = ++orders;
        threads.execute(() -> then.accept(carryOut(order, id)));
    }

    /** Ends it with all that it has started, so that none of that changes the switch behind its successor. */
    @Override
    public void close() {
        List<ProcessHandle> family = process.descendants().toList();
        process.toHandle().destroyForcibly();
        family.forEach(ProcessHandle::destroyForcibly);
        process.onExit().join();
        closed = true;
    }

    private Result carryOut(Order order, long id) {
        try {
            return requireNonNull(Uninterruptibles.getUninterruptibly(
                    threads.submit(() -> exchange(order, id)), patience.toMillis(), MILLISECONDS));
        } catch (TimeoutException e) {
            close();
            return new Result("it did not answer within " + patience.toSeconds() + " s", null);
        } catch (ExecutionException e) {
            close();
            return new Result(
                    e.getCause() instanceof IOException cause ? String.valueOf(cause.getMessage()) : e.toString(),
                    null);
        }
    }

    private Result exchange(Order order, long id) throws IOException {
        if (closed) {
            process = command.start();
            closed = false;
        }
        Process running = process;
        try {
            running.getOutputStream().write((toJson(order, id) + "\n").getBytes(UTF_8));
            running.getOutputStream().flush();
        } catch (IOException e) {
            throw new IOException("it has ended", e);
        }
        return read(lineOf(running.getInputStream()), id);
    }

    private ObjectNode toJson(Order order, long id) {
        ObjectNode line =
                JSON.createObjectNode().put("id", id).put("site", site).put("whole", order.whole());
        writeFlows(order.leave(), line.putArray("leave"));
        writeEntries(order.add(), line.putArray("add"));
        writeEntries(order.remove(), line.putArray("remove"));
        writeFlows(order.join(), line.putArray("join"));
        return line;
    }

    private static void writeFlows(Set<Flow> flows, ArrayNode into) {
        flows.forEach(flow -> write(flow, into.addObject()));
    }

    private static void writeEntries(Set<Entry> entries, ArrayNode into) {
        entries.forEach(entry -> write(entry.flow(), into.addObject().put("port", entry.port())));
    }

    private static void write(Flow flow, ObjectNode into) {
        into.put("group", GroupAddress.formatSource(flow.group()))
                .put("source", flow.source() == 0 ? null : GroupAddress.formatSource(flow.source()));
    }

    private static String lineOf(InputStream output) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int next = output.read(); next != '\n'; next = output.read()) {
            if (next < 0) {
                throw new EOFException("it has ended");
            } else if (line.size() == MOST_ANSWER_BYTES) {
                throw new IOException("its answer is longer than 1 MiB");
            }
            line.write(next);
        }
        return line.toString(UTF_8);
    }

    private Result read(String line, long id) throws IOException {
        JsonNode answer;
        try {
            answer = JSON.readTree(line);
        } catch (JsonProcessingException e) {
            throw new IOException("its answer is not JSON: " + quote(line), e);
        }
        boolean failed = answer.hasNonNull("error");
        if (answer.path("id").longValue() != id || !(failed || answer.path("ok").booleanValue())) {
            throw new IOException("its answer needs the order's id, and \"ok\": true or an \"error\": " + quote(line));
        }
        Set<String> ports = new HashSet<>();
        answer.path("ports").forEach(port -> ports.add(port.asText()));
        String error = failed ? quote(answer.get("error").toString()) : null;
        String deaf = answer.hasNonNull("uplink") ? listenOn(answer.get("uplink")) : null;
        return new Result(error == null ? deaf : error, answer.path("ports").isArray() ? ports : null, uplink);
    }

    /** Returns why it cannot, or null. */
    private @Nullable String listenOn(JsonNode named) throws IOException {
        String name = named.path("interface").asText();
        int vlan = named.hasNonNull("vlan") ? named.get("vlan").asInt(-1) : 0;
        if (!name.matches("[!-~]{1,15}") || vlan < 0 || vlan > HIGHEST_VLAN) {
            throw new IOException(
                    "its \"uplink\" needs an \"interface\" of up to 15 characters, and may have a \"vlan\" up to "
                            + HIGHEST_VLAN + ": " + quote(named.toString()));
        }
        try {
            LinuxUplink known = uplink;
            if (known != null && known.isOn(name, vlan)) {
                known.tend();
            } else {
                uplink = new LinuxUplink(name, vlan);
            }
            return null;
        } catch (OperationFailedException | BadInputException e) {
            return "cannot speak IGMP on its uplink " + name + ": " + e.getMessage();
        }
    }

    private static String quote(String said) {
        return Ascii.truncate(said, MOST_QUOTED_CHARS, "...").replaceAll("\\p{Cc}", " ");
    }
}
