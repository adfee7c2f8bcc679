package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.DeclarationSent;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.sharing.LinkCalls;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.lab.population.Population;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Declaration;

/** A link that a plot's sites share, and the operator's budgets for it. */
final class LinkTwists {
    /** It leaves time for a link's longest hold after the last fault. */
    static final int RUN_S = 68;

    static final String NAME = "ring";

    private static final double[] SHARES_OF_NEED = {0.03, 0.1, 0.25, 0.4, 0.7, 3};
    private static final double[] CUTS = {0, 0.05, 0.2, 0.4, 0.6, 0.9};

    private final Chores chores;
    private final RunLog log;
    private long sequence;

    LinkTwists(Chores chores, RunLog log) {
        this.chores = chores;
        this.log = log;
    }

    static List<Twist> draw(Script script) {
        List<Twist> twists =
                new ArrayList<>(List.of(new Twist(Twist.Kind.SHARED_LINK, 0, 0, script.random.nextInt(1_000))));
        for (int count = script.random.nextInt(5); count > 0; count--) {
            double atS = script.moment();
            twists.add(new Twist(
                    Twist.Kind.LINK_BUDGET,
                    atS,
                    Math.min(script.length(), Script.round(Script.DURATION_S - atS)),
                    script.random.nextInt(1_000)));
        }
        addSitesOwnLimits(script);
        if (script.random.nextInt(3) == 0) {
            twists.addAll(EmergencyTwists.draw(script));
        }
        return twists;
    }

    /** They outlast the faults, since a link is judged only once it has been calm for two reviews. */
    private static void addSitesOwnLimits(Script script) {
        if (script.random.nextBoolean()) {
            script.add(
                    script.moment(),
                    "budget, sites: " + script.site() + ", to_share_of_need: " + script.one(0.0, 0.05, 0.3, 0.6));
        }
        for (int left = script.one(0, 0, 1, 3); left > 0; left--) {
            script.add(
                    script.moment(),
                    "stop_tier, sites: " + script.site() + ", channel: " + script.one("any", "1", "2") + ", kbps: "
                            + script.one(400, 1_500, 2_500, 4_500));
        }
    }

    /** The network with the plot's link, if it has one. */
    static NetworkConfig linked(NetworkConfig network, Plot plot, Population population) {
        NetworkConfig.Builder next = network.toBuilder();
        for (Twist twist : plot.twists()) {
            if (twist.kind() == Twist.Kind.SHARED_LINK) {
                int first = network.getSitesCount() > 2 && twist.pick() >= 750 ? 1 : 0;
                List<Integer> sites =
                        IntStream.range(first, network.getSitesCount()).boxed().toList();
                double needKbps =
                        (double) sites.stream().mapToLong(population::needKbps).sum();
                next.addLinksBuilder()
                        .setName(NAME)
                        .setTvShare(1)
                        .addAllSites(sites)
                        .setKbps(Math.max(
                                2_000, Math.round(needKbps * SHARES_OF_NEED[twist.pick() % SHARES_OF_NEED.length])));
            }
        }
        return next.build();
    }

    /** Whether the link is known to be within its budget. */
    static CompletableFuture<Boolean> fit(ControllerNode node) {
        NetworkConfig network = node.operator().settings().getConfig();
        return network.getLinksCount() == 0
                ? CompletableFuture.completedFuture(false)
                : new LinkCalls(node.operator(), network.getLinks(0), network.getVersion(), Runnable::run).fit();
    }

    /** Returns what withdraws the cut. */
    Runnable cut(Twist twist) {
        Declaration asked =
                Declaration.newBuilder().setSource("source-" + twist.pick()).build();
        declare(asked.toBuilder()
                .setKbps(Math.round(
                        (double) chores.network().getLinks(0).getKbps() * CUTS[twist.pick() % CUTS.length])));
        return () -> declare(asked.toBuilder().setWithdrawn(true));
    }

    /** As the API does, and again until it is in force or superseded. */
    private void declare(Declaration.Builder asked) {
        Declaration declaration =
                LinkBudgets.forLink(NAME, asked.setSequence(++sequence).build());
        List<SiteDeclaration> copies = chores.network().getLinks(0).getSitesList().stream()
                .map(site -> SiteDeclaration.newBuilder()
                        .setSite(site)
                        .setDeclaration(declaration)
                        .build())
                .toList();
        log.write(RunEvent.newBuilder()
                .setLinkDeclarationSent(
                        DeclarationSent.newBuilder().setLink(NAME).setDeclaration(declaration)));
        chores.insist(
                "declaration " + sequence + " for the link",
                node -> node.operator().declare(copies).thenCompose(outcomes -> {
                    Set<DeclarationOutcome.State> states =
                            outcomes.stream().map(DeclarationOutcome::getState).collect(Collectors.toSet());
                    return Set.of(DeclarationOutcome.State.IN_FORCE, DeclarationOutcome.State.PENDING)
                                    .containsAll(states)
                            ? fit(node)
                                    .thenApplyAsync(
                                            fitted -> noteAnswer(
                                                    declaration,
                                                    fitted && !states.contains(DeclarationOutcome.State.PENDING)),
                                            log.loop())
                            : CompletableFuture.completedFuture(states.contains(DeclarationOutcome.State.SUPERSEDED));
                }),
                () -> {});
    }

    private boolean noteAnswer(Declaration declaration, boolean fitted) {
        log.write(RunEvent.newBuilder()
                .setLinkDeclarationAnswered(DeclarationAnswered.newBuilder()
                        .setLink(NAME)
                        .setSource(declaration.getSource())
                        .setSequence(declaration.getSequence())
                        .setOutcome(
                                fitted ? DeclarationAnswered.Outcome.IN_FORCE : DeclarationAnswered.Outcome.PENDING)));
        return fitted;
    }
}
