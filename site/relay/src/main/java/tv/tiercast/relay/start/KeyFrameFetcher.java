package tv.tiercast.relay.start;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.relay.TailPart;
import tv.tiercast.protocol.relay.TailRequest;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;

/**
 * Fetches head starts from the {@link KeyFrameServer}s, in the room that the site's budget leaves unused. It asks for each part by
 * itself, so a cut stops a fetch at the next part. It has a loop of its own.
 */
public final class KeyFrameFetcher implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(KeyFrameFetcher.class);
    /** Slower than this, the picture would be late and the multicast would be met after seconds. */
    private static final int LEAST_TIMES_RATE = 2;

    private static final int MOST_TIMES_RATE = 16;
    /** A part is as much as its fetch may take in this time, and so bounds the burst. */
    private static final long PART_MS = 40;
    /** The forwarder tells the room ten times a second. */
    private static final long ROOM_LASTS_MS = 300;
    /** A stream that starts with the multicast is this far behind anyway, so to wait so long for a server costs nothing. */
    private static final long PATIENCE_MS = 300;

    private static final long LONGEST_MS = 3_000;
    private static final long GREET_EVERY_MS = 1_000;
    private static final long SILENCE_MS = 10_000;
    private static final long TEND_EVERY_MS = 50;

    private record Room(long kbps, long atMs) {}

    private static final class Fetch {
        final long id;
        final HeadStart start;
        final Link server;
        final long beganMs;
        long next;
        long askedMs;
        long askedKbps = 1;
        boolean waits;

        Fetch(long id, HeadStart start, Link server, long nowMs) {
            this.id = id;
            this.start = start;
            this.server = server;
            this.beganMs = nowMs;
        }
    }

    private final Loop loop;
    /** With whether each has answered since it last let a fetch wait. */
    private final Map<Link, Boolean> servers = new LinkedHashMap<>();

    private final Map<Long, Fetch> fetches = new HashMap<>();
    private volatile @Nullable Link server;
    private volatile Room room = new Room(0, 0);
    private long lastId;

    public KeyFrameFetcher(Platform platform, List<Address> addresses) {
        loop = platform.newLoop("key-frames");
        addresses.forEach(address -> new Redialer(platform.network(), address, loop, SILENCE_MS, this));
        loop.every(GREET_EVERY_MS, MILLISECONDS, () -> servers.keySet().forEach(KeyFrameFetcher::greet));
        loop.every(TEND_EVERY_MS, MILLISECONDS, this::tend);
    }

    /** What the budget leaves of the uplink. Any thread may call it. */
    public void setRoom(long kbps) {
        room = new Room(kbps, loop.nowMs());
    }

    /** Whether a fetch of a tier of this rate is likely to be made. Any thread may call it. */
    public boolean mayFetch(int kbps) {
        return server != null && shareKbps(kbps) >= (long) LEAST_TIMES_RATE * kbps;
    }

    /** The head start is over within seconds, whatever happens. Any thread may call it. */
    public void fetch(HeadStart start) {
        loop.execute(() -> {
            Link chosen = server;
            if (chosen == null
                    || shareKbps(start.kbps + fetchedKbps()) < LEAST_TIMES_RATE * (start.kbps + fetchedKbps())) {
                start.end(loop.nowMs());
            } else {
                Fetch fetch = new Fetch(++lastId, start, chosen, loop.nowMs());
                fetches.put(fetch.id, fetch);
                ask(fetch);
            }
        });
    }

    @Override
    public void onOpen(Link link) {
        link.limitFrames(2 * KeyFrameServer.MOST_PART_BYTES);
        if (link.peer().role() == Identity.Role.RELAY) {
            servers.put(link, false);
            greet(link);
        } else {
            LOG.warn("{} is no relay, so it has no key frames", link.peer().name());
        }
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        try {
            TailPart part = TailPart.parseFrom(frame);
            setAnswering(link, true);
            Fetch fetch = fetches.get(part.getFetch());
            if (fetch != null && fetch.waits && fetch.server.equals(link)) {
                take(fetch, part, frame.length);
            }
        } catch (InvalidProtocolBufferException e) {
            link.close();
        }
    }

    @Override
    public void onClose(Link link) {
        setAnswering(link, false);
        servers.remove(link);
        List.copyOf(fetches.values()).stream()
                .filter(fetch -> fetch.server.equals(link))
                .forEach(this::end);
    }

    private static void greet(Link link) {
        link.send(TailRequest.getDefaultInstance().toByteArray());
    }

    private void setAnswering(Link link, boolean answers) {
        servers.replace(link, answers);
        server = servers.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    /** Half of the room, since handoffs use it too. The forwarder's figure may be from before these tiers were joined. */
    private long shareKbps(long tiersKbps) {
        Room told = room;
        return loop.nowMs() - told.atMs > ROOM_LASTS_MS ? 0 : (told.kbps - tiersKbps) / 2;
    }

    private long fetchedKbps() {
        return fetches.values().stream().mapToLong(fetch -> fetch.start.kbps).sum();
    }

    private void ask(Fetch fetch) {
        if (!fetches.containsKey(fetch.id) || fetch.start.hasEnough()) {
            return;
        }
        long kbps = Math.min(
                (long) MOST_TIMES_RATE * fetch.start.kbps, shareKbps(fetchedKbps()) * fetch.start.kbps / fetchedKbps());
        if (kbps < fetch.start.kbps) {
            end(fetch);
            return;
        }
        fetch.waits = true;
        fetch.askedMs = loop.nowMs();
        fetch.askedKbps = kbps;
        fetch.server.send(TailRequest.newBuilder()
                .setFetch(fetch.id)
                .setAddress(fetch.start.group.packed())
                .setSource(fetch.start.group.source())
                .setFrom(fetch.next)
                .setMostBytes((int) Math.min(KeyFrameServer.MOST_PART_BYTES, kbps * PART_MS / 8))
                .build()
                .toByteArray());
    }

    private void take(Fetch fetch, TailPart part, int bytes) {
        long nowMs = loop.nowMs();
        fetch.waits = false;
        if (part.getNext() == 0 || part.getAgesMsCount() != part.getDatagramsCount()) {
            end(fetch);
            return;
        }
        fetch.next = part.getNext();
        for (int i = 0; i < part.getDatagramsCount(); i++) {
            // By the time of asking, which the part's own length does not disturb.
            fetch.start.onFetched(
                    part.getDatagrams(i).toByteArray(), fetch.askedMs - Math.max(0, part.getAgesMs(i)), nowMs);
        }
        long dueMs = fetch.askedMs + Math.max(PART_MS / 4, (bytes * 8L + fetch.askedKbps - 1) / fetch.askedKbps);
        loop.schedule(Math.max(0, dueMs - nowMs), MILLISECONDS, () -> ask(fetch));
    }

    private void tend() {
        long nowMs = loop.nowMs();
        for (Fetch fetch : List.copyOf(fetches.values())) {
            boolean late = fetch.waits && nowMs - fetch.askedMs > PATIENCE_MS;
            if (late) {
                setAnswering(fetch.server, false);
            }
            if (late || fetch.start.isOver() || nowMs - fetch.beganMs > LONGEST_MS) {
                end(fetch);
            }
        }
    }

    private void end(Fetch fetch) {
        fetches.remove(fetch.id);
        fetch.start.end(loop.nowMs());
    }
}
