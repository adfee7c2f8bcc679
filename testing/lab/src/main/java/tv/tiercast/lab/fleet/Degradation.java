package tv.tiercast.lab.fleet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import tv.tiercast.runtime.Crew;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SkewedClock;
import tv.tiercast.runtime.Urgency;
import tv.tiercast.runtime.real.RealLoop;

/** A slow or full disk and wrong clocks for the node in this process, as the runner orders them. */
public final class Degradation {
    private final SkewedClock clock = new SkewedClock();
    private volatile double fsyncMs;
    private volatile double clockOffsetS;
    private volatile boolean diskFull;

    static String order(
            double fsyncMs, double clockOffsetS, double clockRatePpm, boolean clockStopped, boolean diskFull) {
        return fsyncMs + " " + clockOffsetS + " " + clockRatePpm + " " + clockStopped + " " + diskFull;
    }

    public void obey(String order) {
        String[] words = order.split(" ", -1);
        fsyncMs = Double.parseDouble(words[0]);
        clockOffsetS = Double.parseDouble(words[1]);
        clock.setRatePpm(Double.parseDouble(words[2]), System.nanoTime());
        clock.setStopped(Boolean.parseBoolean(words[3]), System.nanoTime());
        diskFull = Boolean.parseBoolean(words[4]);
    }

    public Platform applyTo(Platform platform) {
        return new DegradedPlatform(platform);
    }

    private void stall() {
        long until = System.nanoTime() + (long) (fsyncMs * 1e6);
        for (long left = until - System.nanoTime(); left > 0; left = until - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    private final class DegradedPlatform implements Platform {
        private final Platform real;

        DegradedPlatform(Platform real) {
            this.real = real;
        }

        @Override
        public Loop newLoop(String name) {
            return skewed(real.newLoop(name));
        }

        @Override
        public Loop newLoop(String name, Urgency urgency) {
            return skewed(real.newLoop(name, urgency));
        }

        private Loop skewed(Loop loop) {
            ((RealLoop) loop).setClock(clock);
            return loop;
        }

        @Override
        public Network network() {
            return real.network();
        }

        @Override
        public Disk disk(Path folder) {
            return new SlowDisk(real.disk(folder), Degradation.this);
        }

        @Override
        public List<String> refusedFiles() {
            return real.refusedFiles();
        }

        @Override
        public long wallMs() {
            return real.wallMs() + (long) (clockOffsetS * 1000);
        }

        @Override
        public long randomLong() {
            return real.randomLong();
        }

        @Override
        public void hurry() {
            real.hurry();
        }

        @Override
        public Crew crew() {
            return real.crew();
        }

        @Override
        public int cores() {
            return real.cores();
        }

        @Override
        public void fail(String cause, Throwable error) {
            real.fail(cause, error);
        }

        @Override
        public void close() {
            real.close();
        }
    }

    private record SlowDisk(Disk real, Degradation by) implements Disk {
        @Override
        public DiskFile open(String name) throws IOException {
            return new SlowFile(real.open(name), by);
        }

        @Override
        public List<String> list() throws IOException {
            return real.list();
        }

        @Override
        public void rename(String from, String to) throws IOException {
            real.rename(from, to);
        }

        @Override
        public void delete(String name) throws IOException {
            real.delete(name);
        }

        @Override
        public void syncFolder() throws IOException {
            by.stall();
            real.syncFolder();
        }

        @Override
        public long freeBytes() throws IOException {
            return by.diskFull ? 0 : real.freeBytes();
        }
    }

    private record SlowFile(DiskFile real, Degradation by) implements DiskFile {
        @Override
        public long size() throws IOException {
            return real.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            real.read(position, into);
        }

        @Override
        public ByteBuffer map() throws IOException {
            return real.map();
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            if (by.diskFull) {
                throw new IOException("No space left on device");
            }
            real.write(position, from);
        }

        @Override
        public void truncate(long size) throws IOException {
            real.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            by.stall();
            real.sync();
        }

        @Override
        public void close() throws IOException {
            real.close();
        }
    }
}
