package tv.tiercast.lab.run;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.conduct.FaultPlayer;
import tv.tiercast.lab.conduct.Leaders;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.lab.conduct.Stage;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;

/**
 * On a machine that is not the runner: plays its own copy of the scenario's faults on its own processes and wires,
 * from the start that the {@link Timekeeper} names. The quickest exchange gives the offset between the two clocks.
 * A run starts only once all its machines follow it, so a runner that has started before then is an earlier run's.
 */
final class FaultCue implements LinkHandler {
    private static final long ASK_MS = 100;
    private static final long SILENCE_MS = 5000;

    private final RunLog log;
    private final FaultPlayer faults;
    private long runId = Timekeeper.NO_RUN;
    private long quickestUs = Long.MAX_VALUE;
    private long labAheadUs;
    private boolean started;
    private int played;
    private boolean usageSent;
    private volatile long startsUs = Long.MAX_VALUE;
    private volatile byte[] usage = {};

    private FaultCue(Scenario scenario, Stage stage, Loop loop) {
        log = new RunLog(loop, event -> played += event.hasFault() ? 1 : 0);
        faults = new FaultPlayer(scenario, stage, site -> Leaders.NONE, log);
    }

    static FaultCue follow(Platform platform, Machines machines, Scenario scenario, Stage stage) {
        int machine = machines.others().indexOf(machines.self());
        Loop loop = platform.newLoop("faults");
        FaultCue cue = new FaultCue(scenario, stage, loop);
        Redialer dialer = new Redialer(platform.network(), machines.timekeeperAddress(), loop, SILENCE_MS, cue);
        loop.every(ASK_MS, TimeUnit.MILLISECONDS, () -> {
            Link link = dialer.link();
            if (link != null) {
                byte[] usage = cue.usageSent ? new byte[0] : cue.usage;
                cue.usageSent |= usage.length > 0;
                link.send(ByteBuffer.allocate(Timekeeper.QUESTION_BYTES + usage.length)
                        .putLong(cue.runId)
                        .putInt(machine)
                        .putInt(cue.played)
                        .putLong(cue.log.nowUs())
                        .put(usage)
                        .array());
            }
        });
        return cue;
    }

    /** When the scenario starts, on this machine's clock. Any thread may ask. */
    long startUs() {
        return startsUs;
    }

    /** Any thread may call it. */
    void report(Usage used) {
        usage = used.toByteArray();
    }

    @Override
    public void onOpen(Link link) {
        usageSent = false;
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        if (link.peer().role() != Identity.Role.MONITOR || frame.length != Timekeeper.ANSWER_BYTES) {
            link.close();
            return;
        }
        ByteBuffer answer = ByteBuffer.wrap(frame);
        long runOfAnswer = answer.getLong();
        long askedUs = answer.getLong();
        long labUs = answer.getLong();
        long startUs = answer.getLong();
        if (runOfAnswer != runId) {
            if (started || startUs != Timekeeper.NOT_STARTED) {
                return;
            }
            runId = runOfAnswer;
            quickestUs = Long.MAX_VALUE;
        }
        long tookUs = log.nowUs() - askedUs;
        if (tookUs <= quickestUs) {
            quickestUs = tookUs;
            labAheadUs = labUs - (askedUs + tookUs / 2);
        }
        if (!started && startUs != Timekeeper.NOT_STARTED) {
            started = true;
            startsUs = startUs - labAheadUs;
            faults.play(startsUs);
        }
    }

    @Override
    public void onClose(Link link) {}
}
