package tv.tiercast.client.receive;

import static tv.tiercast.protocol.ts.TsPackets.BYTES;
import static tv.tiercast.protocol.ts.TsPackets.NO_TIME;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Sends each unit over the span in which its sender sent it, a fixed delay later, so that a line and a decoder's buffers
 * see the rates that the encoder meant. Units wait as references, and become packets only as they leave.
 */
final class PacedOutlet implements Outlet {
    /** DVB wants a reading every 40 ms, and the caller may come 15 ms after one is due. */
    private static final long CLOCK_EVERY_MS = 25;

    /** A unit that is late goes this many times as fast as it came. */
    private static final int CATCH_UP = 2;

    private record Booking(OutputUnit unit, int packets, long fromMs, long untilMs) {
        int packetsDue(long nowMs) {
            return nowMs >= untilMs
                    ? packets
                    : nowMs <= fromMs ? 0 : (int) (packets * (nowMs - fromMs) / (untilMs - fromMs));
        }
    }

    /** The units of one PID. */
    private static final class PidQueue {
        final int pid;
        final Queue<Booking> waiting = new ArrayDeque<>();
        long freeMs = Long.MIN_VALUE;
        int sentOfFirst;

        PidQueue(int pid) {
            this.pid = pid;
        }
    }

    final OutputClock clock = new OutputClock();

    private final Packetizer packetizer = new Packetizer();

    /** The tables come first, since a decoder ignores what it gets before them. */
    private final List<PidQueue> queues = new ArrayList<>(List.of(new PidQueue(0), new PidQueue(OutputPids.MAP_PID)));

    private final int tableQueues = queues.size();
    private int clockPid = -1;
    private long nowMs;
    private long startMs = Long.MIN_VALUE;
    private long clockDueMs = Long.MIN_VALUE;
    private long fromTicks;
    private long untilTicks;

    /** Call before anything is written or taken. */
    void setTime(long presentMs) {
        nowMs = presentMs;
    }

    /** How long the pictures that it holds will last. */
    long backlogMs() {
        return clockPid < 0 ? 0 : Math.max(nowMs, queueOf(clockPid).freeMs) - nowMs;
    }

    @Override
    public void setSpan(long from, long until) {
        fromTicks = from;
        untilTicks = until;
    }

    @Override
    public void setClockPid(int pid) {
        clockPid = pid;
    }

    @Override
    public long earliestTicks(long beganMs) {
        long earliestMs = Math.max(nowMs, beganMs + OutputClock.LEAST_DELAY_MS);
        if (!clock.isRunning()) {
            startAt(earliestMs);
            return NO_TIME;
        }
        return clock.ticksAt(earliestMs);
    }

    @Override
    public void keepSendersTime(long beganTicks, long beganMs) {
        long earliestMs = Math.max(nowMs, beganMs + OutputClock.LEAST_DELAY_MS);
        if (!clock.isRunning()) {
            startAt(earliestMs);
        } else if (!clock.reaches(beganTicks, beganMs)) {
            startAt(earliestMs);
            clock.jumpTo(beganTicks, earliestMs);
            dropQueues();
        }
    }

    @Override
    public void write(OutputUnit unit) {
        if (!clock.isRunning()) {
            clock.set(fromTicks, startMs);
        }
        if (unit.pid() == clockPid && clock.follow(untilTicks, nowMs)) {
            dropQueues();
        }
        PidQueue queue = queueOf(unit.pid());
        long plannedFromMs = clock.timeOf(fromTicks, nowMs);
        long plannedUntilMs = clock.timeOf(untilTicks, nowMs);
        if (plannedUntilMs < startMs) {
            return; // sound from before the first picture
        }
        long fromMs = Math.max(plannedFromMs, Math.max(nowMs, queue.freeMs));
        queue.freeMs = Math.max(plannedUntilMs, fromMs + (plannedUntilMs - plannedFromMs) / CATCH_UP);
        queue.waiting.add(new Booking(unit, unit.packets(), fromMs, queue.freeMs));
    }

    /** The sender's readings would not fit the moments at which packets leave here. */
    @Override
    public void writeClock(int pid, long ticks) {}

    /** Writes the packets that are due, as far as there is room. A reading of the clock comes first. Returns their bytes. */
    int take(byte[] into) {
        int at = 0;
        if (clockPid >= 0 && clock.isRunning() && nowMs >= clockDueMs) {
            packetizer.writeClock(clockPid, clock.ticksAt(nowMs), clock.takeJump(), into, at);
            clockDueMs = nowMs + CLOCK_EVERY_MS;
            at += BYTES;
        }
        for (int i = 0; i < queues.size(); i++) {
            at = take(queues.get(i), into, at);
        }
        return at;
    }

    private int take(PidQueue queue, byte[] into, int from) {
        int at = from;
        for (Booking first = queue.waiting.peek(); first != null; first = queue.waiting.peek()) {
            int count = Math.min(first.packetsDue(nowMs) - queue.sentOfFirst, (into.length - at) / BYTES);
            if (count > 0) {
                packetizer.write(first.unit, queue.sentOfFirst, count, into, at);
                queue.sentOfFirst += count;
                at += count * BYTES;
            }
            if (queue.sentOfFirst < first.packets) {
                break;
            }
            queue.waiting.remove();
            queue.sentOfFirst = 0;
        }
        return at;
    }

    private void startAt(long atMs) {
        startMs = atMs;
        clockDueMs = atMs;
    }

    private void dropQueues() {
        queues.replaceAll(queue -> new PidQueue(queue.pid));
    }

    private PidQueue queueOf(int pid) {
        for (int i = 0; i < queues.size(); i++) {
            if (queues.get(i).pid == pid) {
                return queues.get(i);
            }
        }
        queues.subList(tableQueues, queues.size()).removeIf(queue -> queue.waiting.isEmpty());
        PidQueue added = new PidQueue(pid);
        queues.add(added);
        return added;
    }
}
