package tv.tiercast.relay.start;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.relay.TailPart;
import tv.tiercast.protocol.relay.TailRequest;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.RecentLines;

/**
 * A relay that serves no site, and stands where there is room for every tier. It joins each tier that a site's relay asks for, so it
 * needs no catalog and no disk, and keeps nothing about a fetch between two requests.
 */
public final class KeyFrameServer implements LinkHandler, Uplink.Tap {
    static final int MOST_PART_BYTES = 512 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(KeyFrameServer.class);
    private static final int MOST_TIERS = 4_096;
    private static final int MOST_REQUEST_BYTES = 256;
    private static final long MOST_QUEUED_BYTES = 8L * MOST_PART_BYTES;
    /** A tier that is watched every evening stays joined. */
    private static final long IDLE_MS = 48 * 3_600_000L;

    /** The interface on which the tiers arrive. */
    public interface Groups {
        /** Returns what leaves it again. Throws {@link OperationFailedException} with the cause. */
        Runnable join(GroupAddress group);
    }

    private static final class Tier {
        final TierTail tail = new TierTail();
        final Runnable leave;
        long askedMs;

        Tier(Runnable leave) {
            this.leave = leave;
        }
    }

    private final Loop loop;
    private final Groups groups;
    private final Map<GroupAddress, Tier> tiers = new ConcurrentHashMap<>();
    private final RecentLines failures = new RecentLines();

    public KeyFrameServer(Platform platform, Address address, Groups groups) {
        this.groups = groups;
        loop = platform.newLoop("key-frames");
        platform.network().listen(address, () -> loop, this);
        loop.every(10, SECONDS, this::tend);
    }

    @Override
    public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
        if (whole) {
            keep(new GroupAddress(address, source), source, data, length);
            keep(new GroupAddress(address, 0), source, data, length);
        }
    }

    @Override
    public void onSkipped() {
        LOG.debug("fell behind its interface, so some first pictures will be damaged");
    }

    @Override
    public void onOpen(Link link) {
        link.limitFrames(MOST_REQUEST_BYTES);
        if (link.peer().role() != Identity.Role.RELAY) {
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        try {
            if (link.peer().role() == Identity.Role.RELAY && link.queuedBytes() < MOST_QUEUED_BYTES) {
                link.send(answer(TailRequest.parseFrom(frame)).toByteArray());
            }
        } catch (InvalidProtocolBufferException e) {
            link.close();
        }
    }

    @Override
    public void onClose(Link link) {}

    private void keep(GroupAddress group, int source, byte[] data, int length) {
        Tier tier = tiers.get(group);
        if (tier != null) {
            tier.tail.add(source, data, length, loop.nowMs());
        }
    }

    private TailPart answer(TailRequest request) {
        TailPart.Builder part = TailPart.newBuilder().setFetch(request.getFetch());
        GroupAddress group = new GroupAddress(request.getAddress(), request.getSource());
        if (request.getFetch() != 0 && (tiers.containsKey(group) || join(group))) {
            Tier tier = requireNonNull(tiers.get(group));
            tier.askedMs = loop.nowMs();
            tier.tail.read(request.getFrom(), Math.min(MOST_PART_BYTES, request.getMostBytes()), loop.nowMs(), part);
        }
        return part.build();
    }

    private boolean join(GroupAddress group) {
        try {
            if (tiers.size() >= MOST_TIERS) {
                throw new OperationFailedException("it keeps " + MOST_TIERS + " tiers already");
            }
            tiers.put(group, new Tier(groups.join(group)));
            return true;
        } catch (OperationFailedException e) {
            if (failures.admit(String.valueOf(e.getMessage()), loop.nowMs())) {
                LOG.warn("Cannot keep the key frames of {}: {}", group, e.getMessage());
            }
            return false;
        }
    }

    private void tend() {
        tiers.values().removeIf(tier -> {
            tier.tail.forgetOld(loop.nowMs());
            boolean idle = loop.nowMs() - tier.askedMs >= IDLE_MS;
            if (idle) {
                tier.leave.run();
            }
            return idle;
        });
    }
}
