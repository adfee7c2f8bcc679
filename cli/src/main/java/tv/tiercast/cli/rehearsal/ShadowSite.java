package tv.tiercast.cli.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import tv.tiercast.agent.AgentNode;
import tv.tiercast.agent.AgentSettings;
import tv.tiercast.agent.LaneSettings;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Backstage;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.PrivateNetwork;
import tv.tiercast.runtime.real.RealPlatform;

/**
 * A real agent and a real forwarder, which serve a made-up site inside this process. They share only code with the
 * process's own node: they have their own threads and ticket keys, a private network, a disk that keeps nothing, and no
 * log. This class is the site's link monitor, and cuts the site as soon as the last cut is undone.
 */
public final class ShadowSite implements LinkHandler {
    static final int SITE = 0;
    static final Address CONTROLLER = new Address("shadow-controller", 1);
    private static final Address FORWARDER = new Address("shadow-forwarder", 1);
    private static final long SILENCE_MS = 3_000;
    private static final long STEP_MS = 4;
    private static final long PATIENCE_MS = 20_000;

    /** A round's cuts end at a fifth of the load. None parks a viewer, since the agent would then damp the flapping link. */
    private static final int CUTS_PER_ROUND = 12;

    private static final double SHARE_PER_CUT = 0.87;

    /** For an operator's cut. */
    private static final double PARKING_SHARE = 0.03;

    /** An agent takes an operator's cut only after it has been served for 2 s, so these come last. */
    private static final long OPERATOR_AFTER_MS = 2_200;

    private static final int OPERATOR_CUTS = 3;

    /** A planner that runs a few times a second would stay uncompiled for hours. */
    private static final int REQUESTS_PER_CUT = 4;

    /**
     * How far a rehearsal has come.
     *
     * @param cutsHeard how often a viewer heard of a cut
     * @param cutsLeft by a rehearsal that has given way
     */
    public record Played(int cutsHeard, int cutsLeft) {}

    private final CompletableFuture<Played> finished = new CompletableFuture<>();
    private final SpareTime spare = new SpareTime(SpareTime::threadsWaitNanos);
    private final Loop loop;
    private final ShadowController controller;
    private final ShadowViewers viewers;
    private final Redialer monitor;
    private final int cuts;
    private final boolean givesWay;

    private int cutsMade;
    private int operatorCutsMade;
    private int depth;
    private long steppedMs;
    private long restsUntilMs;
    private long readingKbps = ShadowController.BUDGET_KBPS;

    private ShadowSite(Function<Identity.Role, Platform> parts, int cuts, boolean givesWay) {
        this.cuts = cuts;
        this.givesWay = givesWay;
        Platform outside = parts.apply(Identity.Role.CONTROLLER);
        TicketKey master = MasterKeys.generate(1, outside::randomLong);
        SiteSet sites = SiteSet.of(IntStream.of(SITE));
        loop = outside.newLoop("outside");
        controller = new ShadowController(master, loop, outside::wallMs);
        outside.network().listen(CONTROLLER, () -> loop, controller);
        new ForwarderNode(parts.apply(Identity.Role.FORWARDER), new ForwarderSettings(FORWARDER, Path.of(""), sites));
        AgentNode agent = new AgentNode(
                parts.apply(Identity.Role.AGENT),
                new AgentSettings(
                        List.of(CONTROLLER), List.of(new LaneSettings(sites, Address.loopback(0), FORWARDER))));
        viewers = new ShadowViewers(
                outside,
                loop,
                SiteKey.derive(master, SITE),
                agent.viewerAddresses().get(0),
                controller::ledger);
        monitor = new Redialer(parts.apply(Identity.Role.MONITOR).network(), FORWARDER, loop, SILENCE_MS, this);
        steppedMs = loop.nowMs();
    }

    /**
     * Makes a site, cuts its link so many times, cuts it as an operator would, and takes it down again.
     *
     * @param givesWay whether it ends after a round in which the machine had no idle core, since even a site at rest takes some
     * @throws OperationFailedException if the site fails or stands still
     */
    public static Played play(Credentials credentials, int cuts, boolean givesWay) {
        try (Backstage unused = Backstage.enter();
                RealPlatform real = RealPlatform.start(credentials)) {
            PrivateNetwork network = new PrivateNetwork(real, credentials.identity());
            ShadowSite site = new ShadowSite(role -> new ShadowPlatform(real, network.viewOf(role)), cuts, givesWay);
            site.loop.every(STEP_MS, MILLISECONDS, site::step);
            Object outcome = CompletableFuture.anyOf(site.finished, real.failure())
                    .exceptionally(Throwable::getCause)
                    .join();
            if (outcome instanceof OperationFailedException failure) {
                throw failure;
            }
            return (Played) outcome;
        }
    }

    private void step() {
        long nowMs = loop.nowMs();
        if (nowMs - steppedMs > PATIENCE_MS) {
            finished.completeExceptionally(new OperationFailedException("it stood still after " + cutsMade + " cuts"));
        }
        boolean inRound = depth > 0 && depth < CUTS_PER_ROUND;

        if (nowMs < restsUntilMs || !controller.isInStep() || monitor.link() == null) {
            return;
        }
        viewers.joinMore();
        if (!inRound && controller.ledger().budgetKbps() < ShadowController.BUDGET_KBPS) {
            if (viewers.allKnowTheirPlaces()) {
                read(ShadowController.BUDGET_KBPS);
                controller.liftCut();
                depth = 0;
                rest(nowMs);
            }
        } else if (inRound) {
            cutLink(readingKbps);
        } else if (depth == 0 && viewers.allKnowTheirPlaces()) {
            beginRound(nowMs);
        }
    }

    private void rest(long nowMs) {
        long restMs = spare.restMs();
        restsUntilMs = nowMs + restMs;
        if (givesWay && restMs == SpareTime.LONGEST_REST_MS && cutsMade < cuts) {
            finished.complete(new Played(viewers.cutsHeard(), cuts - cutsMade));
        }
    }

    private void beginRound(long nowMs) {
        steppedMs = nowMs;
        if (operatorCutsMade == OPERATOR_CUTS) {
            finished.complete(new Played(viewers.cutsHeard(), 0));
        } else if (cutsMade < cuts) {
            cutLink(controller.ledger().loadKbps());
        } else if (nowMs - controller.servingSinceMs() > OPERATOR_AFTER_MS) {
            controller.declareCut((long) (controller.ledger().loadKbps() * PARKING_SHARE));
            depth = CUTS_PER_ROUND;
            call(ForwarderCall.newBuilder().setWatch(Watch.newBuilder().setDecisions(true)));
            operatorCutsMade++;
        }
    }

    private void cutLink(long fromKbps) {
        read((long) (fromKbps * SHARE_PER_CUT));
        viewers.changeChannels(REQUESTS_PER_CUT);
        depth++;
        cutsMade++;
    }

    private void read(long kbps) {
        readingKbps = kbps;
        call(ForwarderCall.newBuilder().setSetCapacity(LinkCapacity.newBuilder().setKbps(kbps)));
    }

    private void call(ForwarderCall.Builder call) {
        Link link = monitor.link();
        if (link != null) {
            link.send(ToForwarder.newBuilder()
                    .addCalls(call.setSite(SITE))
                    .build()
                    .toByteArray());
        }
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] heartbeat) {
        read(readingKbps);
    }

    @Override
    public void onClose(Link link) {}
}
