package tv.tiercast.lab.conduct;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.runtime.Loop;

/** The lab clock, and the place where the runner's events are written down. Use it on its loop. */
public record RunLog(Loop loop, Consumer<RunEvent> sink) {
    public long nowUs() {
        return loop.nowNanos() / 1000;
    }

    public void write(RunEvent.Builder event) {
        write(nowUs(), event);
    }

    /** For what began at {@code atUs} and is written afterwards, so that writing does not delay it. */
    public void write(long atUs, RunEvent.Builder event) {
        sink.accept(event.setAtUs(atUs).build());
    }

    public void at(long labUs, Runnable task) {
        loop.schedule(Math.max(0, labUs - nowUs()), TimeUnit.MICROSECONDS, task);
    }
}
