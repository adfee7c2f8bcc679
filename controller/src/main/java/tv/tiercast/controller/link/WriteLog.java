package tv.tiercast.controller.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Proposal;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.AppendLog;

/**
 * Stores what sites write, each site's records without a gap. The links' loops call it, so that a confirmation never
 * waits for a shard that is planning.
 *
 * <p>Each start begins a new log, which the sites fill with snapshots. Earlier logs are kept, but nothing reads or
 * compacts them yet.
 */
public final class WriteLog {
    static final long REFUSED = -1;

    private record Tip(long clockId, long version) {}

    private final Int2ObjectOpenHashMap<Tip> tips = new Int2ObjectOpenHashMap<>();
    private final AppendLog log;

    public WriteLog(Platform platform, Path folder) {
        tips.defaultReturnValue(new Tip(0, 0));
        try {
            log = AppendLog.open(platform, platform.disk(folder), "w" + platform.wallMs(), (position, record) -> {});
        } catch (IOException e) {
            throw new OperationFailedException("cannot use " + folder + ": " + e.getMessage(), e);
        }
    }

    public static boolean isWrite(FromSite message) {
        return message.getWritesCount() > 0 || message.hasAdopt();
    }

    /** Returns the site's newest version here, or {@link #REFUSED} after a gap or for a writer that is not the owner. */
    long append(FromSite message) {
        byte[] bytes = message.toByteArray();
        synchronized (tips) {
            Tip tip = tips.get(message.getSite());
            if (message.getAdopt().getVersion() > tip.version) {
                tip = new Tip(
                        message.getAdopt().getOwner().getClockId(),
                        message.getAdopt().getVersion());
            }
            for (Proposal write : message.getWritesList()) {
                boolean entitled = write.getClaims() || tip.clockId == message.getClockId();
                if (write.getVersion() > tip.version + 1 || !entitled) {
                    return REFUSED;
                }
                if (write.getVersion() > tip.version) {
                    tip = new Tip(message.getClockId(), write.getVersion());
                }
            }
            if (tip.clockId != message.getClockId()) {
                return REFUSED;
            }
            tips.put(message.getSite(), tip);
            log.append(bytes);
            return tip.version;
        }
    }

    void afterSync(Loop loop, Runnable task) {
        log.afterSync(loop, task);
    }
}
