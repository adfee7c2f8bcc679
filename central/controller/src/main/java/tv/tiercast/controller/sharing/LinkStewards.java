package tv.tiercast.controller.sharing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.core.sharing.LinkAudience;
import tv.tiercast.core.sharing.LinkHold;
import tv.tiercast.core.sharing.LinkHoldings;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/**
 * Runs the rounds of the links that this controller plans, one at a time for each. Any thread may call it. It is made only once there is a link.
 */
public final class LinkStewards {
    private static final Logger LOG = LoggerFactory.getLogger(LinkStewards.class);
    private static final int MAX_TRIES = 3;

    private final Platform platform;
    private final NodeContext node;
    private final Operator operator;
    private final Loop loop;
    private final Map<String, Steward> byName = new HashMap<>();

    public LinkStewards(Platform platform, NodeContext node, Operator operator) {
        this.platform = platform;
        this.node = node;
        this.operator = operator;
        this.loop = platform.newLoop("shared-links");
    }

    /** Follows the audience, unless a round is under way. */
    public void review(String link) {
        at(link, steward -> {
            if (steward.running == null) {
                steward.start(true, 1);
            }
        });
    }

    /** Follows a new budget, and waits for no other round. */
    public void refit(String link) {
        at(link, steward -> steward.start(false, 1));
    }

    /** Whether the link is within its budget, by a reading that begins after this call. If not, it gives a round its chance. */
    public CompletableFuture<Boolean> fit(String link) {
        CompletableFuture<Boolean> fitted = new CompletableFuture<>();
        at(link, steward -> {
            steward.forNextRound.add(fitted);
            steward.confirm();
            if (steward.running == null) {
                steward.start(false, 1);
            }
        });
        return fitted;
    }

    private void at(String link, Consumer<Steward> task) {
        loop.execute(() -> task.accept(byName.computeIfAbsent(link, Steward::new)));
    }

    private final class Steward {
        final String name;
        final LinkHold hold = new LinkHold();
        final List<CompletableFuture<Boolean>> forThisRound = new ArrayList<>();
        final List<CompletableFuture<Boolean>> forNextRound = new ArrayList<>();

        @Nullable
        LinkRound running;

        Steward(String name) {
            this.name = name;
        }

        @SuppressWarnings("FutureReturnValueIgnored")
        void start(boolean askOwners, int tries) {
            if (running != null) {
                running.abandon();
            }
            forThisRound.addAll(forNextRound);
            forNextRound.clear();
            ClusterView fleet = node.fleet();
            LinkConfig link = fleet.link(name);
            if (link == null) {
                byName.remove(name);
                finish(false);
                return;
            }
            LinkRound round = new LinkRound(
                    fleet,
                    new LinkCalls(operator, link, fleet.lineup().version(), loop),
                    kbps -> hold.lastingKbps(kbps, loop.nowMs()),
                    platform::randomLong,
                    this::confirm);
            running = round;
            round.run(askOwners)
                    .whenCompleteAsync(
                            (outcome, failure) -> {
                                if (failure != null) {
                                    LOG.error("The shared link {} could not be planned", name, failure);
                                }
                                if (!round.equals(running)) {
                                    return;
                                }
                                if (outcome == LinkRound.Outcome.UPSET && tries < MAX_TRIES) {
                                    start(false, tries + 1);
                                } else {
                                    finish(outcome == LinkRound.Outcome.FITTED);
                                }
                            },
                            loop);
        }

        /** Answers those who wait, if the link is fitted. They need not wait for what a round goes on to open. */
        @SuppressWarnings("FutureReturnValueIgnored")
        void confirm() {
            List<CompletableFuture<Boolean>> askers = Stream.concat(forThisRound.stream(), forNextRound.stream())
                    .filter(asker -> !asker.isDone())
                    .toList();
            ClusterView fleet = node.fleet();
            LinkConfig link = fleet.link(name);
            if (link != null && !askers.isEmpty()) {
                new LinkCalls(operator, link, fleet.lineup().version(), loop)
                        .readGrants()
                        .thenAccept(reply -> {
                            if (new LinkHoldings(link, reply.getSitesList())
                                    .isFitted(new LinkAudience(fleet.lineup(), reply.getCensus()))) {
                                askers.forEach(asker -> asker.complete(true));
                            }
                        });
            }
        }

        void finish(boolean fitted) {
            running = null;
            forThisRound.forEach(asker -> asker.complete(fitted));
            forThisRound.clear();
            forNextRound.removeIf(CompletableFuture::isDone);
            if (!forNextRound.isEmpty()) {
                start(false, 1);
            }
        }
    }
}
