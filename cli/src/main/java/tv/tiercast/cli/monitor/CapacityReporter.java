package tv.tiercast.cli.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.Urgency;

/**
 * Keeps a site's forwarder told of the newest reading: at once, and again in every beat. That also keeps the code that
 * a cut runs through warm.
 */
final class CapacityReporter implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityReporter.class);
    private static final long BEAT_MS = 200;
    private static final long SILENCE_MS = 2_000;

    /** The forwarder does not confirm a reading. One that has sent this many frames since has had time to refuse it. */
    private static final int FRAMES_TO_BE_SURE = 4;

    /** Completes when the forwarder has the first reading, or has saved a withdrawal, with the monitors that this leaves. */
    final CompletableFuture<List<String>> taken = new CompletableFuture<>();

    /** Completes if the forwarder is the wrong one. */
    final CompletableFuture<OperationFailedException> refusal = new CompletableFuture<>();

    private final Platform platform;
    private final Loop loop;
    private final Address forwarder;
    private final int site;
    private final String linkName;
    private final long run;
    private volatile LinkCapacity newest;
    private @Nullable Link link;
    private int framesHeard;
    private boolean confirmsWithdrawals;
    /** How far the forwarder's clock is ahead of ours, at least. */
    private long aheadUs;

    private long loweredKbps = -1;

    CapacityReporter(Platform platform, Address forwarder, int site, LinkCapacity first) {
        this.platform = platform;
        this.loop = platform.newLoop("monitor", Urgency.STEERING);
        this.forwarder = forwarder;
        this.site = site;
        this.run = platform.randomLong() | 1;
        this.linkName = first.getLink();
        this.newest = first;
        new Redialer(platform.network(), forwarder, loop, SILENCE_MS, this);
        loop.every(BEAT_MS, MILLISECONDS, this::send);
    }

    /** Any thread may call it. A reading without a figure says that the link has no known limit. */
    void report(LinkCapacity reading) {
        newest = reading;
        loop.execute(this::send);
    }

    @Override
    public void onOpen(Link opened) {
        if (opened.peer().role() != Identity.Role.FORWARDER) {
            refuse("is not a forwarder, but " + opened.peer());
            return;
        }
        link = opened;
        framesHeard = 0;
        confirmsWithdrawals = false;
    }

    @Override
    public void onFrame(Link from, byte[] heard) {
        try {
            FromForwarder frame = FromForwarder.parseFrom(heard);
            aheadUs = frame.getNowUs() - loop.nowNanos() / 1_000;
            confirmsWithdrawals |= frame.getConfirmsWithdrawals();
            for (ForwarderEvent event : frame.getEventsList()) {
                if (event.hasRejected()) {
                    refuse((newest.getWithdraws()
                                    ? "does not confirm the withdrawal at site "
                                    : "refuses readings for site ")
                            + site + ": " + event.getRejected().getDetail());
                } else if (event.getCapacity().getWithdraws()) {
                    taken.complete(event.getCapacity().getRunningList());
                } else if (event.hasCapacity() && event.getCapacity().getKbps() != loweredKbps) {
                    loweredKbps = event.getCapacity().getKbps();
                    LOG.info("the site's tv_share is lower; TV may use {}", CapacityGauge.rate(loweredKbps));
                }
            }
        } catch (InvalidProtocolBufferException e) {
            refuse("sent a malformed frame");
        }
        if (++framesHeard == 1) {
            send();
        } else if (framesHeard == FRAMES_TO_BE_SURE
                && !refusal.isDone()
                && !(newest.getWithdraws() && confirmsWithdrawals)) {
            taken.complete(List.of());
        }
    }

    @Override
    public void onClose(Link closed) {
        link = null;
    }

    private void send() {
        if (link != null && framesHeard > 0) {
            link.send(frameOf(
                    site,
                    newest.toBuilder()
                            .setLink(linkName)
                            .setRun(run)
                            .setVersion(Release.VERSION)
                            .addAllRefusedFiles(platform.refusedFiles())
                            .setSentUs(Math.max(0, loop.nowNanos() / 1_000 + aheadUs))
                            .build()));
        }
    }

    private void refuse(String why) {
        refusal.complete(new OperationFailedException(forwarder + " " + why));
    }

    private static byte[] frameOf(int site, LinkCapacity reading) {
        return ToForwarder.newBuilder()
                .addCalls(ForwarderCall.newBuilder().setSite(site).setSetCapacity(reading))
                .build()
                .toByteArray();
    }
}
