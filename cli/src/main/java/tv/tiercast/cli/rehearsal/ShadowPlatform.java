package tv.tiercast.cli.rehearsal;

import java.nio.file.Path;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Platform;

/** What one part of a {@link ShadowSite} runs on. */
record ShadowPlatform(Platform real, @Override Network network) implements Platform {
    @Override
    public Loop newLoop(String name) {
        return real.newLoop("rehearsal-" + name);
    }

    @Override
    public Disk disk(Path folder) {
        return new ForgetfulDisk();
    }

    @Override
    public long wallMs() {
        return real.wallMs();
    }

    @Override
    public long randomLong() {
        return real.randomLong();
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
