package tv.tiercast.lab.run;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.fleet.CpuTimeline;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;

/**
 * On the runner of a run across machines: tells each {@link FaultCue} the lab's time and when the scenario starts,
 * and learns how many faults it has played. A question is the id of the run that its machine follows, that machine's
 * number, its count, its time and, once the scenario is over, its usage; the answer is this run's id, that time, the lab's and the start.
 */
final class Timekeeper implements LinkHandler {
    static final long NO_RUN = 0;
    static final long NOT_STARTED = Long.MIN_VALUE;
    static final int QUESTION_BYTES = 24;
    static final int ANSWER_BYTES = 32;

    private final List<String> machines;
    private final long runId;
    private final Map<Integer, Integer> playedByMachine = new ConcurrentHashMap<>();
    private final Map<Integer, Usage> usageByMachine = new ConcurrentHashMap<>();
    private volatile long startUs = NOT_STARTED;

    private Timekeeper(List<String> machines, long runId) {
        this.machines = machines;
        this.runId = runId;
    }

    /** @param runId another for every run, and not {@link #NO_RUN} */
    static Timekeeper listen(Platform platform, Machines machines, long runId) {
        Timekeeper keeper = new Timekeeper(machines.others(), runId);
        Loop loop = platform.newLoop("timekeeper");
        platform.network().listen(machines.timekeeperAddress(), () -> loop, keeper);
        return keeper;
    }

    void start(long labUs) {
        startUs = labUs;
    }

    /** The machines that have not said that they follow this run and have played this many faults. */
    List<String> laggards(int faults) {
        return machines.stream()
                .filter(machine -> playedByMachine.getOrDefault(machines.indexOf(machine), -1) != faults)
                .toList();
    }

    boolean hasAllUsage() {
        return usageByMachine.size() == machines.size();
    }

    /** That of the other machines together. */
    Usage usage() {
        return usageByMachine.values().stream().reduce(Usage.getDefaultInstance(), CpuTimeline::sum);
    }

    private static Usage usageIn(byte[] question) {
        try {
            return Usage.parser().parseFrom(question, QUESTION_BYTES, question.length - QUESTION_BYTES);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("a machine of the run sent a malformed frame", e);
        }
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] frame) {
        if (link.peer().role() != Identity.Role.MONITOR || frame.length < QUESTION_BYTES) {
            link.close();
            return;
        }
        ByteBuffer question = ByteBuffer.wrap(frame);
        long followed = question.getLong();
        int machine = question.getInt();
        int played = question.getInt();
        if (followed == runId) {
            playedByMachine.put(machine, played);
            if (frame.length > QUESTION_BYTES) {
                usageByMachine.put(machine, usageIn(frame));
            }
        }
        link.send(ByteBuffer.allocate(ANSWER_BYTES)
                .putLong(runId)
                .putLong(question.getLong())
                .putLong(link.loop().nowNanos() / 1000)
                .putLong(startUs)
                .array());
    }

    @Override
    public void onClose(Link link) {}
}
