package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.Controllers;
import tv.tiercast.agent.link.ForwarderLink;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.agent.site.LaneServices;
import tv.tiercast.agent.site.Site;
import tv.tiercast.agent.viewer.Allowance;
import tv.tiercast.agent.viewer.DatagramDoor;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.viewer.Ladders;
import tv.tiercast.agent.viewer.Reception;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** One loop, with its sites, its UDP port and its links. It passes events to the sites and batches what they send. */
final class Lane implements Entrance, Controllers.Listener, ForwarderLink.Listener {
    private static final long TICK_MS = 10;
    private static final long VIEWERS_TAKEN_OVER_PER_S = 5_000;

    private final Loop loop;
    private final SiteClock clock;
    private final Controllers controllers;
    private final ForwarderLink forwarder;
    private final Ladders ladders = new Ladders();
    private final Int2ObjectLinkedOpenHashMap<Site> sites = new Int2ObjectLinkedOpenHashMap<>();
    private final DatagramDoor door;
    private List<Site> woken = new ArrayList<>();

    Lane(Platform platform, Loop loop, LaneSettings settings, List<Address> seeds) {
        this.loop = loop;
        clock = new SiteClock(loop);
        controllers = new Controllers(platform.network(), loop, clock, settings::route, this);
        forwarder = new ForwarderLink(clock, this);
        door = new DatagramDoor(platform.network(), settings.listen(), this);
        loop.execute(() -> start(platform, settings, seeds));
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Address address() {
        return door.address();
    }

    @Override
    public long siteTimeUs() {
        return clock.nowUs();
    }

    @Override
    public @Nullable Reception reception(int id) {
        Site site = sites.get(id);
        return site == null ? null : site.reception();
    }

    @Override
    public void onSiteMessage(ControllerLink from, ToSite message) {
        Site site = sites.get(message.getSite());
        if (site != null) {
            site.onControllerMessage(from, message);
        }
    }

    @Override
    public void onConfig(NetworkConfig config) {
        ladders.set(config);
    }

    @Override
    public void onRoutesChanged() {
        sites.values().forEach(Site::wake);
    }

    @Override
    public void onForwarderLink(boolean up) {
        sites.values().forEach(site -> site.onForwarderLink(up));
    }

    @Override
    public void onForwarderEvent(ForwarderEvent event) {
        Site site = sites.get(event.getSite());
        if (site != null) {
            site.onForwarderEvent(event);
        }
    }

    private void start(Platform platform, LaneSettings settings, List<Address> seeds) {
        Address advertised = settings.advertise() != null ? settings.advertise() : door.address();
        LaneServices services = new LaneServices(
                platform,
                clock,
                controllers,
                forwarder,
                ladders,
                advertised.toString(),
                new Allowance(VIEWERS_TAKEN_OVER_PER_S, 0),
                this::wake);
        double count = settings.sites().size();
        settings.sites().stream().forEach(id -> sites.put(id, new Site(id, sites.size() / count, services)));
        door.open();
        controllers.start(seeds);
        forwarder.start(platform.network(), settings.route(settings.forwarder()), loop);
        loop.every(TICK_MS, MILLISECONDS, this::tick);
    }

    private void wake(Site site) {
        if (woken.isEmpty()) {
            loop.execute(this::advanceWoken);
        }
        woken.add(site);
    }

    private void advanceWoken() {
        long nowMs = clock.nowMs();
        // A site that wakes itself again waits for the next turn.
        List<Site> due = woken;
        woken = new ArrayList<>();
        due.forEach(site -> site.advance(nowMs));
        flush(nowMs);
    }

    private void tick() {
        long nowMs = clock.tick();
        for (Site site : sites.values()) {
            site.advance(nowMs);
        }
        flush(nowMs);
    }

    private void flush(long nowMs) {
        forwarder.flush(nowMs);
        controllers.flush(nowMs);
    }
}
