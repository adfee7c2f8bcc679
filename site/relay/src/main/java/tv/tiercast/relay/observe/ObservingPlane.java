package tv.tiercast.relay.observe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Holdings;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Loop;

/** A data plane that steers nothing, and keeps a {@link ShadowAudience} told of what it would have delivered. */
public final class ObservingPlane implements DataPlane {
    private final ShadowAudience audience;
    private final ByteCounters counters = new ByteCounters();
    private Supplier<ByteString> agentsNote = () -> ByteString.EMPTY;
    private Supplier<Collection<Feed>> tiers = List::of;
    private @Nullable Holdings table;

    public ObservingPlane(ShadowAudience audience, Loop loop) {
        this.audience = audience;
        loop.every(100, MILLISECONDS, this::tell);
    }

    @Override
    public void readNote(Supplier<ByteString> note) {
        agentsNote = note;
    }

    @Override
    public void readAllTiers(Supplier<Collection<Feed>> all) {
        tiers = all;
    }

    @Override
    public void deliver(Holdings holdings, LongList viewers, long nowUs) {
        table = holdings;
        counters.deliver(holdings, viewers, nowUs);
    }

    @Override
    public long handoffUs() {
        return 0;
    }

    @Override
    public boolean steersVideo() {
        return false;
    }

    @Override
    public long sentBytes(long nowUs) {
        return counters.sentBytes(nowUs);
    }

    @Override
    public long sentBytes(Feed feed, long openUs) {
        return counters.sentBytes(feed, openUs);
    }

    @Override
    public List<Concern> concerns() {
        return List.of(audience.report());
    }

    private void tell() {
        if (table != null && table.isKnown()) {
            audience.setPlan(
                    new ShadowAudience.SitePlan(agentsNote.get(), tiers.get(), table.loadKbps(), table.limitKbps()));
        }
    }
}
