package tv.tiercast.agent;

import it.unimi.dsi.fastutil.longs.LongList;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Holdings;

/** It sends nothing. Each test overrides what it looks at. */
class IdlePlane implements DataPlane {
    @Override
    public void deliver(Holdings holdings, LongList viewers, long nowUs) {}

    @Override
    public long handoffUs() {
        return 0;
    }

    @Override
    public long sentBytes(long nowUs) {
        return 0;
    }

    @Override
    public long sentBytes(Feed feed, long openUs) {
        return 0;
    }
}
